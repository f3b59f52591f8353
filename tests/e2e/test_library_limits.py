"""An attached process follows resizes under its own resource limits."""

import ctypes
import os
import resource

import psutil
import pytest

from harness.pages import MIB
from library.binding import Handle, make_page
from library.sqlite_client import start_child

MCL_FUTURE = 2


def limit_address_space():
    limit_bytes = psutil.Process().memory_info().vms + 100 * MIB
    resource.setrlimit(resource.RLIMIT_AS, (limit_bytes, limit_bytes))


def lock_future_mappings():
    resource.setrlimit(resource.RLIMIT_MEMLOCK, (8 * MIB, 8 * MIB))
    if os.getuid() == 0:  # The limit does not apply to root.
        os.setuid(65534)
    assert ctypes.CDLL(None).mlockall(MCL_FUTURE) == 0


@pytest.mark.parametrize("apply_limit", [limit_address_space, lock_future_mappings])
def test_process_with_a_memory_limit_follows_resizes(server, apply_limit):
    def access_pages_between_resizes():
        with Handle(server.socket_path) as handle:
            client = server.connect()  # Another user may not connect.
            apply_limit()
            for sequence, size in enumerate(["384MiB", "64MiB", "320MiB"]):
                client.execute_command("POOL.RESIZE", size)
                handle.write_pages([0], sequence)
                assert handle.read_page(0) == make_page(0, sequence)

    child = start_child(access_pages_between_resizes)
    child.join()
    assert child.exitcode == 0
