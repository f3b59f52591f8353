"""The counters and the rate limits of the disk below a directory."""

import os
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

SECTOR_BYTES = 512
# The index in a block device's `stat` file, and the unit.
DISK_COUNTERS = {
    "read_count": (0, 1),
    "read_bytes": (2, SECTOR_BYTES),
    "read_ms": (3, 1),
    "write_count": (4, 1),
    "write_bytes": (6, SECTOR_BYTES),
    "write_ms": (7, 1),
    "busy_ms": (9, 1),
    "flush_count": (15, 1),
    "flush_ms": (16, 1),
}

Sample = dict[str, float]


def get_disk_directory(path: Path) -> Path:
    """Returns the sysfs directory of the whole disk that holds `path`."""
    number = path.stat().st_dev
    directory = Path(f"/sys/dev/block/{os.major(number)}:{os.minor(number)}").resolve()
    return directory.parent if (directory / "partition").exists() else directory


def read_counters(path: Path) -> Sample:
    """Returns the host's CPU times, and DISK_COUNTERS unless `path` has no block device."""
    cpu_ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    sample = {
        "unix_seconds": time.time(),
        "idle_seconds": (cpu_ticks[3] + cpu_ticks[4]) / os.sysconf("SC_CLK_TCK"),
        "steal_seconds": cpu_ticks[7] / os.sysconf("SC_CLK_TCK"),
    }
    if (stat_path := get_disk_directory(path) / "stat").exists():
        fields = stat_path.read_text().split()
        sample |= {name: int(fields[index]) * unit for name, (index, unit) in DISK_COUNTERS.items()}
    return sample


@contextmanager
def record_counters(path: Path) -> Iterator[list[Sample]]:
    """Yields a list that gets the result of read_counters() each second."""
    samples = [read_counters(path)]
    is_finished = threading.Event()

    def append_samples() -> None:
        while not is_finished.wait(1):
            samples.append(read_counters(path))

    thread = threading.Thread(target=append_samples)
    thread.start()
    try:
        yield samples
    finally:
        is_finished.set()
        thread.join()
        samples.append(read_counters(path))


def compute_rates(samples: list[Sample], start_time: float, end_time: float) -> Sample:
    """Returns each counter's increase per second between the samples around two Unix times."""
    first = [sample for sample in samples if sample["unix_seconds"] <= start_time][-1]
    last = next((sample for sample in samples if sample["unix_seconds"] >= end_time), samples[-1])
    seconds = last["unix_seconds"] - first["unix_seconds"]
    return {name: (last[name] - first[name]) / seconds for name in first}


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
