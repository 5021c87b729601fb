import sqlite3

from nearcube.catalog import keys
from nearcube.catalog.interface import Entry
from nearcube.controller.object_index import ObjectIndex
from nearcube.spec.encoding import encode
from nearcube.spec.records import ObjectRecord


def test_listing_by_node_skips_no_record_that_changes_between_pages():
    index = ObjectIndex(sqlite3.connect(":memory:"))
    index.create_indexes()

    def write_record(object_id, *nodes):
        index.apply_entry(Entry(keys.OBJECTS + object_id, encode(ObjectRecord("cube", "", "", 0, nodes)), 1))

    write_record("first", "host1", "host2")
    write_record("unrelated", "host10", "host2")
    write_record("changed", "host1", "host3")
    first_page, cursor = index.find_by_node("host1", 0, limit=1)
    write_record("changed", "host0", "host1")
    second_page, cursor = index.find_by_node("host1", cursor)
    assert [*first_page, *second_page] == ["first", "changed"]
    assert index.find_by_node("host1", cursor) == ({}, cursor)
