"""Plots the output of `pagepool fleet soak --json` or `pagepool fleet verdict --json`."""

import argparse
import json
from typing import Any

from matplotlib.figure import Figure

# The label of each panel, the divisor of its values, and the label of each of its fields.
PANELS = [
    ("all pools (GiB)", 1 << 30, {"pool_bytes": "committed size"}),
    ("requests per second", 1, {"reads_per_second": "reads", "writes_per_second": "writes"}),
    ("worst host's p99.9 (ms)", 1, {"read_p999_ms": "reads", "write_p999_ms": "writes"}),
    ("slowest request (ms)", 1, {"read_max_ms": "reads", "write_max_ms": "writes"}),
]


def create_figure(verdict: dict[str, Any]) -> Figure:
    series = verdict["series"]
    seconds = [(row["unix_time_ms"] - series[0]["unix_time_ms"]) / 1000 for row in series]
    figure = Figure(figsize=(10, 9), layout="constrained")
    all_axes = figure.subplots(len(PANELS), sharex=True)
    for axes, (panel_label, divisor, labels) in zip(all_axes, PANELS, strict=True):
        for field, label in labels.items():
            axes.plot(seconds, [row[field] / divisor for row in series], label=label)
        axes.set(ylabel=panel_label, ylim=(0, None))
        axes.legend(loc="upper right")
    all_axes[-1].set_xlabel("seconds")
    promises = ", ".join(f"{row['promise']} {row['verdict']}" for row in verdict["promises"])
    figure.suptitle(f"{verdict['host_count']} hosts, {verdict['resize_count']} resizes: {promises}")
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("verdict", type=argparse.FileType("rb"), help="JSON file, or - for stdin")
    parser.add_argument("output", help="image to write; its suffix selects PNG, SVG or PDF")
    options = parser.parse_args()
    try:
        figure = create_figure(json.load(options.verdict))
    except (KeyError, ValueError) as error:
        parser.error(f"{options.verdict.name} is not the JSON of a fleet verdict: {error}")
    figure.savefig(options.output)


if __name__ == "__main__":
    main()
