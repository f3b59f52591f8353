"""T19: `pagepool restart` under load."""

from targets.environment import Environment, run_program
from targets.resize_targets import compare_transports, make_phase_flags
from targets.scenario import Metrics, Scenario


def measure_restarts(environment: Environment, transport: str) -> Metrics:
    build_directory = environment.build_directory
    run_program("cmake", "--build", build_directory, "--target", "pagepool_other_layout")
    flags = f"""{make_phase_flags(environment, transport)} --control=0 --restarts=3
        --restart-executable={build_directory}/other-layout/pagepool"""
    restarts = environment.run_bench(flags, allows_slow_requests=True)["restarts"]
    return {
        "pause ms": max(restart["reply"]["pause_ms"] for restart in restarts),
        "slowest ms": max(
            restart["after"][kind]["max_ms"] for restart in restarts for kind in ("read", "write")
        ),
        "hit points lost": max(
            100 * (restart["before"]["hit_ratio"] - restart["after"]["hit_ratio"])
            for restart in restarts
        ),
    }


def define_upgrade(environment: Environment) -> Scenario:
    """The worst of 3 restarts between two builds with different layouts"""
    scenario = compare_transports(environment, measure_restarts)
    scenario.limit_metric("slowest ms", "<=", 2000, aggregate=max)
    scenario.limit_metric("hit points lost", "<=", 2, aggregate=max)
    return scenario
