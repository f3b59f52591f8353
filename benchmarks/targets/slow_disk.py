"""T25: checkpoints on a disk with rate limits. They need root and the v1 blkio cgroup."""

import time
from functools import partial

from targets.disk import enter_disk_cgroup
from targets.environment import MIB, Environment
from targets.scenario import Goal, Metrics, Round, Scenario
from targets.servers import read_status

# Operations and MiB per second in each direction; 0 is no limit.
DISKS = {"plain": (0, 0), "iops": (6000, 500), "cloud": (3000, 125), "bandwidth": (0, 250)}
SPARE_DIVISORS = (64, 8, 2)
LOG_BLOCK_BYTES = 4096


def measure_slow_period(environment: Environment, log_eighth_count: int) -> Metrics:
    """Limits the disk's bandwidth for a while to 1.25 times what the misses and the log need."""
    scale = environment.scale
    sample_seconds = scale.phase_seconds / 8
    limits = {}
    with environment.create_directory() as directory, enter_disk_cgroup(directory) as set_limits:

        def limit_disk(_: int) -> None:
            first = read_status(directory / "bench")
            time.sleep(sample_seconds)
            last = read_status(directory / "bench")
            for name, field, unit_bytes in (
                ("read_bps", "miss_count", last["page_size_bytes"]),
                ("write_bps", "durable_lsn", LOG_BLOCK_BYTES),
            ):
                size_bytes = (last[field] - first[field]) * unit_bytes
                limits[name] = int(1.25 * size_bytes / sample_seconds)
            set_limits(**limits)
            time.sleep(scale.phase_seconds / 2)
            set_limits()

        report = environment.run_bench(
            f"""--transport=library --instance-dir={directory}/bench --ramp-up --no-read-back
                --warmup={1.5 * scale.phase_seconds} --duration={scale.phase_seconds}
                --wal-size={log_eighth_count * scale.peer_data_bytes} --request-timeout=120
                --spare-size={(8 - log_eighth_count) * scale.peer_data_bytes}""",
            allows_slow_requests=True,
            observe_measurement=limit_disk,
        )
    metrics = {f"{name[:-4]} MiB/s": limit / MIB for name, limit in limits.items()}
    phase = report["measurement"]
    return metrics | {"slowest ms": max(phase["read"]["max_ms"], phase["write"]["max_ms"])}


def measure_limited_writes(
    environment: Environment,
    disk: str,
    *,
    data_bytes: int,
    log_bytes: int,
    spare_bytes: int,
    pattern: str = "uniform",
    mode: str = "auto",
) -> Metrics:
    """Runs closed-loop writers with the limits of DISKS[disk], after a preload without limits."""
    iops, mib_per_second = DISKS[disk]
    bps = mib_per_second * MIB
    # The spare file fills, and the sweep completes most of a cycle.
    warmup_seconds = 3 + 5 * spare_bytes // (bps or 1500 * MIB)
    with environment.create_directory() as directory, enter_disk_cgroup(directory) as set_limits:
        flags = f"""--transport=library --instance-dir={directory}/bench --closed-loop --read-rate=0
            --clients={min(300, environment.scale.process_count)} --data-size={data_bytes}
            --small-pool={max(data_bytes // 4, 64 * MIB)} --large-pool={data_bytes}
            --wal-size={max(log_bytes, 64 * MIB)} --no-read-back --request-timeout=120"""
        environment.run_bench(
            f"{flags} --warmup=0 --duration=100ms", "--checkpoint-mode=in-place", "-preload"
        )
        set_limits(read_iops=iops, write_iops=iops, read_bps=bps, write_bps=bps)
        report = environment.run_bench(
            f"""{flags} --pattern={pattern} --spare-size={max(spare_bytes, 32 * MIB)}
                --warmup={warmup_seconds} --duration={environment.scale.phase_seconds / 4}""",
            f"--checkpoint-mode={mode}",
            allows_slow_requests=True,
        )
    status, writes = report["server_status"], report["measurement"]["write"]
    metrics = {"k/s": writes["per_second"] / 1000}
    if mode == "auto":
        client_bytes = status["written_page_count"] * status["page_size_bytes"]
        metrics["amplification"] = status["checkpoint_written_bytes"] / client_bytes
        metrics["slowest write ms"] = writes["max_ms"]
    return metrics


def compare_with_fixed_modes(disk: str, divisor: int, runs: Round) -> float:
    fixed_variants = (f"{disk}-in-place", f"{disk}-{divisor}-sequential")
    return runs[f"{disk}-{divisor}-auto"]["k/s"] / max(runs[name]["k/s"] for name in fixed_variants)


def define_slow_disk(environment: Environment) -> Scenario:
    """A period of low bandwidth; writes/s of auto over the fixed modes, by disk and data/spare"""
    scenario = Scenario(
        {
            "slow-period": partial(measure_slow_period, environment, 2),
            "slow-period-long-log": partial(measure_slow_period, environment, 6),
        }
    )
    data_bytes = 2 * environment.scale.peer_data_bytes
    for disk in DISKS:
        measure = partial(
            measure_limited_writes,
            environment,
            disk,
            data_bytes=data_bytes,
            log_bytes=data_bytes // 16,
        )
        scenario.add_reference(f"{disk}-in-place", partial(measure, spare_bytes=0, mode="in-place"))
        for divisor in SPARE_DIVISORS:
            name = f"{disk}-{divisor}"
            measure_auto = partial(measure, spare_bytes=data_bytes // divisor)
            scenario.add_reference(f"{name}-sequential", partial(measure_auto, mode="sequential"))
            scenario.variants[f"{name}-auto"] = measure_auto
            compute_ratio = partial(compare_with_fixed_modes, disk, divisor)
            scenario.goals.append(Goal(f"{name} auto/best", compute_ratio, ">=", 0.9))
    scenario.limit_metric("slowest ms", "<=", 250, aggregate=max)
    scenario.limit_metric("slowest write ms", "<=", 1000, aggregate=max)
    return scenario
