"""The server options, processes and threads that the tests of attached processes share."""

import contextlib
import itertools
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

from harness.binaries import BUILD_DIRECTORY, run_cli
from harness.processes import pause_processes, start_process
from harness.wait import wait_until
from library.binding import Code, Handle

MAIN_PAGE_COUNT = 16384
# The volume fits in the initial pool, and is twice as large as the smallest one.
SERVER_OPTIONS = {
    "volume": "main=128MiB",
    "wal_size": "256MiB",
    "pool_size": "192MiB",
    "max_pool_size": "1GiB",
    "workers": 1,
}


def fill_volume(server):
    with Handle(server.socket_path) as handle:
        handle.write_pages(range(MAIN_PAGE_COUNT), sequence=1)


def pause_wal_writer(server):
    """Keeps submitted writes from taking effect. It needs a long --stall-timeout."""
    return pause_processes(server.get_pids("wal_writer"))


def wait_for_pending_request(server):
    """The wal_writer of `server` is paused."""
    with Handle(server.socket_path) as handle:
        handle.call_function("set_call_timeout", 10)
        wait_until(lambda: handle.try_call("wait_for_writes") == Code.TIMEOUT, "a request")


def resize_repeatedly(server, resize_count):
    for size in itertools.islice(itertools.cycle(["64MiB", "192MiB"]), resize_count):
        outcome = server.resize_pool(size)
        assert (outcome["outcome"], outcome["killed_pids"]) == ("committed", [])


@contextlib.contextmanager
def start_driver(server, scenario, directory=BUILD_DIRECTORY, **options):
    command = [directory / "library_driver", server.socket_path, scenario]
    with start_process(*command, **options) as process:
        assert process.stdout.readline() == "ready\n"
        yield process


def finish_process(process):
    """Closes the standard input of `process`, and returns the rest of its output."""
    output, _ = process.communicate(timeout=120)
    assert process.returncode == 0
    return output


@contextlib.contextmanager
def repeat_in_background(action, interval_seconds):
    stop_event = threading.Event()

    def repeat_action():
        while not stop_event.wait(interval_seconds):
            action()

    with ThreadPoolExecutor() as executor:
        future = executor.submit(repeat_action)
        try:
            yield
        finally:
            stop_event.set()
        future.result()


def restore_server(server, backup_directory):
    server.stop()
    shutil.rmtree(server.data_directory)
    run_cli("restore", backup_directory, "--data-dir", server.data_directory)
    server.start()
