"""Records and checks histories under faults. docs/guarantees.md describes the checks."""

import argparse
import json
import shutil
import subprocess
import sys
from pathlib import Path

from tests.faults.history.index import HistoryIndex
from tests.faults.history.isolation import UNSHARE_COMMAND, can_isolate
from tests.faults.history.machines import LAYOUTS
from tests.faults.history.planted_bugs import PLANTED_BUGS
from tests.faults.history.report import create_report, format_summary, format_violations
from tests.faults.history.run import record_history


def create_parser():
    parser = argparse.ArgumentParser(prog="python -m tests.faults.history", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="record and check a history for each seed")
    run.add_argument("seeds", type=int, nargs="+")
    run.add_argument("--output", type=Path, required=True, help="gets a directory seed-N for each seed")
    run.add_argument("--clients", type=int, default=3, help="number of clients that submit jobs")
    run.add_argument("--episodes", type=int, default=6, help="number of groups of concurrent faults")
    run.add_argument("--faults", nargs="+", metavar="NAME[:MODE[:FAILPOINT]]", help="inject these in turn")
    run.add_argument("--layout", choices=LAYOUTS, help="default: chosen by the seed")
    run.add_argument("--large-files", action="store_true", help="2 MB granules, which are fetched by range")
    run.add_argument("--plant", choices=PLANTED_BUGS, help="run a copy of the source with this bug")
    run.add_argument("--isolated", type=int, nargs=1, help=argparse.SUPPRESS)  # The child process's seed.
    existing = run.add_argument_group("a cluster that already runs, whose faults you inject")
    existing.add_argument("--config", type=Path, help="its client.toml, with an administrator's token")
    existing.add_argument("--archive-url", help="a simulator on this machine, with the default extent")
    existing.add_argument("--host", default="127.0.0.1", help="this machine, as the nodes reach it")
    existing.add_argument("--archive-port", type=int, default=0, help="without --archive-url, for a new one")
    existing.add_argument("--log-port", type=int, default=0, help="port of the model invocation log")
    existing.add_argument("--duration", type=float, default=60, help="seconds of load")
    for name, description in (("check", "check recorded histories again"), ("summarize", "add up reports")):
        commands.add_parser(name, help=description).add_argument("directories", type=Path, nargs="+")
    return parser


def check_directory(directory):
    report = create_report(HistoryIndex(directory.resolve()))
    (directory / "report.json").write_text(json.dumps(report, indent=1))
    print(format_violations(report), flush=True)
    return report


def get_seed_directory(options, seed):
    return options.output.resolve() / f"seed-{seed}"


def run_seed(options, seed):
    directory = get_seed_directory(options, seed)
    directory.mkdir(parents=True)
    if not options.config and can_isolate():
        command = [sys.executable, "-m", __package__, *sys.argv[1:], "--isolated", str(seed)]
        subprocess.run([*UNSHARE_COMMAND, *command], check=True)
    else:
        if not options.config:
            print("Without namespaces and loop mounts, there is no partition, full disk or power loss.")
        record_history(options, seed, directory)
    report = check_directory(directory)
    for name in ("archive",) if report["violations"] else ("archive", "cluster"):
        shutil.rmtree(directory / name, ignore_errors=True)
    return report


def main():
    options = create_parser().parse_args()
    if options.command == "summarize":
        reports = [json.loads((directory / "report.json").read_text()) for directory in options.directories]
    elif options.command == "check":
        reports = list(map(check_directory, options.directories))
    elif options.isolated:
        (seed,) = options.isolated
        return record_history(options, seed, get_seed_directory(options, seed))
    else:
        reports = [run_seed(options, seed) for seed in options.seeds]
    print(format_summary(reports))
    return int(any(report["violations"] for report in reports))


if __name__ == "__main__":
    sys.exit(main())
