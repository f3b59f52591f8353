"""T14: the memory beyond the frames, by component, extrapolated from four configurations."""

import contextlib
import math
import os
import re
import signal
import statistics
from collections.abc import Iterator
from functools import partial
from pathlib import Path

from targets.environment import MIB, Environment
from targets.scenario import Goal, Metrics, Round, Scenario, Variants

TARGET_POOL_BYTES = 200e9
TARGET_DATA_BYTES = 2e12
TARGET_PROCESS_COUNT = 1500
MAX_PERCENT = 5
# The limit of the sort buffers at the default spare size; see "Sorted runs" in architecture.md. It
# grows with a square root, so the runs have a fixed spare size and this is added to their result.
TARGET_SORT_BYTES = 3 * MIB * math.sqrt(TARGET_DATA_BYTES / 8 / MIB)

SMALL_PAGE_BYTES = 4096
ENTRIES_PER_PAGE_TABLE = 512
PAGES_PER_DIRECTORY = ENTRIES_PER_PAGE_TABLE**2  # A directory is a page table of the second level.
PRESENT_BIT_PATTERN = re.compile(rb"[\x80-\xff]")  # In the high byte of an entry of pagemap.
SAMPLED_PROCESS_COUNT = 4

SEGMENTS = "shared segments MiB"
SERVER_PROCESSES = "server processes MiB"
SEGMENT_PAGE_TABLES = "segment page tables KiB/process"
# With the remaining page tables, whose number varies with address space randomization.
PRIVATE = "private KiB/process"
# The load generator's record of writes, 8 bytes per page of data, is not part of pagepool.
GENERATOR_PAGE_TABLES = "generator page tables KiB/process"
PRODUCT_METRICS = [SEGMENTS, SERVER_PROCESSES, SEGMENT_PAGE_TABLES, PRIVATE]


def read_process_kib(pid: int) -> tuple[int, int]:
    """Returns the sizes of the page tables and of the private memory."""
    text = "".join(Path(f"/proc/{pid}/{name}").read_text() for name in ("status", "smaps_rollup"))
    page_table_kib, private_kib = map(int, re.findall(r"(?:VmPTE|Pss_Anon):\s+(\d+)", text))
    return page_table_kib, private_kib


def find_mapped_tables(pid: int, first_page: int, end_page: int) -> Iterator[int]:
    """Yields the number of each 2 MiB range that has a present page."""
    with open(f"/proc/{pid}/pagemap", "rb", buffering=0) as pagemap:
        for start_page in range(first_page, end_page, PAGES_PER_DIRECTORY):
            pagemap.seek(start_page * 8)
            high_bytes = pagemap.read(min(end_page - start_page, PAGES_PER_DIRECTORY) * 8)[7::8]
            index = len(high_bytes) if high_bytes.isascii() else 0
            while present_page := PRESENT_BIT_PATTERN.search(high_bytes, index):
                table_number = (start_page + present_page.start()) // ENTRIES_PER_PAGE_TABLE
                yield table_number
                index = (table_number + 1) * ENTRIES_PER_PAGE_TABLE - start_page


