"""The contract of `Catalog`, checked against both back ends."""

import asyncio
import secrets
from pathlib import Path

import grpc
import msgspec
import pytest
from aetcd import rpc

from nearcube.catalog import keys
from nearcube.catalog.connect import FORMAT_VERSION, open_catalog
from nearcube.catalog.etcd import CorruptValueError
from nearcube.catalog.etcd_endpoint import EtcdEndpoint
from nearcube.catalog.interface import (
    MAX_TRANSACTION_BYTES,
    MAX_TRANSACTION_OPERATIONS,
    CompactedError,
    Entry,
)
from nearcube.catalog.limits import split_writes
from nearcube.catalog.mirror import follow_prefix
from nearcube.catalog.sqlite import SqliteCatalog
from nearcube.catalog.tokens import TokenTable, generate_token, get_token_key
from nearcube.cluster.backup import back_up_catalog, restore_catalog
from nearcube.cluster.bootstrap import bootstrap_catalog
from nearcube.cluster.credentials import find_credentials
from nearcube.cluster.daemon_settings import create_catalog_settings, create_daemon_settings
from nearcube.cluster.member.context import MemberContext
from nearcube.cluster.member.maintenance import reclaim_space
from nearcube.cluster.provisioning import provision_cluster
from nearcube.errors import (
    AuthenticationError,
    ConflictError,
    InvalidRequestError,
    NearcubeError,
    UnavailableError,
)
from nearcube.spec.encoding import encode
from nearcube.spec.records import TokenRecord
from nearcube.spec.settings import CatalogSettings
from tests.support.members import start_member_cluster


@pytest.fixture(scope="module")
def etcd_cluster(tmp_path_factory):
    with start_member_cluster(tmp_path_factory.mktemp("etcd"), member_count=1, writer_count=0) as cluster:
        yield cluster


@pytest.fixture(params=["sqlite", "etcd"])
def settings(request, tmp_path):
    if request.param == "sqlite":
        return CatalogSettings(sqlite_path=str(tmp_path / "catalog.sqlite"))
    shared_settings = request.getfixturevalue("etcd_cluster").catalog_settings
    return msgspec.structs.replace(shared_settings, etcd_prefix=f"{secrets.token_hex(4)}/")


@pytest.fixture
async def connect():
    catalogs = []

    async def open_connection(settings):
        catalogs.append(await open_catalog(settings))
        return catalogs[-1]

    yield open_connection
    for catalog in catalogs:
        await catalog.close()


@pytest.fixture
async def catalog(connect, settings):
    return await connect(settings)


async def read_values(catalog, prefix=""):
    return {entry.key: entry.value async for page in catalog.scan_prefix(prefix) for entry in page}


async def collect_changes(watch, change_count):
    changes = []
    while len(changes) < change_count:
        batch = await anext(watch)
        assert not changes or batch[0].revision > changes[-1].revision, "a transaction was split"
        changes += batch
    return changes


async def commit_and_compact(catalog, settings, writes):
    """Commit `writes` and discard the history before them."""
    if settings.sqlite_path:
        connection = SqliteCatalog(Path(settings.sqlite_path), history_bytes=0)
        await connection.commit({}, writes)
    else:
        connection = EtcdEndpoint(settings.etcd_endpoints[0], settings.etcd_tls)
        request = rpc.CompactionRequest(revision=await catalog.commit({}, writes), physical=True)
        await connection.call(connection.kv.Compact, request)
    await connection.close()


async def test_commit_applies_all_writes_or_none(catalog):
    first = await catalog.commit({"a": 0}, {"a": b"1", "b": b""})
    assert first == await catalog.get_revision()
    for conditions in ({"a": 0}, {"a": first + 1}, {"a": first, "absent": first}):
        assert await catalog.commit(conditions, {"a": b"2", "b": None}) is None
        assert await catalog.commit(conditions, {}) is None
    assert await catalog.get_entries(["a", "b", "c"]) == {
        "a": Entry("a", b"1", first),
        "b": Entry("b", b"", first),
    }

    second = await catalog.commit({"a": first, "absent": 0}, {"a": b"1", "b": None})
    assert second > first
    assert await catalog.get_entries(["a", "b"]) == {"a": Entry("a", b"1", second)}
    assert await catalog.get_entries([]) == {}


async def test_commit_without_a_change_keeps_the_revision(catalog):
    revision = await catalog.commit({}, {"a": b"1"})
    assert await catalog.commit({"a": revision}, {}) == revision
    assert await catalog.commit({}, {"absent": None}) == revision


