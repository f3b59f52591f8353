"""Starts and pauses processes for the duration of a `with` block."""

import contextlib
import os
import signal
import subprocess

from harness.binaries import BUILD_DIRECTORY


@contextlib.contextmanager
def start_process(*command, exit_signal=signal.SIGKILL, **options):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(list(map(str, command)), text=True, **pipes | options) as process:
        try:
            yield process
        finally:
            process.send_signal(exit_signal)


def start_cli(*arguments, stderr=None):
    command = [BUILD_DIRECTORY / "pagepool", *arguments]
    return start_process(*command, exit_signal=signal.SIGTERM, stdin=None, stderr=stderr)


@contextlib.contextmanager
def pause_processes(pids):
    with contextlib.ExitStack() as stack:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
            stack.callback(os.kill, pid, signal.SIGCONT)
        yield
