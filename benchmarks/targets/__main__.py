"""Measures performance targets. The variants of a target run alternately, in several rounds."""

import argparse
import dataclasses
import json
import re
import shlex
import signal
import sys
from pathlib import Path

from targets import (
    disk_floor,
    isolation,
    memory_overhead,
    neighbors,
    operations,
    overload,
    read_backlog,
    resize_targets,
    restart_target,
    serving_targets,
    slow_disk,
    sqlite_target,
    sustained_load,
    traces,
    transactions,
    write_amplification,
)
from targets.environment import BUILD_DIRECTORY, SCALES, Environment
from targets.scenario import BASELINE_PREFIX, Build, run_scenario

TARGETS = {
    "T1": resize_targets.define_resize_impact,
    "T2": disk_floor.define_control_latency,
    "T3": resize_targets.define_faults,
    "T4": isolation.define_isolation,
    "T5": resize_targets.define_dirty_shrink,
    "T6": resize_targets.define_grow,
    "T7": resize_targets.define_churn,
    "T8": resize_targets.define_hit_ratio,
    "T9": sustained_load.define_resizes_with_exits,
    "T10": serving_targets.define_network_throughput,
    "T11": serving_targets.define_library_reads,
    "T12": serving_targets.define_durable_writes,
    "T13": traces.define_trace_replay,
    "T14": memory_overhead.define_memory_overhead,
    "T15": serving_targets.define_restart,
    "T18": overload.define_overload,
    "T19": restart_target.define_upgrade,
    "T20": transactions.define_transactions,
    "T21": sqlite_target.define_sqlite,
    "T24": read_backlog.define_read_backlog,
    "T25": slow_disk.define_slow_disk,
    "T26": disk_floor.define_commit_speed,
    "T27": sustained_load.define_double_rates,
    "T28": sustained_load.define_scattered_writes,
    "T29": write_amplification.define_write_amplification,
    "T33": neighbors.define_neighbors,
    "operations": operations.define_operations,
}


def normalize_target_name(name: str) -> str:
    return name.upper() if name.upper() in TARGETS else name.lower()


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="benchmarks/run",
        description=__doc__,
        epilog="\n".join(f"{name:4} {define.__doc__}" for name, define in TARGETS.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add(
        "targets",
        nargs="+",
        type=normalize_target_name,
        choices=[*TARGETS, "all"],
        metavar="TARGET|all",
    )
    add("--scale", choices=SCALES, default="workstation")
    add("--rounds", type=int, default=3)
    add(
        "--variants",
        type=lambda text: re.compile(text),
        default="",
        help="run only variants that match this regex",
    )
    add("--baseline", type=Path, help="the build directory of a version to alternate with")
    add("--traces", type=Path, help="directory of the block traces, for T13")
    add("--temp-dir", type=Path, default="/var/tmp", help="a directory on the disk to measure")
    add("--output-dir", type=Path, default=BUILD_DIRECTORY / "results", help="reports and plots")
    for name, command in [("bench", "bench"), ("server", "serve")]:
        help_text = f"overrides for pagepool {command}, as in --{name}-flags='--name=value ...'"
        add(f"--{name}-flags", type=shlex.split, default=[], help=help_text)
    return parser


def main() -> int:
    parser = create_parser()
    arguments = parser.parse_args()
    environment = Environment(
        SCALES[arguments.scale],
        arguments.temp_dir.resolve(),
        arguments.output_dir,
        arguments.traces,
        arguments.bench_flags,
        arguments.server_flags,
    )
    targets = list(TARGETS) if "all" in arguments.targets else arguments.targets
    if arguments.baseline and "operations" in targets:
        parser.error("--baseline excludes operations, which loads this build's library")
    scenarios = {target: TARGETS[target](environment) for target in targets}
    for target, scenario in scenarios.items():
        variants = scenario.variants
        if not variants:
            parser.error(f"{target} needs --traces DIR with OLTP, P3 or S1 as .lis or .lis.zst")
        scenario.variants = {
            name: variants[name] for name in filter(arguments.variants.search, variants)
        }
        if not scenario.variants:
            parser.error(f"--variants matches none of {target}'s: {', '.join(variants)}")

    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Stops servers and removes data.
    environment.output_directory.mkdir(parents=True, exist_ok=True)
    results = {}
    for target, scenario in scenarios.items():
        builds = [Build("", environment, scenario)]
        if arguments.baseline:
            baseline = dataclasses.replace(environment, build_directory=arguments.baseline)
            builds.append(Build(BASELINE_PREFIX, baseline, TARGETS[target](baseline)))
        results[target] = run_scenario(target, builds, arguments.rounds)
        result_path = environment.output_directory / f"{target}.json"
        result_path.write_text(json.dumps(dataclasses.asdict(results[target]), indent=1))
    for target, result in results.items():
        print(f"\n{target}: {TARGETS[target].__doc__}\n{result.format_rows()}")
    conditions = [arguments.scale, f"{serving_targets.CPU_COUNT} CPUs", *environment.page_backings]
    print(f"\nMedian (min..max) of {arguments.rounds} rounds; {', '.join(conditions)}")
    for target, result in results.items():
        print(f"{target}: {result.format_verdict()}")
    return 1 if any(result.failures for result in results.values()) else 0


if __name__ == "__main__":
    sys.exit(main())
