"""Threads that repeat one step while a test runs."""

import functools
import os
import tempfile
import threading
import time

from harness.wait import wait_until


class BackgroundLoop:
    """Calls `step` every `interval_s` inside a `with` block, and re-raises its exception."""

    def __init__(self, step, interval_s):
        self.step_count = 0
        self._step = step
        self._interval_s = interval_s
        self._error = None
        self._stop_event = threading.Event()
        self._thread = threading.Thread(target=self._run_steps, daemon=True)

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, error_type, *_):
        self._stop_event.set()
        # After a failure the server may hang. The thread then ends when the server is killed.
        if error_type is None:
            self._thread.join()
            self._raise_error()

    def wait_for_steps(self, count, timeout_s=60.0):
        """Waits until `count` further steps have started and ended, each within `timeout_s`."""

        def has_ended(step_index):
            self._raise_error()
            return self.step_count > step_index

        first_index = self.step_count
        for index in range(first_index, first_index + count + 1):
            wait_until(functools.partial(has_ended, index), f"a step of {self._step}", timeout_s)

    def _raise_error(self):
        if self._error:
            raise self._error

    def _run_steps(self):
        due_time = time.monotonic()
        try:
            while not self._stop_event.wait(due_time - time.monotonic()):
                self._step()
                self.step_count += 1
                due_time = max(due_time + self._interval_s, time.monotonic())
        except Exception as error:
            self._error = error


class HostProbe(BackgroundLoop):
    """Measures the longest gap between its steps, each with an fdatasync if `syncs_file`.

    The result never excuses a slow request. It appears in the failure message, where it tells an
    overloaded host from a slow server.
    """

    def __init__(self, directory, syncs_file):
        super().__init__(self._measure_gap, interval_s=0.1)
        self.max_gap_s = 0.0
        self._file = tempfile.TemporaryFile(dir=directory) if syncs_file else None  # noqa: SIM115
        self._last_time = None

    def _measure_gap(self):
        if self._file:
            os.pwrite(self._file.fileno(), b"x", 0)
            os.fdatasync(self._file.fileno())
        now = time.monotonic()
        self.max_gap_s = max(self.max_gap_s, now - (self._last_time or now))
        self._last_time = now
