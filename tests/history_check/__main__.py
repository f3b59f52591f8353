"""Runs a checked load under random faults. Start it with tools/check_history.sh."""

import argparse
import shutil
import sys
import tempfile
import traceback
from pathlib import Path

from harness.binaries import BUILD_DIRECTORY
from history_check.checks import count_requests, list_violations
from history_check.faults import FAULTS
from history_check.record import load_record
from history_check.scenario import Scenario
from history_check.service_checks import check_delays


def parse_arguments():
    parser = argparse.ArgumentParser(prog="tools/check_history.sh", description=__doc__)
    parser.add_argument("--duration", type=float, default=60, help="seconds of faults")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--members", type=int, choices=[1, 2, 3], default=1)
    parser.add_argument(
        "--real-disk", action="store_true", help="use /var/tmp, without disk faults or power losses"
    )
    parser.add_argument(
        "--faults", nargs="+", choices=FAULTS, metavar="NAME", help=" ".join(FAULTS)
    )
    parser.add_argument(
        "--option", action="append", default=[], metavar="NAME=VALUE", help="of pagepool serve"
    )
    return parser.parse_args()


def keep_evidence(directory, scenario, arguments):
    output_directory = BUILD_DIRECTORY / f"history-check/{arguments.members}-{arguments.seed}"
    shutil.rmtree(output_directory, ignore_errors=True)
    shutil.copytree(scenario.record_directory, output_directory)
    for path in directory.glob("node*/server.log"):
        shutil.copy(path, output_directory / f"{path.parent.name}.log")
    print(f"the record and the logs are in {output_directory}")


def run_check(arguments, directory):
    options = {
        name.replace("-", "_"): value
        for name, value in (option.split("=", 1) for option in arguments.option)
    }
    scenario = Scenario(
        directory, arguments.seed, arguments.members, not arguments.real_disk, options
    )
    violations = []
    try:
        with scenario:
            fault_names = arguments.faults or scenario.list_fault_names()
            scenario.inject_random_faults(arguments.duration, fault_names)
            scenario.finish()
    except Exception:  # The record may show the cause, so it is checked too.
        violations.append(f"the run ended early: {traceback.format_exc()}")
    requests = load_record(scenario.record_directory)
    violations += [*scenario.list_crashes(), *list_violations(requests), *check_delays(requests)]
    print(dict(scenario.fault_counts), count_requests(requests), sep="\n")
    for message in violations[:20]:
        print("VIOLATION", message[:3000])
    if violations:
        keep_evidence(directory, scenario, arguments)
    print(f"violation_count={len(violations)}")
    return bool(violations)


if __name__ == "__main__":
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory(dir="/var/tmp" if arguments.real_disk else "/dev/shm") as name:
        sys.exit(run_check(arguments, Path(name)))
