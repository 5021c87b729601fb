"""A quick run of the history checker, and proof that its checks reject a damaged history."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from tests.faults.history.index import HistoryIndex
from tests.faults.history.report import CHECKS

QUICK_FAULTS = ["failpoint:empty_disk:commit.recorded", "pause", "cluster_restart:kill"]


@pytest.fixture(scope="module")
def run_directory(tmp_path_factory):
    output_directory = tmp_path_factory.mktemp("history")
    command = [sys.executable, "-m", "tests.faults.history", "run", "1", "--output", output_directory]
    command += ["--layout", "three", "--clients", "2", "--episodes", "3", "--faults", *QUICK_FAULTS]
    subprocess.run(command, cwd=Path(__file__).parents[2])
    return output_directory / "seed-1"


def test_guarantees_hold_under_faults(run_directory):
    report = json.loads((run_directory / "report.json").read_text())
    assert report["violations"] == {}
    assert {name.split()[0] for name in report["effective"]} >= {"failpoint", "pause", "cluster_restart"}
    assert report["counts"]["cubes compared"] > 20


def get_first_read(index):
    return index.events["read"][0]


def change_pixel(index):
    next(iter(get_first_read(index)["cubes"].values()))["B04"][0] ^= 1


def change_answer(index):
    next(iter(get_first_read(index)["predictions"].values()))["nonce"] = "other"


def lose_job(index):
    del index.events["job_list"][-1]["jobs"][get_first_read(index)["job_id"]]


def reopen_job(index):
    index.events["job_list"][-1]["jobs"][get_first_read(index)["job_id"]][0] = "running"


def fail_cell(index):
    index.list_cells("done")[0][2].update(state="failed", reason="imagery_missing")


def share_stamp(index):
    (_, _, first_cell), (_, _, second_cell), *_ = index.list_cells("done")
    second_cell["cube_stamp"] = first_cell["cube_stamp"]


def repeat_invocation(index):
    late_fields = {"end": index.all_events[-1]["end"], "node_age": 1}
    index.events["invocation"].append(index.events["invocation"][0] | late_fields)


def repeat_transfer(index):
    index.events["fault_free_transfers"][0]["transfers"] *= 2


@pytest.mark.parametrize(
    ("damage_history", "check_name"),
    [
        (change_pixel, "check_results"),
        (change_answer, "check_single_answer"),
        (change_answer, "check_answer_origin"),
        (lose_job, "check_accepted_jobs"),
        (reopen_job, "check_final_states"),
        (fail_cell, "check_failures"),
        (share_stamp, "check_stamps"),
        (repeat_invocation, "check_no_rebuild"),
        (repeat_transfer, "check_transfers"),
    ],
)
def test_check_rejects_damaged_history(run_directory, damage_history, check_name):
    index = HistoryIndex(run_directory)
    damage_history(index)
    assert next(CHECKS[check_name](index), None)
