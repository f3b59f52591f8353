"""Waits for records in a server's log."""

import re

from harness.wait import wait_until


def wait_for_log(server, pattern):
    return wait_until(lambda: re.search(pattern, server.read_log()), pattern, interval_s=0.001)


def get_logged_port(server, label):
    """Returns the port that the kernel chose for the "metrics" or "TLS" listener."""
    return int(wait_for_log(server, rf"{label} on \S+:(\d+)")[1])
