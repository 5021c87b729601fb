from nearcube.catalog.limits import check_transaction
from nearcube.catalog.reports import decode_failures, decode_report, encode_failures, encode_report
from nearcube.spec.encoding import digest_value
from nearcube.spec.units import CellFailure, GranuleFailure, UnitReport


def create_failures(cell_count, granule_count):
    granules = tuple(
        GranuleFailure(digest_value(index), digest_value(-(index // 12)), "imagery_missing", f"{index:0150}")
        for index in range(granule_count)
    )
    return tuple(CellFailure(index, "imagery_missing", "Missing", granules) for index in range(cell_count))


def test_a_report_that_exceeds_a_transaction_keeps_every_cell_and_the_first_granules():
    failures = create_failures(2, 60_000)
    value = encode_report(UnitReport(failures))
    check_transaction({}, {"report/unit": value})
    for failure, original in zip(decode_report(value).failures, failures, strict=True):
        assert (failure.cell_index, failure.message) == (original.cell_index, original.message)
        assert failure.granules[:8000] == original.granules[:8000]


def test_the_cells_of_a_unit_can_each_list_years_of_granules():
    report = UnitReport(create_failures(8, 8000))
    assert decode_report(encode_report(report)) == report


def test_decoded_failures_share_their_granules():
    batch = list(enumerate(create_failures(2, 10)))
    decoded = decode_failures(encode_failures(batch))
    assert decoded == batch
    assert decoded[0][1].granules[0] is decoded[1][1].granules[0]
