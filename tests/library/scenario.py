"""One server, and the processes and threads that the library tests run beside it."""

import contextlib
import itertools
import json
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import redis

from e2e.local_fleet import BUILD_DIRECTORY, make_command, pause_processes, wait_until

MAIN_PAGE_COUNT = 16384


class Server:
    def __init__(self, directory, *options):
        self.socket_path = directory / "data/pagepool.sock"
        self.log_path = directory / "server.log"
        self.command = make_command(
            ["serve", "--data-dir", directory / "data", "--init", "--volume", "main=128MiB"]
            + ["--wal-size", "256MiB", "--pool-size", "192MiB", "--max-pool-size", "1GiB"]
            + ["--workers", 1, "--listen", "127.0.0.1:0", *options]
        )

    def __enter__(self):
        self.start_process()
        return self

    def __exit__(self, *_):
        self.stop_process()

    def start_process(self):
        def is_ready():
            assert self.process.poll() is None, self.log_path.read_text()
            with contextlib.suppress(redis.ConnectionError):
                return self.run_command("PING")

        with self.log_path.open("a") as log:
            self.process = subprocess.Popen(self.command, stderr=log)
        wait_until(is_ready)

    def stop_process(self):
        self.process.terminate()
        self.process.wait()

    def kill_process(self):
        self.process.kill()
        self.process.wait()

    def crash_and_restart(self):
        self.kill_process()
        self.start_process()

    def run_command(self, *arguments):
        with redis.Redis(unix_socket_path=str(self.socket_path)) as client:
            return client.execute_command(*arguments)

    def query_json(self, *arguments):
        return json.loads(self.run_command(*arguments))

    def get_status(self):
        return self.query_json("POOL.STATUS")

    def resize_pool(self, size_mib):
        return self.query_json("POOL.RESIZE", f"{size_mib}MiB")

    def get_pids(self, role):
        processes = self.query_json("POOL.PROCESSES")
        return [process["pid"] for process in processes if process["role"] == role]

    def pause_wal_writer(self):
        """Keeps submitted writes from taking effect. It needs a long --stall-timeout."""
        return pause_processes(self.get_pids("wal_writer"))

    def resize_repeatedly(self, resize_count):
        for size_mib in itertools.islice(itertools.cycle([64, 192]), resize_count):
            outcome = self.resize_pool(size_mib)
            assert (outcome["outcome"], outcome["killed_pids"]) == ("committed", [])


@contextlib.contextmanager
def start_process(*command, **options):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([str(word) for word in command], text=True, **pipes | options) as process:
        try:
            yield process
        finally:
            process.kill()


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
