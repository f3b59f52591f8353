"""Measures the latency of the bare disk with fio."""

import json

from targets.environment import Environment, run_program
from targets.scenario import Metrics

PAGES_PER_BATCH = 8


def measure_disk_p999(environment: Environment, read_rate: float, write_rate: float) -> Metrics:
    """Returns the p99.9 in ms of a random read and of a durable batch; rates are pages/s."""
    scale = environment.scale
    with environment.create_directory() as directory:
        flags = f"""
            --output-format=json --size={4 * scale.peer_data_bytes} --overwrite=1 --direct=1
            --ioengine=libaio --iodepth=64 --rate_process=poisson
            --time_based --runtime={scale.phase_seconds}
            --name=read --rw=randread --bs=8k --rate_iops={max(1, round(read_rate))}
            --name=write --rw=write --sync=dsync --bs={8 * PAGES_PER_BATCH}k
            --rate_iops={max(1, round(write_rate / PAGES_PER_BATCH))}"""
        jobs = json.loads(run_program("fio", f"--directory={directory}", *flags.split()))["jobs"]
    return {
        job["jobname"]: job[job["jobname"]]["clat_ns"]["percentile"]["99.900000"] / 1e6
        for job in jobs
    }
