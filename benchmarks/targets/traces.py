"""T13: hit ratios on block traces."""

import shlex
from functools import partial
from pathlib import Path

from targets.environment import Environment, run_program
from targets.scenario import Goal, Metrics, Scenario, get_metric

PAGE_SIZE_BYTES = 8192
# The goals: hit ratios in percent of a simulated S3-FIFO cache that starts empty, by frame count.
# The traces are from Megiddo and Modha, "ARC: A Self-Tuning, Low Overhead Replacement Cache", 2003.
S3_FIFO_HIT_PERCENTS = {
    "OLTP": {8192: 60.7, 32768: 72.0},
    "P3": {32768: 16.8, 131072: 48.9},
    "S1": {262144: 18.2, 524288: 33.6},
}


def replay_trace(environment: Environment, path: Path, frame_count: int) -> Metrics:
    with environment.create_directory() as directory:
        text_path = directory / "trace"
        text_path.write_text(run_program("zstd", "-dcf", path))
        report = environment.run_bench(
            f"--trace={shlex.quote(str(text_path))} --small-pool={frame_count * PAGE_SIZE_BYTES} "
            f"--wal-size={2 * environment.scale.peer_data_bytes} --workers=4 --no-read-back"
        )
    return {"hit%": 100 * report["measurement"]["hit_ratio"]}


def define_trace_replay(environment: Environment) -> Scenario:
    """Hit ratio against S3-FIFO's, by trace and frame count"""
    scenario = Scenario()
    directory = environment.trace_directory
    for path in sorted(directory.glob("*.lis*")) if directory else []:
        trace_name = path.name.split(".")[0]
        for frame_count, hit_percent in S3_FIFO_HIT_PERCENTS.get(trace_name, {}).items():
            name = f"{trace_name}-{frame_count}"
            scenario.variants[name] = partial(replay_trace, environment, path, frame_count)
            get_value = partial(get_metric, name, "hit%")
            scenario.goals.append(Goal(f"{name} hit%", get_value, ">=", hit_percent))
    return scenario