def read_page_table_kib(pid: int, path_prefix: str) -> int:
    """Returns the size of the two lowest levels of page tables for mappings with such a path."""
    pattern = rf"^(\w+)-(\w+) r.* {path_prefix}.*\n((?:[A-Z].*\n)+)"
    table_numbers: set[int] = set()
    huge_page_count = 0
    for *addresses, fields in re.findall(pattern, Path(f"/proc/{pid}/smaps").read_text(), re.M):
        page_numbers = (int(address, 16) // SMALL_PAGE_BYTES for address in addresses)
        table_numbers.update(find_mapped_tables(pid, *page_numbers))
        huge_kib = sum(map(int, re.findall(r"(?:PmdMapped|_Hugetlb):\s+(\d+)", fields)))
        huge_page_count += huge_kib // 2048
    directory_count = len({number // ENTRIES_PER_PAGE_TABLE for number in table_numbers})
    return (len(table_numbers) - huge_page_count + directory_count) * SMALL_PAGE_BYTES // 1024


def read_client_kib(pid: int) -> Metrics:
    os.kill(pid, signal.SIGSTOP)  # Otherwise it maps pages between the reads of two files.
    try:
        segment_kib = read_page_table_kib(pid, "/(?:SYSV|memfd:pagepool-)")
        generator_kib = read_page_table_kib(pid, "/dev/zero")
        private_kib = sum(read_process_kib(pid)) - segment_kib - generator_kib
    finally:
        os.kill(pid, signal.SIGCONT)
    return {
        SEGMENT_PAGE_TABLES: segment_kib,
        PRIVATE: private_kib,
        GENERATOR_PAGE_TABLES: generator_kib,
    }


def read_segment_bytes(creator_pids: set[int]) -> int:
    names, *rows = (line.split() for line in Path("/proc/sysvipc/shm").read_text().splitlines())
    pid_index, rss_index = names.index("cpid"), names.index("rss")
    return sum(int(row[rss_index]) for row in rows if int(row[pid_index]) in creator_pids)


def read_memory_file_bytes(pids: set[int]) -> int:
    sizes_by_inode = {}
    for path in (path for pid in pids for path in Path(f"/proc/{pid}/fd").iterdir()):
        with contextlib.suppress(FileNotFoundError):  # The descriptor was closed meanwhile.
            if str(path.readlink()).startswith("/memfd:pagepool-"):
                sizes_by_inode[path.stat().st_ino] = path.stat().st_blocks * 512
    return sum(sizes_by_inode.values())


def read_overhead(bench_pid: int, pool_bytes: int) -> Metrics:
    import psutil

    processes = psutil.Process(bench_pid).children(recursive=True)
    client_pids = {process.pid for process in processes if process.name() == "pp:bench_client"}
    server_pids = {process.pid for process in processes} - client_pids
    clients = [read_client_kib(pid) for pid in sorted(client_pids)[-SAMPLED_PROCESS_COUNT:]]
    shared_bytes = read_segment_bytes(server_pids) + read_memory_file_bytes(server_pids)
    return {
        SEGMENTS: (shared_bytes - pool_bytes) / MIB,
        SERVER_PROCESSES: sum(sum(read_process_kib(pid)) for pid in server_pids) / 1024,
    } | {metric: statistics.mean(client[metric] for client in clients) for metric in clients[0]}


def measure_overhead(
    environment: Environment, pool_bytes: int, data_bytes: int, process_count: int
) -> Metrics:
    metrics: Metrics = {}
    environment.run_bench(
        f"--transport=library --touch-pool --clients={process_count} --small-pool={pool_bytes} "
        f"--data-size={data_bytes} --wal-size=256MiB --spare-size=256MiB "
        f"--read-rate={20 * process_count} --write-rate={3 * process_count} "
        f"--duration={environment.scale.phase_seconds}",
        allows_slow_requests=True,  # Of the stopped clients.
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
        # Bounded; see journal/decisions/metadata-memory.md.
        if metric in (PRIVATE, SERVER_PROCESSES):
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
    extrapolate = partial(extrapolate_percent, step_counts)
    goals = [
        Goal(f"% of 200 GB from {metric}", partial(extrapolate, [metric]), "<=", MAX_PERCENT)
        for metric in PRODUCT_METRICS
    ]

    def compute_total_percent(runs: Round) -> float:
        return extrapolate(PRODUCT_METRICS, runs) + 100 * TARGET_SORT_BYTES / TARGET_POOL_BYTES

    name = "% of 200 GB with 1,500 processes, 2 TB and full sort buffers, extrapolated"
    return Scenario(variants, [*goals, Goal(name, compute_total_percent, "<=", MAX_PERCENT)])
