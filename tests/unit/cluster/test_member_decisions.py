"""Which member's log a recovery starts from."""

import pytest

from nearcube.cluster.member.decisions import choose_winner
from nearcube.cluster.member.protocol import LogPosition, MemberStatus
from nearcube.errors import ConflictError


def create_status(name, term=0, index=0, cluster_id=1, damaged=False):
    return MemberStatus(
        name, "waiting", log=LogPosition(term, index, cluster_id) if term else None, damaged=damaged
    )


def test_term_outranks_index_and_name_breaks_ties():
    statuses = [
        create_status("a"),
        create_status("b", 2, 90),
        create_status("d", 3, 8),
        create_status("c", 3, 8),
    ]
    assert choose_winner(statuses).name == "c"
    assert choose_winner([create_status("b"), create_status("a")]).name == "a"


@pytest.mark.parametrize(
    ("statuses", "message"),
    [
        (
            [create_status("a", 1, 1), create_status("b", 1, 1), MemberStatus("c", "unreachable")],
            "c is unreachable",
        ),
        ([create_status("a", 1, 1), create_status("b", 9, 9, cluster_id=2)], "different catalogs"),
        ([create_status("a", damaged=True), create_status("b")], "restore a backup"),
    ],
)
def test_no_winner_while_an_acknowledged_write_could_be_lost(statuses, message):
    with pytest.raises(ConflictError, match=message):
        choose_winner(statuses, is_forced=True)


def test_two_damaged_logs_need_an_operator():
    statuses = [create_status("a", damaged=True), create_status("b", damaged=True), create_status("c", 1, 1)]
    with pytest.raises(ConflictError, match="catalog recover"):
        choose_winner(statuses)
    assert choose_winner(statuses, is_forced=True).name == "c"
