"""The scale of a measurement, and the programs that it runs."""

import json
import shlex
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path
from typing import Any

from targets.disk import record_counters

MIB = 1 << 20
GIB = 1 << 30
BUILD_DIRECTORY = Path(__file__).resolve().parents[2] / "build"

Report = dict[str, Any]


class MeasurementError(Exception):
    """A run failed, so that its figures do not count."""


@dataclass(frozen=True)
class Scale:
    preset: str  # Of pagepool bench.
    process_count: int
    phase_seconds: int  # Of a warm-up, a control or a steady phase.
    resize_count: int
    churn_resize_count: int  # T7.
    peer_data_bytes: int  # T10; the other comparisons use multiples of it.
    dirty_log_bytes: int  # T5: a log that holds the dirty pages of the large pool.
    crash_pool_bytes: int  # T15.
    zipf_exponent: float = 0.99  # Unless a target names another.
    resp_rate_percent: int = 100  # For latencies, if the full rates would saturate the CPUs.


SCALES = {
    "smoke": Scale("quick", 8, 2, 2, 20, 64 * MIB, 256 * MIB, 2 * GIB),
    "small-host": Scale("small-host", 300, 30, 6, 3000, 256 * MIB, GIB, 3 * GIB),
    "workstation": Scale(
        "workstation", 300, 40, 6, 3000, GIB, 8 * GIB, 20 * GIB, resp_rate_percent=50
    ),
    "production": Scale(
        "production", 1500, 40, 6, 3000, GIB, 20 * GIB, 100 * GIB, zipf_exponent=1.1
    ),
}


def run_program(*arguments: object) -> str:
    """Returns the program's stdout."""
    command = [str(argument) for argument in arguments]
    print("+", shlex.join(command), file=sys.stderr)
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode != 0:
        output = (result.stdout + result.stderr).strip()
        raise MeasurementError(f"{command[0]} exited with {result.returncode}: {output[-300:]}")
    return result.stdout


@cache
def read_bench_help(build_directory: Path) -> str:
    return run_program(build_directory / "pagepool", "bench", "--help")


@dataclass
class Environment:
    scale: Scale
    temporary_directory: Path
    output_directory: Path
    trace_directory: Path | None
    bench_flags: list[str]
    server_flags: list[str]
    build_directory: Path = BUILD_DIRECTORY
    run_name: str = ""  # Names the output files of the current run.
    page_backings: set[str] = field(default_factory=set)

    def get_output_path(self, suffix: str) -> Path:
        return self.output_directory / (self.run_name + suffix)

    @contextmanager
    def create_directory(self) -> Iterator[Path]:
        with tempfile.TemporaryDirectory(prefix="pagepool-", dir=self.temporary_directory) as path:
            yield Path(path)

    def make_bench_flags(self, flags: str) -> list[str]:
        return merge_flags([f"--preset={self.scale.preset}", *shlex.split(flags)], self.bench_flags)

    def resolve_load(self, flags: str = "") -> Report:
        """Returns the sizes and rates with which run_bench() would run `flags`."""
        command = [BUILD_DIRECTORY / "pagepool", "bench", "--dry-run"]
        load: Report = json.loads(run_program(*command, *self.make_bench_flags(flags)))
        if not self.has_database_pages():
            load["page_contents"] = "random"
        return load

    def has_database_pages(self) -> bool:
        """A baseline without them runs each variant with random pages."""
        return "--page-contents" in read_bench_help(self.build_directory)

    def run_bench(
        self,
        flags: str,
        server_flags: str = "",
        suffix: str = "",
        allows_slow_requests: bool = False,
        observe_measurement: Callable[[int], None] | None = None,
    ) -> Report:
        """Runs pagepool bench. `observe_measurement` receives its pid when that phase begins."""
        report_path = self.get_output_path(suffix + ".json")
        report_path.unlink(missing_ok=True)
        path_flags = [f"--temp-dir={self.temporary_directory}", f"--report={report_path}"]
        command = [str(self.build_directory / "pagepool"), "bench"]
        command += self.make_bench_flags(f"{flags} {shlex.join(path_flags)}")
        if not self.has_database_pages():
            command = [flag for flag in command if not flag.startswith("--page-contents=")]
        if "--server=" not in flags:
            command += ["--", *merge_flags(server_flags.split(), self.server_flags)]
        print("+", shlex.join(command), file=sys.stderr)
        line = ""
        with (
            record_counters(self.temporary_directory) as host_counters,
            subprocess.Popen(
                command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
            ) as process,
        ):
            for line in process.stdout or ():
                sys.stderr.write(line)
                if observe_measurement and line.endswith("measurement phase\n"):
                    observe_measurement(process.pid)
        if not report_path.exists() or report_path.stat().st_size == 0:
            raise MeasurementError(line.strip())
        report = json.loads(report_path.read_text()) | {"host_counters": host_counters}
        report_path.write_text(json.dumps(report))
        is_wrong = report["failed_request_count"] or any(report["violations"].values())
        if is_wrong or report["error"] or not (report["passed"] or allows_slow_requests):
            raise MeasurementError([*report["messages"], report["error"] or line.strip()][0])
        if report.get("server_status"):
            self.page_backings.add(report["server_status"]["page_backing"])
        return report


def merge_flags(defaults: list[str], overrides: list[str]) -> list[str]:
    """Merges flags of the form --name or --name=value by name."""
    return list({flag.split("=")[0]: flag for flag in defaults + overrides}.values())
