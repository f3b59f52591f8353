"""Selects the parts of a `pagepool bench` report that belong to one of its phases."""

from targets.disk import Sample, compute_rates
from targets.environment import MeasurementError, Report


def get_time_range(report: Report, phase: Report) -> tuple[float, float]:
    """Returns the start and the end of `phase` as Unix times."""
    start_time = report["start_unix_time_ms"] / 1000 + phase["start_seconds"]
    return start_time, start_time + phase["duration_ms"] / 1000


def get_host_rates(report: Report, phase: Report) -> Sample:
    return compute_rates(report["host_counters"], *get_time_range(report, phase))


def count_writes(report: Report, time_range: tuple[float, float]) -> int:
    """Returns the writes that completed between two Unix times, to the nearest 100 ms."""
    start_time, end_time = time_range
    return sum(
        sample["write"]["count"]
        for sample in report["series_100ms"]
        if "write" in sample and start_time <= sum(get_time_range(report, sample)) / 2 < end_time
    )


def select_seconds(report: Report, time_range: tuple[float, float], kind: str) -> list[Report]:
    """Returns the figures of `kind` for each whole second in which such a request completed."""
    start_time, end_time = (time - report["start_unix_time_ms"] / 1000 for time in time_range)
    seconds = [
        second[kind]
        for second in report["series_1s"]
        if start_time <= second["start_seconds"] <= end_time - 1 and kind in second
    ]
    if not seconds:
        raise MeasurementError(f"no {kind} completed from {start_time:.0f} to {end_time:.0f} s")
    return seconds
