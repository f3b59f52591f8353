"""Plans runs whose warm-up writes the log and the spare space twice over."""

import math
from dataclasses import dataclass

from targets.environment import Environment, Report
from targets.reports import count_writes, get_time_range

WARMUP_LAP_COUNT = 2
WARMUP_MARGIN = 1.1  # For a server that is briefly behind the rate.
DATABASE_SIZE_RATIO = 0.5


def compute_distinct_share(write_count: int, page_count: int, zipf_exponent: float) -> float:
    """Returns the expected number of distinct pages in `write_count` writes, over that count."""
    groups = []  # Of ranks within 1% of each other: their number, and the weight of each.
    rank = 1
    while rank <= page_count:
        size = min(1 + rank // 100, page_count + 1 - rank)
        groups.append((size, (rank + (size - 1) / 2) ** -zipf_exponent))
        rank += size
    writes_per_weight = write_count / sum(size * weight for size, weight in groups)
    distinct_count = sum(-size * math.expm1(-writes_per_weight * weight) for size, weight in groups)
    return distinct_count / write_count


def compute_lap_write_count(load: Report) -> float:
    """Returns how many client writes fill the log and the spare space at least once.

    A server may store less than it receives: it may compress pages, or keep only the last version
    that the log holds of each. The larger of the two savings counts, whatever the server does.
    """
    page_size_bytes = load["page_size_bytes"]
    stored_share = compute_distinct_share(
        load["log_bytes"] // page_size_bytes,
        load["data_bytes"] // page_size_bytes,
        0 if load["pattern"].startswith("uniform") else load["zipf_exponent"],
    )
    if load["page_contents"] == "database":
        stored_share = min(stored_share, DATABASE_SIZE_RATIO)
    return float(load["log_bytes"] + load["spare_bytes"]) / page_size_bytes / stored_share


@dataclass(frozen=True)
class SteadyRun:
    load_flags: str
    lap_write_count: float
    lap_seconds: float  # If the server keeps up with the write rate.

    def make_flags(self) -> str:
        """Returns the flags of pagepool bench, without the length of the measurement."""
        warmup_seconds = math.ceil(WARMUP_MARGIN * WARMUP_LAP_COUNT * self.lap_seconds)
        return f"{self.load_flags} --warmup={warmup_seconds} --control=0 --request-timeout=120"

    def compute_warmup_percent(self, report: Report) -> float:
        """Returns 100 or more if the measurement of `report` began in the steady state."""
        start_time, _ = get_time_range(report, report["measurement"])
        write_count = count_writes(report, (0, start_time))
        return 100 * write_count / (WARMUP_LAP_COUNT * self.lap_write_count)


def plan_steady_run(environment: Environment, flags: str) -> SteadyRun:
    load = environment.resolve_load(flags)
    if load["spare_bytes"] == 0:  # The server's default depends on the free disk space.
        load["spare_bytes"] = load["data_bytes"] // 2
        flags += f" --spare-size={load['spare_bytes']}"
    write_count = compute_lap_write_count(load)
    return SteadyRun(flags, write_count, write_count / load["write_rate"])
