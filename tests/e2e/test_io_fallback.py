"""The server works when it gets neither an io_uring nor a Linux AIO context."""

import errno
import functools
import signal
import time

import pytest

from harness.binaries import run_cli
from harness.load import VerifiedLoad
from harness.pages import read_write_ids, write_pages
from harness.seccomp import refuse_system_calls
from harness.server import ServerExitedError, send_signal
from harness.wait import wait_until

PAGE_NUMBERS = range(10_000)  # More than the pool and the log hold.


def exhaust_aio_contexts():
    refuse_system_calls(io_uring_setup=errno.EPERM, io_setup=errno.EAGAIN)


def exhaust_aio_requests():
    refuse_system_calls(io_uring_setup=errno.EPERM, io_submit=errno.EAGAIN)


@pytest.mark.parametrize("install_filter", [exhaust_aio_contexts, exhaust_aio_requests])
def test_writes_misses_and_recovery_work_without_aio(create_server, install_filter):
    server = create_server(pool_size="64MiB", workers=2).start(preexec_fn=install_filter)
    write_pages(server.connect(), PAGE_NUMBERS, write_id=5)
    server.kill()
    server.start(preexec_fn=install_filter)
    assert set(read_write_ids(server.connect(), PAGE_NUMBERS)) == {5}
    assert server.get_status()["read_error_count"] == 0
    server.stop()
    assert ("fs.aio-max-nr" in server.read_log()) == (install_filter is exhaust_aio_contexts)
    run_cli("verify", "--data-dir", server.data_directory, preexec_fn=install_filter)


def test_killed_processes_with_io_threads_lose_nothing(create_server):
    server = create_server(pool_size="64MiB", workers=2).start(preexec_fn=exhaust_aio_contexts)
    with VerifiedLoad(server):
        for role in ["wal_writer", "checkpointer", "worker"] * 3:
            time.sleep(0.3)
            send_signal(wait_until(functools.partial(server.get_pids, role))[0], signal.SIGKILL)


def test_explicit_io_uring_backend_refuses_a_host_that_disables_it(create_server):
    with pytest.raises(ServerExitedError, match="cannot create an io_uring"):
        create_server(io_backend="io_uring").start(preexec_fn=exhaust_aio_contexts)
