"""T4: what the clients notice when one server process is stopped, blocked or killed."""

import os
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

from targets.environment import Environment, Report
from targets.resize_targets import KINDS, make_phase_flags
from targets.scenario import Metrics, Scenario

ROLES = ("worker", "wal_writer", "checkpointer", "coordinator")
FAULTS_PER_SECOND = 0.25
BLOCK_SECONDS = 30


def list_children(pid: int) -> list[int]:
    paths = Path(f"/proc/{pid}/task").glob("*/children")
    return [int(word) for path in paths for word in path.read_text().split()]


def find_server_process(bench_pid: int, role: str) -> int:
    pids = (pid for supervisor in list_children(bench_pid) for pid in list_children(supervisor))
    return next(pid for pid in pids if Path(f"/proc/{pid}/comm").read_text() == f"pp:{role}\n")


@contextmanager
def block_process(pid: int) -> Iterator[None]:
    """The v1 freezer cgroup puts a process into an uninterruptible sleep that outlasts SIGKILL."""
    cgroup = Path(tempfile.mkdtemp(prefix="pagepool-", dir="/sys/fs/cgroup/freezer"))
    (cgroup / "cgroup.procs").write_text(str(pid))
    state_path = cgroup / "freezer.state"
    state_path.write_text("FROZEN")
    timer = threading.Timer(BLOCK_SECONDS, state_path.write_text, ["THAWED"])
    timer.start()
    try:
        yield
    finally:
        timer.cancel()
        state_path.write_text("THAWED")
        while (cgroup / "tasks").read_text():
            time.sleep(0.1)
        os.rmdir(cgroup)


def run_with_blocked_process(environment: Environment, role: str, flags: str) -> Report:
    with ExitStack() as stack:

        def block_role(bench_pid: int) -> None:
            stack.enter_context(block_process(find_server_process(bench_pid, role)))

        report = environment.run_bench(flags, observe_measurement=block_role)
    return report


def measure_fault(environment: Environment, fault: str, role: str, flags: str = "") -> Metrics:
    flags = f"{make_phase_flags(environment)} {flags}"
    if fault == "block":
        report = run_with_blocked_process(environment, role, flags)
    else:
        report = environment.run_bench(f"{flags} --{fault}={role}={FAULTS_PER_SECOND}")
    impacts = report["measurement_over_control"]
    metrics = {
        f"{name} ms": max(report[phase][kind]["max_ms"] for kind in impacts)
        for name, phase in [("slowest", "measurement"), ("control's slowest", "control")]
    }
    if role == "wal_writer" and len(impacts) == len(KINDS):  # Every client writes, and so needs it.
        return metrics
    # The clients of one worker send too few requests to reach the p99.9.
    return metrics | {kind: impact["ratio"] for kind, impact in impacts.items()}


def define_isolation(environment: Environment) -> Scenario:
    """One process is stopped, blocked or killed: the slowest request; p99.9 over the control's"""
    scenario = Scenario()
    for fault in ("stop", "block", "kill"):
        measure = partial(measure_fault, environment, fault)
        scenario.variants |= {f"{fault}-{role}": partial(measure, role) for role in ROLES}
        scenario.variants[f"{fault}-wal_writer-readers"] = partial(
            measure, "wal_writer", "--write-rate=0"
        )
    for kind in KINDS:
        scenario.limit_metric(kind, "<=", 1.25)
    scenario.limit_metric("slowest ms", "<=", 100)
    return scenario
