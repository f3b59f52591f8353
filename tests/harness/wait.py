"""Polling with a timeout."""

import time


def wait_until(condition, description="condition", timeout_s=30.0, interval_s=0.01):
    """Returns the first truthy result of `condition()`, or raises TimeoutError."""
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout_s={timeout_s} expired while waiting for: {description}")
        time.sleep(interval_s)
    return result
