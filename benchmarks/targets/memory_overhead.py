"""T14: the memory beyond the frames, extrapolated from four configurations."""

import re
import statistics
from functools import partial
from pathlib import Path

from targets.environment import MIB, Environment
from targets.scenario import Goal, Metrics, Round, Scenario, Variants

TARGET_POOL_BYTES = 200e9
TARGET_DATA_BYTES = 2e12
TARGET_PROCESS_COUNT = 1500


def read_process_kib(pid: int) -> tuple[int, int]:
    """Returns the sizes of the page tables and of the private memory."""
    text = "".join(Path(f"/proc/{pid}/{name}").read_text() for name in ("status", "smaps_rollup"))
    page_table_kib, private_kib = map(int, re.findall(r"(?:VmPTE|Pss_Anon):\s+(\d+)", text))
    return page_table_kib, private_kib


def read_segment_bytes(creator_pids: set[int]) -> int:
    names, *rows = (line.split() for line in Path("/proc/sysvipc/shm").read_text().splitlines())
    pid_index, rss_index = names.index("cpid"), names.index("rss")
    return sum(int(row[rss_index]) for row in rows if int(row[pid_index]) in creator_pids)


def read_overhead(bench_pid: int, pool_bytes: int) -> Metrics:
    import psutil

    processes = psutil.Process(bench_pid).children(recursive=True)
    client_pids = {process.pid for process in processes if process.name() == "pp:bench_client"}
    server_pids = {process.pid for process in processes} - client_pids
    server_bytes = read_segment_bytes(server_pids) - pool_bytes
    server_bytes += 1024 * sum(sum(read_process_kib(pid)) for pid in server_pids)
    client_sizes = [read_process_kib(pid) for pid in client_pids]
    return {
        "server MiB": server_bytes / MIB,
        "page tables KiB/process": statistics.mean(sizes[0] for sizes in client_sizes),
        "private KiB/process": statistics.mean(sizes[1] for sizes in client_sizes),
    }


def measure_overhead(
    environment: Environment, pool_bytes: int, data_bytes: int, process_count: int
) -> Metrics:
    metrics: Metrics = {}
    environment.run_bench(
        f"--transport=library --touch-pool --clients={process_count} --small-pool={pool_bytes} "
        f"--data-size={data_bytes} --wal-size=256MiB --read-rate={20 * process_count} "
        f"--write-rate={3 * process_count} --duration={environment.scale.phase_seconds}",
        observe_measurement=lambda pid: metrics.update(read_overhead(pid, pool_bytes)),
    )
    return metrics


def extrapolate_percent(step_counts: dict[str, float], runs: Round) -> float:
    """`step_counts` says how often each variant's increase over the base applies."""

    def extrapolate_metric(metric: str) -> float:
        base = runs["base"][metric]
        return base + sum(
            count * max(0, runs[variant][metric] - base) for variant, count in step_counts.items()
        )

    process_kib = extrapolate_metric("page tables KiB/process")
    process_kib += max(metrics["private KiB/process"] for metrics in runs.values())
    total_bytes = extrapolate_metric("server MiB") * MIB + TARGET_PROCESS_COUNT * process_kib * 1024
    return 100 * total_bytes / TARGET_POOL_BYTES


def define_memory_overhead(environment: Environment) -> Scenario:
    """Memory beyond the frames, of the server and of each attached process"""
    base_bytes = environment.scale.peer_data_bytes
    base_count = environment.scale.process_count // 4
    measure = partial(measure_overhead, environment)
    # Every variant has misses and wraps the log, so that those fixed costs are not extrapolated.
    variants: Variants = {
        "base": partial(measure, base_bytes, 2 * base_bytes, base_count),
        "4x-processes": partial(measure, base_bytes, 2 * base_bytes, 4 * base_count),
        "8x-pool-and-data": partial(measure, 8 * base_bytes, 9 * base_bytes, base_count),
        "8x-data": partial(measure, base_bytes, 16 * base_bytes, base_count),
    }
    step_counts = {
        "4x-processes": (TARGET_PROCESS_COUNT - base_count) / (3 * base_count),
        "8x-pool-and-data": (TARGET_POOL_BYTES - base_bytes) / (7 * base_bytes),
        "8x-data": (TARGET_DATA_BYTES - TARGET_POOL_BYTES) / (14 * base_bytes),
    }
    name = "% of 200 GB with 1,500 processes and 2 TB, extrapolated"
    return Scenario(variants, [Goal(name, partial(extrapolate_percent, step_counts), "<=", 4)])
