"""Locations of the built programs, and a runner for the command line."""

import json
import os
import subprocess
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = REPOSITORY_DIRECTORY / os.environ.get("PAGEPOOL_BUILD_DIR", "build")
FAILPOINT_BUILD_DIRECTORY = REPOSITORY_DIRECTORY / os.environ.get(
    "PAGEPOOL_FAILPOINT_BUILD_DIR", "build-failpoints"
)


def run_cli(*arguments, expected_exit_code=0, timeout_s=60.0, **run_options):
    """Runs `pagepool ARGUMENTS...`. With expected_exit_code=None, any exit code is accepted."""
    result = subprocess.run(
        [BUILD_DIRECTORY / "pagepool", *map(str, arguments)],
        capture_output=True,
        text=True,
        timeout=timeout_s,
        **run_options,
    )
    assert expected_exit_code in (None, result.returncode), (
        f"pagepool {arguments} exited with {result.returncode}, expected {expected_exit_code}\n"
        f"{result.stdout}{result.stderr}"
    )
    return result


def query_json(*arguments, expected_exit_code=0):
    return json.loads(run_cli(*arguments, "--json", expected_exit_code=expected_exit_code).stdout)
