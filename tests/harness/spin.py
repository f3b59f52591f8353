"""Runs Spin on a model in spec/."""

import subprocess

from harness.binaries import REPOSITORY_DIRECTORY


def check_model(
    directory, *definitions, checks_liveness=False, model_name="resize", optimization_level=1
):
    """Returns the verifier's report. A short search is faster with optimization_level=0."""

    def run_command(*command):
        return subprocess.run(
            command, cwd=directory, check=True, stdout=subprocess.PIPE, text=True
        ).stdout

    flags = [f"-D{definition}" for definition in definitions]
    run_command("spin", *flags, "-a", REPOSITORY_DIRECTORY / f"spec/{model_name}.pml")
    compiler_flags = ["-DNFAIR=4"] if checks_liveness else ["-DSAFETY", "-DNOCLAIM"]
    compiler_flags += [f"-O{optimization_level}", "-w", "-DNOREDUCE", "-DMEMLIM=8192"]
    run_command("cc", *compiler_flags, "-o", "pan", "pan.c")
    report = run_command("./pan", "-n", "-m1000000", *(["-a", "-f"] if checks_liveness else []))
    print(report)
    return report


def assert_verified(report):
    assert "errors: 0" in report
    assert "Search not completed" not in report
    assert "max search depth too small" not in report