async def test_transaction_limits_are_exact(catalog):
    names = [f"{index:0100}" for index in range(MAX_TRANSACTION_OPERATIONS)]
    writes = dict.fromkeys(names, bytes(MAX_TRANSACTION_BYTES // len(names) - 100))
    assert await catalog.commit(dict.fromkeys(names, 0), writes)
    with pytest.raises(InvalidRequestError, match="129 writes"):
        await catalog.commit({}, dict.fromkeys([*names, "extra"], b""))
    with pytest.raises(InvalidRequestError, match="bytes"):
        await catalog.commit({}, {"a": bytes(MAX_TRANSACTION_BYTES)})


async def test_reads_and_watches_span_many_pages(catalog):
    revision = await catalog.get_revision()
    values = {f"é/{index:05}": b"%d" % index for index in range(6000)}
    for writes in split_writes([("é", b""), *values.items(), ("é0", b"")]):
        await catalog.commit({}, writes)
    assert list((await read_values(catalog, "é/")).items()) == list(values.items())
    assert len(await catalog.get_entries([*values, "absent"])) == len(values)
    pages = [page async for page in catalog.scan_range("é/00001", "é/00003")]
    assert [entry.key for page in pages for entry in page] == ["é/00001", "é/00002"]
    changes = await collect_changes(catalog.watch_prefix("é/", revision), len(values))
    assert [entry.key for entry in changes] == list(values)


async def test_scan_returns_keys_on_and_between_the_split_points_of_digests(catalog):
    prefixes = [f"{prefix}{index:02x}" for prefix in (keys.OBJECTS, keys.PINS) for index in range(256)]
    names = sorted(["job/1", "object/~", "unit/1", *prefixes, *(prefix + "7" for prefix in prefixes)])
    for writes in split_writes((name, b"") for name in names):
        await catalog.commit({}, writes)
    for prefix in ("", keys.OBJECTS, keys.OBJECTS + "9", keys.PINS + "a0"):
        scanned = [entry.key async for page in catalog.scan_prefix(prefix) for entry in page]
        assert scanned == [name for name in names if name.startswith(prefix)]


async def test_watch_delivers_past_and_future_changes_of_other_connections(catalog, connect, settings):
    writer = await connect(settings)
    first = await writer.commit({}, {"p/a": b"1"})
    second = await writer.commit({}, {"p/b": b"", "q": b"1"})
    changes = asyncio.create_task(collect_changes(catalog.watch_prefix("p/", first), 2))
    await asyncio.sleep(0.2)
    third = await writer.commit({}, {"p/a": None, "p/absent": None})
    assert await changes == [Entry("p/b", b"", second), Entry("p/a", b"", third, deleted=True)]


async def test_concurrent_increments_are_not_lost(catalog, connect, settings):
    async def increment_counter(connection):
        for _ in range(5):
            while entry := await connection.get_entry("counter"):
                if await connection.commit({"counter": entry.revision}, {"counter": entry.value + b"x"}):
                    break

    await catalog.commit({}, {"counter": b""})
    connections = [await connect(settings) for _ in range(3)]
    await asyncio.gather(*map(increment_counter, connections * 2))
    assert await read_values(catalog) == {"counter": b"x" * 30}


async def test_compaction_fails_a_watch_and_makes_a_mirror_read_again(catalog, settings):
    revision = await catalog.commit({}, {"p/a": b"1"})
    mirror = follow_prefix(catalog, "p/")
    assert await anext(mirror) == (True, [Entry("p/a", b"1", revision)])
    await catalog.commit({}, {"p/a": None})
    await commit_and_compact(catalog, settings, {"p/b": b"2"})
    with pytest.raises(CompactedError):
        await anext(catalog.watch_prefix("p/", revision))
    assert await anext(mirror) == (True, [await catalog.get_entry("p/b")])
    last = await catalog.commit({}, {"p/c": b"3"})
    assert await anext(mirror) == (False, [Entry("p/c", b"3", last)])


async def test_deletion_at_the_compacted_revision_is_never_skipped(catalog, settings):
    await catalog.commit({}, {"p/a": b"1"})
    mirror = follow_prefix(catalog, "p/")
    await anext(mirror)
    await commit_and_compact(catalog, settings, {"p/a": None})
    await catalog.commit({}, {"p/b": b"2"})
    is_snapshot, entries = await anext(mirror)
    assert [entry.key for entry in entries] == (["p/b"] if is_snapshot else ["p/a", "p/b"])


async def test_newer_format_is_refused(catalog, settings):
    await catalog.commit({}, {keys.FORMAT: encode(FORMAT_VERSION + 1)})
    with pytest.raises(NearcubeError, match="format version"):
        await open_catalog(settings)


async def test_token_works_at_once_and_until_it_is_revoked(catalog):
    table, token, record = TokenTable(catalog, "secret"), generate_token(), TokenRecord("ada", "user")
    assert (await table.authenticate("secret")).role == "cluster"
    await catalog.commit({}, {get_token_key(token): encode(record)})
    assert await table.authenticate(token) == record
    task = asyncio.create_task(table.run())
    await asyncio.sleep(0.2)
    await catalog.commit({}, {get_token_key(token): None})
    with pytest.raises(AuthenticationError):
        async with asyncio.timeout(30):
            while await table.authenticate(token):
                await asyncio.sleep(0.01)
    task.cancel()


async def test_backup_under_load_is_consistent(catalog, connect, settings, tmp_path):
    for writes in split_writes((f"object/{index}", b"record") for index in range(6000)):
        await catalog.commit({}, writes)
    await catalog.commit({}, {keys.LEADER: b"transient"})
    backup = asyncio.create_task(back_up_catalog(settings, tmp_path / "backup"))
    while not backup.done():
        await catalog.commit({}, dict.fromkeys(["job/first-page", "pin/last-page"], secrets.token_bytes()))

    target = CatalogSettings(sqlite_path=str(tmp_path / "target.sqlite"))
    assert await restore_catalog(target, tmp_path / "backup") == await backup
    values = await read_values(await connect(target))
    assert values.pop("job/first-page") == values.pop("pin/last-page")
    assert values == await read_values(catalog, "object/") | {keys.RECOVERY: b""}


async def test_interrupted_restore_blocks_daemons_until_it_is_repeated(
    catalog, connect, settings, tmp_path, monkeypatch
):
    source, path = CatalogSettings(sqlite_path=str(tmp_path / "source.sqlite")), tmp_path / "backup"
    values = {f"object/{index}": b"record" for index in range(200)}
    for writes in split_writes(values.items()):
        await (await connect(source)).commit({}, writes)
    await back_up_catalog(source, path)

    def fail_after_one_transaction(writes):
        yield next(split_writes(writes))
        raise UnavailableError("injected")

    with monkeypatch.context() as patch, pytest.raises(UnavailableError):
        patch.setattr("nearcube.cluster.backup.split_writes", fail_after_one_transaction)
        await restore_catalog(settings, path)
    with pytest.raises(ConflictError, match="partly restored"):
        await open_catalog(settings)
    await restore_catalog(settings, path)
    assert await read_values(await connect(settings)) == values | {keys.RECOVERY: b""}

    with pytest.raises(ConflictError, match="has been used"):
        await restore_catalog(settings, path)
    path.write_bytes(path.read_bytes()[:-1])
    with pytest.raises(InvalidRequestError, match="not a backup"):
        await restore_catalog(settings, path)


@pytest.mark.parametrize("settings", ["etcd"], indirect=True)
async def test_etcd_requires_a_client_certificate(settings):
    credentials = grpc.ssl_channel_credentials(Path(settings.etcd_tls.ca_file).read_bytes())
    address = settings.etcd_endpoints[0]
    for channel in (grpc.aio.insecure_channel(address), grpc.aio.secure_channel(address, credentials)):
        async with channel:
            with pytest.raises(grpc.aio.AioRpcError):
                await rpc.KVStub(channel).Range(rpc.RangeRequest(key=b"a"), timeout=5)


@pytest.mark.parametrize("settings", ["etcd"], indirect=True)
async def test_etcd_value_with_a_wrong_checksum_is_not_returned(catalog, settings):
    endpoint = EtcdEndpoint(settings.etcd_endpoints[0], settings.etcd_tls)
    await endpoint.call(
        endpoint.kv.Put, rpc.PutRequest(key=f"{settings.etcd_prefix}a".encode(), value=b"damaged")
    )
    await endpoint.close()
    with pytest.raises(CorruptValueError):
        await catalog.get_entry("a")


@pytest.mark.parametrize("settings", ["etcd"], indirect=True)
async def test_etcd_maintenance_reclaims_compacted_space(catalog, settings, etcd_cluster):
    for _ in range(30):
        await catalog.commit({}, {"large": bytes(1 << 20)})
    await commit_and_compact(catalog, settings, {"large": b"small"})
    configuration = etcd_cluster.configuration
    machine, credentials = configuration.machines["catalog0"], find_credentials(configuration)
    member = MemberContext(create_daemon_settings(configuration, machine, "catalog", credentials))
    assert (await member.local.get_status()).dbSize > 30 << 20
    async with asyncio.timeout(60):
        while (await member.local.get_status()).dbSize > 15 << 20:
            await catalog.commit({}, {"large": b"small"})  # etcd updates its sizes when it writes.
            await reclaim_space(member, min_reclaimable_bytes=1 << 20)
    await member.close()
    assert await read_values(catalog) == {"large": b"small"}


async def test_existing_etcd_is_used_through_its_own_certificates(etcd_cluster, connect, tmp_path):
    existing = etcd_cluster.catalog_settings
    options = {
        "endpoints": [f"https://{existing.etcd_endpoints[0]}/"],
        "prefix": "other/",
        **msgspec.structs.asdict(existing.etcd_tls),
    }
    configuration = provision_cluster(
        {"version": 1, "catalog": options, "machines": {"a": {"roles": ["controller", "node"]}}}, tmp_path
    )
    credentials = find_credentials(configuration)
    catalog = await connect(create_catalog_settings(configuration, credentials))
    await bootstrap_catalog(configuration, credentials)
    (token_key,) = await read_values(catalog, keys.TOKENS)

    await catalog.commit({}, {token_key: None})
    await bootstrap_catalog(configuration, credentials)
    assert await read_values(catalog, keys.TOKENS) == {}, "a restart brought back a revoked token"
