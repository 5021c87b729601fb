"""The leader's writes are fenced, and are applied once even when replies are lost."""

import asyncio

import pytest

from nearcube.catalog import keys
from nearcube.catalog.connect import open_catalog
from nearcube.controller.election import LeadershipLostError, acquire_leadership, send_heartbeats
from nearcube.controller.membership import Membership
from nearcube.controller.view import CatalogView
from nearcube.errors import UnavailableError
from nearcube.spec.records import ControllerRecord
from nearcube.spec.settings import CatalogSettings, ControllerSettings


@pytest.fixture
async def start_controller(tmp_path):
    """Return a function that gives the view and the pending election of a new controller."""
    tasks, catalogs = [], []

    async def start(name, has_heartbeats):
        (tmp_path / name).mkdir()
        settings = ControllerSettings(
            name=name,
            bind_host="127.0.0.1",
            port=0,
            url="",
            data_dir="",
            catalog=CatalogSettings(sqlite_path=str(tmp_path / "catalog.sqlite")),
            cluster_token="",
            replica_count=1,
            leader_timeout=1.0,
        )
        catalogs.append(await open_catalog(settings.catalog))
        view = CatalogView(catalogs[-1], tmp_path / name)
        await view.load()
        record = ControllerRecord(name, "", 0)
        election = asyncio.create_task(acquire_leadership(view, Membership(view, settings), record))
        tasks.extend([election, asyncio.create_task(view.follow())])
        if has_heartbeats:
            tasks.append(asyncio.create_task(send_heartbeats(view.catalog, record)))
        return view, election

    yield start
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)
    for catalog in catalogs:
        await catalog.close()


async def test_a_replaced_leader_cannot_write(start_controller):
    view, election = await start_controller("first", has_heartbeats=False)
    old_leadership = await election
    _, election = await start_controller("second", has_heartbeats=True)
    new_leadership = await election
    with pytest.raises(LeadershipLostError):
        await old_leadership.commit({keys.DRAINS + "old": b""})
    assert await new_leadership.commit({keys.DRAINS + "new": b""})
    await view.catch_up()
    assert list(view.drains) == ["new"]


async def test_a_commit_whose_reply_is_lost_is_applied_once(start_controller, monkeypatch):
    view, election = await start_controller("first", has_heartbeats=False)
    leadership = await election
    commit, revisions = view.catalog.commit, []

    async def commit_and_lose_first_reply(conditions, writes):
        revisions.append(await commit(conditions, writes))
        if len(revisions) == 1:
            raise UnavailableError("The reply was lost")
        return revisions[-1]

    monkeypatch.setattr(view.catalog, "commit", commit_and_lose_first_reply)
    key = keys.DRAINS + "a"
    assert await leadership.commit({key: b""}, {key: 0})
    assert revisions == [view.drains.revisions["a"], None]
    assert not await leadership.commit({key: b""}, {key: 0})


async def test_concurrent_commits_share_a_transaction_and_keep_their_own_conditions(start_controller):
    view, election = await start_controller("first", has_heartbeats=False)
    leadership = await election

    def create_key(name):
        return asyncio.create_task(leadership.commit({keys.DRAINS + name: b""}, {keys.DRAINS + name: 0}))

    assert all(await asyncio.gather(*(create_key(str(index)) for index in range(200))))
    assert len(set(view.drains.revisions.values())) == 2
    cancelled, *commits = map(create_key, ("cancelled", "a", "0", "b", "b"))
    await asyncio.sleep(0)
    cancelled.cancel()
    assert await asyncio.gather(*commits) == [True, False, True, False]
    assert len(view.drains) == 202
