"""Signals server processes while a VerifiedLoad runs."""

import contextlib
import json
import random
import signal

import psutil

from harness.cgroups import create_cgroup
from harness.server import is_process_alive, send_signal
from harness.wait import wait_until

POOL_ROLES = ("worker", "wal_writer", "checkpointer", "coordinator")
SPARE_COUNT = 2
SPARE_THREAD_COUNT = 14  # The main thread, the parent of the lock releaser, and 12 reserved ones.


class ProcessKiller:
    def __init__(self, load, roles=POOL_ROLES):
        self.killed_pids = set()
        self._connection = load.connect()
        self._roles = roles
        self._random = random.Random(1)

    def kill_random_process(self):
        if isinstance(reply := self._connection.execute_command("POOL.PROCESSES"), Exception):
            return
        if pids := [entry["pid"] for entry in json.loads(reply) if entry["role"] in self._roles]:
            pid = self._random.choice(pids)
            send_signal(pid, signal.SIGKILL)
            self.killed_pids.add(pid)


def signal_role(server, role, signal_number):
    """Signals every process of `role` and returns their pids."""
    pids = wait_until(lambda: server.get_pids(role), f"a process with role {role}")
    for pid in pids:
        send_signal(pid, signal_number)
    return pids


@contextlib.contextmanager
def stop_by_freezer(pid):
    with create_cgroup("freezer") as cgroup:
        (cgroup.directory / "cgroup.procs").write_text(str(pid))
        path, frozen, thawed = cgroup.directory / "freezer.state", "FROZEN", "THAWED"
        if not path.exists():
            path, frozen, thawed = cgroup.directory / "cgroup.freeze", "1", "0"
        path.write_text(frozen)
        try:
            yield
        finally:
            path.write_text(thawed)


def wait_for_spares(server):
    """Returns their pids. A server answers before its spares have their names and threads."""

    def find_spare_pids():
        pids = [
            child.pid
            for child in psutil.Process(server.process.pid).children()
            if child.name() == "pp:spare" and child.num_threads() >= SPARE_THREAD_COUNT
        ]
        return pids if len(pids) == SPARE_COUNT else None

    return wait_until(find_spare_pids, "the spare processes")


def wait_for_stop(pid):
    """A SIGCONT before this returns can precede the SIGSTOP of a failpoint that has fired."""
    wait_until(lambda: psutil.Process(pid).status() == psutil.STATUS_STOPPED, f"the stop of {pid}")


def wait_for_exit(*pids):
    wait_until(lambda: not any(map(is_process_alive, pids)), f"the exit of pids {pids}")


def crash_and_restart(load):
    with load.expect_outage():
        load.server.restart(kill=True)


def restart_after_crash(server, rule):
    rule.wait_until_fired()
    assert server.process.wait(30) == -signal.SIGKILL
    server.start()
