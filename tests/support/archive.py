"""Fixtures and helpers for tests that use the simulated archive."""

from collections import defaultdict

import pytest

from nearcube.simulator.archive import start_archive


@pytest.fixture(scope="session")
def shared_archive():
    """An archive with the default `Imagery`, shared by the tests of one process."""
    with start_archive() as running_archive:
        yield running_archive


@pytest.fixture
def archive(shared_archive):
    """The shared archive with default conditions and an empty transfer log."""
    shared_archive.reset_state()
    return shared_archive


def register_archive(cluster, archive):
    """Add `archive` to a `LocalCluster` as the source "simulated"."""
    location = "--url", archive.url, "--collection", archive.collection, "--profile", archive.profile
    cluster.run_cli("source", "add", "simulated", *location)


def count_repeated_bytes(transfers):
    """Return how many of the bytes sent in `transfers` had been sent before."""
    covered_ends = defaultdict(int)
    repeated_bytes = 0
    for transfer in sorted(transfers, key=lambda transfer: transfer.start):
        end = transfer.start + transfer.sent_bytes
        repeated_bytes += max(0, min(end, covered_ends[transfer.granule]) - transfer.start)
        covered_ends[transfer.granule] = max(end, covered_ends[transfer.granule])
    return repeated_bytes
