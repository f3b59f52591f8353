"""Measures how fast another program may allocate beside a full pool, in a v1 memory cgroup.

The cgroup has 5 GiB, and a pool of 4 GiB serves the attached processes of `pagepool bench`. In each
run another program takes 2 GiB at a steady rate, keeps them for 5 s, and exits. Each run has a new
coordinator, which has learned nothing from earlier ones. It needs root.
"""

import argparse
import contextlib
import json
import mmap
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import redis

MIB = 1 << 20
LIMIT_BYTES = 5120 * MIB
POOL_BYTES = 4096 * MIB
ALLOCATED_BYTES = 2048 * MIB
BLOCK_BYTES = 16 * MIB
HOLD_SECONDS = 5
GROW_TIMEOUT_SECONDS = 120


def allocate_memory(duration_seconds: float) -> None:
    """Prints the seconds that the allocation has taken. The OOM killer prefers this process."""
    Path("/proc/self/oom_score_adj").write_text("1000")
    memory = mmap.mmap(-1, ALLOCATED_BYTES, mmap.MAP_PRIVATE)
    memory.madvise(mmap.MADV_HUGEPAGE)
    start_time = time.monotonic()
    for offset in range(0, ALLOCATED_BYTES, BLOCK_BYTES):
        due_time = start_time + duration_seconds * offset / ALLOCATED_BYTES
        time.sleep(max(due_time - time.monotonic(), 0))
        memory[offset : offset + BLOCK_BYTES : mmap.PAGESIZE] = bytes(BLOCK_BYTES // mmap.PAGESIZE)
    print(time.monotonic() - start_time, flush=True)
    time.sleep(HOLD_SECONDS)


@contextlib.contextmanager
def create_cgroup() -> Iterator[Path]:
    cgroup = Path(f"/sys/fs/cgroup/memory/pagepool-benchmark-{os.getpid()}")
    cgroup.mkdir()
    try:
        (cgroup / "memory.limit_in_bytes").write_text(str(LIMIT_BYTES))
        yield cgroup
    finally:
        while (cgroup / "cgroup.procs").read_text():
            time.sleep(0.1)
        cgroup.rmdir()


@contextlib.contextmanager
def start_in_cgroup(
    cgroup: Path, *command: object, stdout: int = subprocess.PIPE
) -> Iterator["subprocess.Popen[str]"]:
    prefix = ["sh", "-c", 'echo $$ > "$0" && exec "$@"', cgroup / "cgroup.procs"]
    arguments = list(map(str, [*prefix, *command]))
    with subprocess.Popen(arguments, stdout=stdout, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


def count_oom_kills(cgroup: Path) -> int:
    return int((cgroup / "memory.oom_control").read_text().split()[-1])


def query_server(socket_path: Path, command: str) -> Any:
    with redis.Redis(unix_socket_path=str(socket_path)) as client:
        return json.loads(client.execute_command(command))


def measure_run(cgroup: Path, socket_path: Path, duration_seconds: float) -> dict[str, object]:
    for process in query_server(socket_path, "POOL.PROCESSES"):
        if process["role"] == "coordinator":
            os.kill(process["pid"], signal.SIGKILL)
    time.sleep(2)
    generation = query_server(socket_path, "POOL.STATUS")["generation"]
    kill_count = count_oom_kills(cgroup)
    command = sys.executable, __file__, "--allocate", duration_seconds
    with start_in_cgroup(cgroup, *command) as allocator:
        output = allocator.communicate()[0]
    end_time = time.monotonic()
    while (status := query_server(socket_path, "POOL.STATUS"))["pool_bytes"] != POOL_BYTES:
        if time.monotonic() - end_time > GROW_TIMEOUT_SECONDS:
            break
        time.sleep(0.1)
    shrinks = [
        entry
        for entry in query_server(socket_path, "POOL.HISTORY")
        if entry.get("cause") == "memory_pressure" and entry["generation"] > generation
    ]
    return {
        "planned_seconds": duration_seconds,
        "allocation_seconds": round(float(output), 2) if output else None,
        "oom_kill_count": count_oom_kills(cgroup) - kill_count,
        "attached_count": status["attached_count"],
        "min_pool_mib": min((entry["pool_bytes"] for entry in shrinks), default=POOL_BYTES) // MIB,
        "seconds_until_full": round(time.monotonic() - end_time, 1),
        "shrink_ms": [entry["duration_ms"] for entry in shrinks],
        "commit_ms": [entry["phase_ms"].get("commit") for entry in shrinks],
    }


def run_benchmark(options: argparse.Namespace, directory: Path, cgroup: Path) -> None:
    socket_path = directory / "pagepool.sock"
    serve = ["serve", "--data-dir", directory, "--init", "--listen", "none", "--workers", 4]
    serve += ["--pool-size", POOL_BYTES, "--wal-size", "256MiB", "--spare-size", 0]
    bench = ["bench", "--server", socket_path, "--transport", "library", "--duration", "24h"]
    bench += ["--clients", options.processes, "--data-size", POOL_BYTES, "--touch-pool"]
    bench += ["--read-rate", 10_000, "--write-rate", 500]
    with start_in_cgroup(cgroup, options.binary, *serve, *options.server_flags):
        while not socket_path.exists():
            time.sleep(0.1)
        with start_in_cgroup(cgroup, options.binary, *bench, stdout=sys.stderr.fileno()):
            while query_server(socket_path, "POOL.STATUS")["attached_count"] < options.processes:
                time.sleep(1)
            for duration_seconds in options.seconds:
                print(json.dumps(measure_run(cgroup, socket_path, duration_seconds)), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="build/pagepool")
    parser.add_argument("--temp-dir", default="/var/tmp")
    parser.add_argument("--processes", type=int, default=100)
    parser.add_argument("--seconds", type=float, nargs="+", default=[3, 3, 3, 30, 2, 1, 0.5])
    parser.add_argument("--allocate", type=float, help=argparse.SUPPRESS)
    parser.add_argument("server_flags", nargs="*", help="after --: flags for pagepool serve")
    options = parser.parse_args()
    if options.allocate is not None:
        return allocate_memory(options.allocate)
    with tempfile.TemporaryDirectory(dir=options.temp_dir) as name, create_cgroup() as cgroup:
        run_benchmark(options, Path(name) / "data", cgroup)


if __name__ == "__main__":
    main()
