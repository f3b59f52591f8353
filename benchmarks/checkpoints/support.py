"""Runs of `pagepool bench` on one instance, and control of the disk below it."""

import json
import os
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from targets.environment import BUILD_DIRECTORY, MeasurementError, Report

EXECUTABLE_PATH = BUILD_DIRECTORY / "pagepool"


def run_bench(
    instance_directory: Path,
    flags: str,
    server_flags: str = "",
    executable_path: Path = EXECUTABLE_PATH,
    observe_line: Callable[[str], None] | None = None,
) -> Report:
    """Returns the report, unless a reply was wrong. `observe_line` receives the progress lines."""
    command = [str(executable_path), "bench", "--transport=library", *flags.split()]
    command += [f"--instance-dir={instance_directory}"]
    line = ""
    with tempfile.TemporaryFile() as output:
        with subprocess.Popen(
            [*command, "--json", "--", *server_flags.split()],
            stdout=output,
            stderr=subprocess.PIPE,
            text=True,
        ) as process:
            for line in process.stderr or ():
                if observe_line:
                    observe_line(line)
        output.seek(0)
        report: Report = json.loads(output.read() or "{}")
    if not report:
        raise MeasurementError(line)
    if report["error"] or report["failed_request_count"] or any(report["violations"].values()):
        raise MeasurementError(
            f"{report['error']} {report['messages']} {report['server_log_tail']}"
        )
    return report


def read_status(instance_directory: Path) -> Report:
    with socket.socket(socket.AF_UNIX) as connection, connection.makefile("rb") as replies:
        connection.connect(str(instance_directory / "data/pagepool.sock"))
        connection.sendall(b"*1\r\n$11\r\nPOOL.STATUS\r\n")
        status: Report = json.loads(replies.read(int(replies.readline()[1:])))
    return status


def get_disk_directory(path: Path) -> Path:
    """Returns the sysfs directory of the whole disk that holds `path`."""
    number = path.stat().st_dev
    directory = Path(f"/sys/dev/block/{os.major(number)}:{os.minor(number)}").resolve()
    return directory.parent if (directory / "partition").exists() else directory


@contextmanager
def enter_disk_cgroup(path: Path) -> Iterator[Callable[..., None]]:
    """Yields a function that limits this process and its new children on the disk of `path`.

    Its keywords are read_bps, write_bps, read_iops and write_iops. It needs the v1 blkio cgroup.
    """
    device_number = (get_disk_directory(path) / "dev").read_text().strip()
    lines = Path("/proc/self/cgroup").read_text().splitlines()
    [parent_name] = [line.split(":", 2)[2] for line in lines if ":blkio:" in line]
    cgroup = Path(tempfile.mkdtemp(prefix="pagepool-", dir="/sys/fs/cgroup/blkio" + parent_name))

    def set_limits(**limits: int) -> None:
        for name in ("read_bps", "write_bps", "read_iops", "write_iops"):
            setting = f"{device_number} {limits.get(name, 0)}"
            (cgroup / f"blkio.throttle.{name}_device").write_text(setting)

    (cgroup / "cgroup.procs").write_text(str(os.getpid()))
    try:
        yield set_limits
    finally:
        (cgroup.parent / "cgroup.procs").write_text(str(os.getpid()))
        while (cgroup / "tasks").read_text():  # The last processes are still exiting.
            time.sleep(0.1)
        cgroup.rmdir()
