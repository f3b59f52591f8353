"""Starts and pauses processes for the duration of a `with` block."""

import contextlib
import ctypes
import os
import re
import signal
import subprocess
import time
from pathlib import Path

import psutil

from harness.binaries import BUILD_DIRECTORY
from harness.wait import wait_until

_min_segment_times = {}  # Unix times by creator pid.


@contextlib.contextmanager
def start_process(*command, exit_signal=signal.SIGKILL, **options):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(list(map(str, command)), text=True, **pipes | options) as process:
        try:
            yield process
        finally:
            process.send_signal(exit_signal)


def start_cli(*arguments, stderr=None):
    command = [BUILD_DIRECTORY / "pagepool", *arguments]
    return start_process(*command, exit_signal=signal.SIGTERM, stdin=None, stderr=stderr)


@contextlib.contextmanager
def pause_processes(pids):
    with contextlib.ExitStack() as stack:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
            stack.callback(os.kill, pid, signal.SIGCONT)
        yield


def start_segment_creator(command, **popen_options):
    """Starts a process for which list_segments() omits the segments of earlier ones with its pid.

    Such a segment remains while any test process has it attached, as an idle SQLite handle does.
    """
    min_time = int(time.time()) - 1  # The kernel's coarse clock can be in the previous second.
    process = subprocess.Popen(command, **popen_options)
    _min_segment_times[process.pid] = min_time
    return process


def list_segments(creator_pid):
    """Returns the rows of /proc/sysvipc/shm for the segments of `creator_pid`."""
    header, *rows = (line.split() for line in Path("/proc/sysvipc/shm").read_text().splitlines())
    segments = [dict(zip(header, map(int, row), strict=True)) for row in rows]
    min_time = _min_segment_times.get(creator_pid, 0)
    return [row for row in segments if row["cpid"] == creator_pid and row["ctime"] >= min_time]


def has_unmapped_segment(creator_pid):
    """Tells whether a segment of `creator_pid` exists that neither this process nor a descendant
    maps. The kernel keeps one for tens of milliseconds after its last process has been reaped."""
    segment_ids = {segment["shmid"] for segment in list_segments(creator_pid)}
    for process in [psutil.Process(), *psutil.Process().children(recursive=True)]:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            mappings = Path(f"/proc/{process.pid}/maps").read_bytes()
            segment_ids -= set(map(int, re.findall(rb"(\d+) +/SYSV", mappings)))
    return bool(segment_ids)


def list_chunks(creator_pid):
    """Returns the segments that contain frames, for a --max-pool-size of at least 1 GiB."""
    return [segment for segment in list_segments(creator_pid) if segment["size"] == 1 << 30]


def get_pool_memory_bytes(creator_pid):
    return sum(chunk["rss"] for chunk in list_chunks(creator_pid))


def get_segment_memory_bytes(creator_pid):
    """Returns the memory of a supervisor's segments and, while it runs, of its memory files."""
    size_bytes = sum(segment["rss"] for segment in list_segments(creator_pid))
    for path in Path(f"/proc/{creator_pid}").glob("fd/*"):
        with contextlib.suppress(FileNotFoundError):  # The descriptor was closed meanwhile.
            if str(path.readlink()).startswith("/memfd:pagepool-"):
                size_bytes += path.stat().st_blocks * 512
    return size_bytes


def disable_transparent_huge_pages():
    pr_set_thp_disable = 41
    assert ctypes.CDLL(None).prctl(pr_set_thp_disable, 1, 0, 0, 0) == 0


def find_file_monitor_pid(server):
    for child in psutil.Process(server.process.pid).children():
        with contextlib.suppress(psutil.NoSuchProcess):
            if child.name() == "pp:file_monitor" and child.status() != psutil.STATUS_ZOMBIE:
                return child.pid
    return None


def pause_supervisor(server, *other_pids):
    """Also pauses the file_monitor, which would resume the supervisor. Fails without one."""
    monitor_pid = wait_until(lambda: find_file_monitor_pid(server), "a file_monitor")
    return pause_processes([monitor_pid, server.process.pid, *other_pids])
