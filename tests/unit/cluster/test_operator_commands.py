"""Catalog commands that are run straight after machines have stopped or started."""

from unittest.mock import Mock

import pytest

from nearcube.cluster.index_rebuild import adopt_objects
from nearcube.cluster.member.protocol import MemberStatus
from nearcube.cluster.member_client import MemberClient
from nearcube.cluster.provisioning import initialize_cluster
from nearcube.errors import UnavailableError
from nearcube.service.http import HttpClient
from nearcube.spec.encoding import encode


@pytest.fixture
def configuration(tmp_path, monkeypatch):
    monkeypatch.setattr("nearcube.cluster.member_client._QUORUM_LOSS_DELAY", 0)
    return initialize_cluster(tmp_path, ["a=127.0.0.1", "b=127.0.0.2", "c=127.0.0.3"], {})


def test_index_rebuild_waits_for_a_starting_node(configuration, monkeypatch):
    replies = [UnavailableError("Connection refused"), *[Mock(data=encode(["id"]))] * 3]
    monkeypatch.setattr(HttpClient, "request", Mock(side_effect=replies))
    assert dict(adopt_objects(configuration)) == {"a": 1, "b": 1, "c": 1}


def test_recovery_waits_for_the_survivor_to_notice_the_lost_quorum(configuration, monkeypatch):
    absent = [MemberStatus(name, "unreachable") for name in "bc"]
    statuses = [[MemberStatus("a", state), *absent] for state in ("serving", "no_quorum", "serving")]
    monkeypatch.setattr(MemberClient, "get_statuses", Mock(side_effect=statuses))
    monkeypatch.setattr(HttpClient, "request", Mock(return_value=Mock(data=encode(statuses[1][0]))))
    assert MemberClient(configuration).recover_without(["b", "c"]) == statuses[-1]
