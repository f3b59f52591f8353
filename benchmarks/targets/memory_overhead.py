"""T14: the memory beyond the frames, by component, extrapolated from four configurations."""

import re
import statistics
from functools import partial
from pathlib import Path

from targets.environment import MIB, Environment
from targets.scenario import Goal, Metrics, Round, Scenario, Variants

TARGET_POOL_BYTES = 200e9
TARGET_DATA_BYTES = 2e12
TARGET_PROCESS_COUNT = 1500
MAX_PERCENT = 4

SMALL_PAGE_BYTES = 4096
ENTRIES_PER_PAGE_TABLE = 512
SAMPLED_PROCESS_COUNT = 24

SEGMENTS = "shared segments MiB"
SERVER_PROCESSES = "server processes MiB"
PAGE_TABLES = "page tables KiB/process"
PRIVATE = "private KiB/process"
# The load generator's record of writes, 8 bytes per page of data, is not part of pagepool.
GENERATOR_PAGE_TABLES = "generator's page tables KiB/process"
PRODUCT_METRICS = [SEGMENTS, SERVER_PROCESSES, PAGE_TABLES, PRIVATE]


def read_process_kib(pid: int) -> tuple[int, int]:
    """Returns the sizes of the page tables and of the private memory."""
    text = "".join(Path(f"/proc/{pid}/{name}").read_text() for name in ("status", "smaps_rollup"))
    page_table_kib, private_kib = map(int, re.findall(r"(?:VmPTE|Pss_Anon):\s+(\d+)", text))
    return page_table_kib, private_kib


def read_generator_page_table_kib(pid: int) -> int:
    """Counts the page tables of shared anonymous mappings, which the library does not create."""
    maps = Path(f"/proc/{pid}/maps").read_text()
    table_numbers: set[int] = set()
    with open(f"/proc/{pid}/pagemap", "rb", buffering=0) as pagemap:
        for addresses in re.findall(r"^(\w+)-(\w+) .* /dev/zero \(deleted\)$", maps, re.MULTILINE):
            first_page, end_page = (int(address, 16) // SMALL_PAGE_BYTES for address in addresses)
            pagemap.seek(first_page * 8)
            high_bytes = pagemap.read((end_page - first_page) * 8)[7::8]
            table_numbers.update(
                (first_page + present_page.start()) // ENTRIES_PER_PAGE_TABLE
                for present_page in re.finditer(rb"[\x80-\xff]", high_bytes)
            )
    return len(table_numbers) * SMALL_PAGE_BYTES // 1024


def read_segment_bytes(creator_pids: set[int]) -> int:
    names, *rows = (line.split() for line in Path("/proc/sysvipc/shm").read_text().splitlines())
    pid_index, rss_index = names.index("cpid"), names.index("rss")
    return sum(int(row[rss_index]) for row in rows if int(row[pid_index]) in creator_pids)


def read_overhead(bench_pid: int, pool_bytes: int) -> Metrics:
    import psutil

    processes = psutil.Process(bench_pid).children(recursive=True)
    client_pids = {process.pid for process in processes if process.name() == "pp:bench_client"}
    server_pids = {process.pid for process in processes} - client_pids
    client_sizes = [
        (*read_process_kib(pid), read_generator_page_table_kib(pid))
        for pid in sorted(client_pids)[-SAMPLED_PROCESS_COUNT:]
    ]
    page_table_kib, private_kib, generator_kib = map(
        statistics.mean, zip(*client_sizes, strict=True)
    )
    return {
        SEGMENTS: (read_segment_bytes(server_pids) - pool_bytes) / MIB,
        SERVER_PROCESSES: sum(sum(read_process_kib(pid)) for pid in server_pids) / 1024,
        PAGE_TABLES: page_table_kib - generator_kib,
        PRIVATE: private_kib,
        GENERATOR_PAGE_TABLES: generator_kib,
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


def extrapolate_percent(step_counts: dict[str, float], metrics: list[str], runs: Round) -> float:
    """Adds up `metrics`. `step_counts` says how often each variant's increase applies."""

    def extrapolate_bytes(metric: str) -> float:
        base = runs["base"][metric]
        value = base + sum(
            count * max(0, runs[variant][metric] - base) for variant, count in step_counts.items()
        )
        if metric == PRIVATE:
            value = max(run[metric] for run in runs.values())
        return value * (MIB if metric.endswith("MiB") else TARGET_PROCESS_COUNT * 1024)

    return 100 * sum(map(extrapolate_bytes, metrics)) / TARGET_POOL_BYTES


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
    sums = {f"% of 200 GB from {metric}": [metric] for metric in PRODUCT_METRICS}
    sums["% of 200 GB with 1,500 processes and 2 TB, extrapolated"] = PRODUCT_METRICS
    goals = [
        Goal(name, partial(extrapolate_percent, step_counts, metrics), "<=", MAX_PERCENT)
        for name, metrics in sums.items()
    ]
    return Scenario(variants, goals)
