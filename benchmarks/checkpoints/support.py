"""Runs of `pagepool bench` on one instance."""

import json
import subprocess
from pathlib import Path

from targets.environment import BUILD_DIRECTORY, MeasurementError, Report

EXECUTABLE_PATH = BUILD_DIRECTORY / "pagepool"


def run_bench(instance_directory: Path, flags: str, server_flags: str = "") -> Report:
    """Returns the report, unless a reply was wrong."""
    command = [str(EXECUTABLE_PATH), "bench", "--transport=library", *flags.split()]
    command += [f"--instance-dir={instance_directory}"]
    command += ["--json", "--", *server_flags.split()]
    result = subprocess.run(command, capture_output=True, text=True)
    report: Report = json.loads(result.stdout or "{}")
    if not report:
        raise MeasurementError(result.stderr[-300:])
    if report["error"] or report["failed_request_count"] or any(report["violations"].values()):
        raise MeasurementError(
            f"{report['error']} {report['messages']} {report['server_log_tail']}"
        )
    return report
