"""Plots latency and memory through a shrink and a grow of a pagepool bench report."""

import argparse
import json
import math
from pathlib import Path

from matplotlib.figure import Figure

from targets.environment import GIB, Report

MARGIN_SECONDS = 4.5


def plot_resizes(report: Report, path: Path) -> None:
    resizes = report["resizes"]
    if len(resizes) > 2 and resizes[0]["direction"] == "grow":
        resizes = resizes[1:]  # Start with a shrink.
    resizes = resizes[:2]
    origin = resizes[0]["start_seconds"] - MARGIN_SECONDS
    end = resizes[-1]["start_seconds"] + resizes[-1]["duration_ms"] / 1000 + MARGIN_SECONDS
    rows = [row for row in report["series_1s"] if origin <= row["start_seconds"] <= end]
    times = [row["start_seconds"] + row["duration_ms"] / 1000 - origin for row in rows]

    figure = Figure(figsize=(9, 5), layout="constrained")
    latency_axes, memory_axes = figure.subplots(2, sharex=True, height_ratios=[2, 1])
    for kind, color in [("read", "tab:blue"), ("write", "tab:orange")]:
        for field, label, style in [("p999_ms", "p99.9", "-"), ("p50_ms", "median", ":")]:
            values = [row.get(kind, {}).get(field, math.nan) for row in rows]
            latency_axes.semilogy(times, values, style, color=color, label=f"{kind} {label}")
    for field, label, color in [
        ("usable_bytes", "usable size of the pool", "black"),
        ("host_shared_memory_bytes", "shared memory of the host", "tab:green"),
    ]:
        sizes = [(row.get(field) or math.nan) / GIB for row in rows]
        memory_axes.plot(times, sizes, color=color, label=label)
    for resize in resizes:
        start = resize["start_seconds"] - origin
        for axes in (latency_axes, memory_axes):
            axes.axvspan(start, start + resize["duration_ms"] / 1000, color="0.88", zorder=0)
        label = f"{resize['direction']}, {resize['duration_ms']:,.0f} ms"
        latency_axes.text(start, 1.02, label, transform=latency_axes.get_xaxis_transform())
    figure.suptitle(
        "{read_rate:,} reads/s and {write_rate:,} durable writes/s from {client_count:,} "
        "clients ({transport})".format(**report["configuration"])
    )
    latency_axes.set_ylabel("latency in each second (ms)")
    latency_axes.margins(y=0.2)
    latency_axes.legend(ncols=4, fontsize="small", loc="upper center")
    memory_axes.set(xlabel="time (s)", ylabel="memory (GiB)", ylim=(0, None))
    memory_axes.legend(fontsize="small")
    figure.savefig(path, dpi=120)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path)
    parser.add_argument("image", type=Path)
    arguments = parser.parse_args()
    plot_resizes(json.loads(arguments.report.read_text()), arguments.image)
