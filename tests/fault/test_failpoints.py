"""A process or the whole instance dies at each failpoint.

A failpoint that no list below names is tested on a busy instance, so a new one needs no entry
unless such an instance never reaches it.
"""

import fnmatch
import os
import signal
import subprocess

import pytest

from fault.attached_process import AttachedProcess
from fault.process_faults import POOL_ROLES, ProcessKiller, restart_after_crash, wait_for_exit
from fault.volume_cycle import run_volume_cycle
from harness.background import BackgroundLoop
from harness.binaries import BUILD_DIRECTORY, FAILPOINT_BUILD_DIRECTORY
from harness.failpoints import Action, discover_failpoint_names
from harness.load import VerifiedLoad
from harness.pages import MIB, make_page, read_write_ids
from harness.resizer import Resizer
from harness.spills import SPILLING_OPTIONS, ScatteredWriter

ALL_NAMES = discover_failpoint_names()


def select_names(*patterns):
    return [name for pattern in patterns for name in fnmatch.filter(ALL_NAMES, pattern)]


CREATION_NAMES = select_names("creation.*")
RECOVERY_NAMES = select_names(
    "recovery.*", "log_replacement.*", "*.before_size_commit", "*.during_history_load"
)
# test_volume_faults.py and tests/e2e/test_volume_files.py test these.
VOLUME_STORE_NAMES = select_names("volume_store.*")
ROLLBACK_NAMES = select_names("coordinator.*rollback*", "coordinator.after_restore")
EVERY_ROLE_NAMES = select_names("process.*", "participant.*")
ADOPTION_NAMES = select_names("adoption.*")
ATTACH_NAMES = select_names("supervisor.*attach*")
PIN_NAMES = select_names("coordinator.after_kill_request")
SALVAGE_NAMES = select_names("salvage.*")  # tests/e2e/test_lost_disk.py tests these.
EXPORT_NAMES = select_names("export.*")  # tests/e2e/test_adoption_safety.py tests these.
RESTART_NAMES = select_names("restart.*")  # test_restart_faults.py tests these.
TAKEOVER_NAMES = select_names("takeover.*")  # test_takeover_faults.py tests these.
# test_store_commits.py and test_store_start.py test these.
STORE_NAMES = select_names("store.*", "write_back.*", "loader.*", "store_start.*")
MEMBER_NAMES = select_names("member.*")  # test_member_log.py tests these.
SPARE_NAMES = select_names("spare.*")
BUSY_INSTANCE_NAMES = sorted(
    set(ALL_NAMES).difference(
        CREATION_NAMES + RECOVERY_NAMES + ROLLBACK_NAMES + EVERY_ROLE_NAMES,
        ADOPTION_NAMES + ATTACH_NAMES + PIN_NAMES + VOLUME_STORE_NAMES + SPARE_NAMES,
        RESTART_NAMES + SALVAGE_NAMES + TAKEOVER_NAMES + EXPORT_NAMES + STORE_NAMES,
        MEMBER_NAMES,
    )
)


class FailpointDriver:
    """Fires one failpoint. While it has not fired, the driver makes the server do the things that
    a load and resizes alone do not cause."""

    def __init__(self, load, name, role=None, requests_checkpoints=True):
        self._load = load
        self._name = name
        self._role = role
        connection = load.connect()
        self._stimuli = [
            lambda: load.connect().execute_command("QUIT"),
            lambda: requests_checkpoints and connection.execute_command("POOL.CHECKPOINT"),
            lambda: run_volume_cycle(connection),
            ProcessKiller(load, [role or "worker"]).kill_random_process,
        ]

    def fire_all_actions(self):
        if not self._name.startswith("supervisor."):
            self._end_process(Action.KILL, count=2)  # The second hit is often in the takeover.
            self._end_process(Action.STOP)
        self._crash_instance()
        self._crash_instance()

    def _end_process(self, action, count=1):
        rule = self._load.server.failpoints.arm(self._name, action, count, role=self._role)
        with self._stimulate_server(rule):
            wait_for_exit(rule.wait_until_fired())
        self._load.wait_for_progress()

    def _crash_instance(self):
        server = self._load.server
        with self._load.expect_outage():
            rule = server.failpoints.arm(self._name, Action.KILL_INSTANCE, role=self._role)
            with self._stimulate_server(rule):
                restart_after_crash(server, rule)
        self._load.wait_for_progress()

    def _stimulate_server(self, rule):
        def run_stimuli():
            for stimulus in self._stimuli:
                if rule.fire_count < rule.max_fire_count:
                    stimulus()

        return BackgroundLoop(run_stimuli, interval_s=0.2)


def test_only_the_failpoint_build_contains_failpoints():
    def find_names(path):
        content = path.read_bytes()
        return [name for name in ["PAGEPOOL_FAILPOINT", *ALL_NAMES] if name.encode() in content]

    assert find_names(BUILD_DIRECTORY / "pagepool") == []
    assert find_names(BUILD_DIRECTORY / "libpagepool.so") == []
    assert find_names(FAILPOINT_BUILD_DIRECTORY / "pagepool")[1:] == ALL_NAMES != []


@pytest.mark.parametrize(
    ("name", "role"),
    [pytest.param(name, None, id=name) for name in BUSY_INSTANCE_NAMES]
    + [(name, role) for name in EVERY_ROLE_NAMES for role in POOL_ROLES],
)
def test_death_on_a_busy_instance(start_server, sampled_modes, name, role):
    if name.startswith("checkpointer."):  # The next test has them in the other mode.
        sampled_modes["checkpoint_mode"] = "in-place"
    server = start_server(failpoints=True, **sampled_modes)
    with VerifiedLoad(server) as load, Resizer(load) as resizer:
        FailpointDriver(load, name, role).fire_all_actions()
        resizer.wait_for_steps(2)


@pytest.mark.parametrize("name", SPARE_NAMES + select_names("checkpointer.*"))
def test_death_while_the_spare_file_is_reused(start_server, sampled_modes, name):
    server = start_server(failpoints=True, **sampled_modes | SPILLING_OPTIONS)
    with VerifiedLoad(server) as load, Resizer(load), ScatteredWriter(load) as writer:
        writer.wait_for_spare_reuse(1)
        # A requested checkpoint would leave no run for the restart.
        FailpointDriver(load, name, requests_checkpoints=False).fire_all_actions()
        writer.wait_for_spare_reuse()


@pytest.mark.parametrize(
    ("name", "target_mib"),
    [(name, 64) for name in ROLLBACK_NAMES + select_names("coordinator.*_record")]
    + [(name, 192) for name in select_names("coordinator.*rollback*", "coordinator.after_punch")],
)
def test_death_during_a_rollback(start_server, sampled_modes, name, target_mib):
    server = start_server(failpoints=True, **sampled_modes)
    # Every resize exceeds its timeout, at the latest when the processes have switched.
    server.failpoints.arm("coordinator.switch_barrier", Action.SLEEP, 10**6, sleep_duration_ms=400)
    initial_generation = server.get_status()["generation"]
    with VerifiedLoad(server) as load:
        with Resizer(load, [target_mib * MIB], requires_commit=False, arguments=("TIMEOUT", 400)):
            FailpointDriver(load, name).fire_all_actions()
        status = server.get_status()
        assert (status["generation"], status["pool_bytes"]) == (initial_generation, 128 * MIB)
        assert server.resize_pool(target_mib * MIB)["generation"] == initial_generation + 1


@pytest.mark.parametrize("name", RECOVERY_NAMES + select_names("supervisor.after_fork"))
def test_crash_during_recovery(start_server, sampled_modes, name):
    server = start_server(failpoints=True, **sampled_modes)
    with VerifiedLoad(server) as load:
        generation = server.resize_pool("64MiB")["generation"]
        with load.expect_outage():
            server.kill()
            server.options |= {"wal_size": "96MiB", "pool_size": "192MiB"}
            rule = server.failpoints.arm(name, Action.KILL_INSTANCE)
            server.launch()
            restart_after_crash(server, rule)
        status = server.get_status()
        assert (status["generation"], status["pool_bytes"]) == (generation + 1, 192 * MIB)


@pytest.mark.parametrize(
    ("name", "role"),
    [("participant.after_join", role) for role in POOL_ROLES]
    + [("coordinator.during_history_load", "coordinator")],
)
def test_process_death_during_recovery(start_server, sampled_modes, name, role):
    server = start_server(failpoints=True, **sampled_modes)
    with VerifiedLoad(server) as load, Resizer(load) as resizer:
        with load.expect_outage():
            server.kill()
            rule = server.failpoints.arm(name, Action.KILL, role=role)
            server.start()
        rule.wait_until_fired()
        resizer.wait_for_steps(2)


@pytest.mark.parametrize("name", CREATION_NAMES)
def test_crash_during_the_first_start(create_server, sampled_modes, name):
    server = create_server(failpoints=True, **sampled_modes)
    rule = server.failpoints.arm(name, Action.KILL_INSTANCE)
    server.launch()
    restart_after_crash(server, rule)
    with VerifiedLoad(server) as load, Resizer(load) as resizer:
        resizer.wait_for_steps(2)


@pytest.mark.parametrize("name", ATTACH_NAMES)
def test_crash_during_an_attach(start_server, sampled_modes, name):
    server = start_server(failpoints=True, **sampled_modes)
    rule = server.failpoints.arm(name, Action.KILL_INSTANCE)
    with VerifiedLoad(server) as load, Resizer(load):
        with load.expect_outage(), AttachedProcess(load):
            restart_after_crash(server, rule)
        with AttachedProcess(load) as process:
            while process.operation_count == 0:
                process.fork_and_kill_child()


@pytest.mark.parametrize("name", PIN_NAMES)
def test_coordinator_death_while_a_pin_blocks_the_shrink(start_server, sampled_modes, name):
    server = start_server(failpoints=True, pin_timeout_action="kill", **sampled_modes)
    rule = server.failpoints.arm(name, Action.KILL)
    # The pages reach into half of the removed range, so the pins exceed their limit.
    with VerifiedLoad(server, page_count=12288) as load, AttachedProcess(load) as process:
        process.call_agent("pin_pages", list(range(0, load.page_count, 64)))
        if sampled_modes["drain_mode"] == "checkpoint":
            server.execute_command("POOL.CHECKPOINT")  # Or the timeout would include these 96 MiB.
        assert server.resize_pool("64MiB", "TIMEOUT", 2000)["outcome"] == "committed"
        assert rule.fire_count == 1
        assert process.wait(30) == -signal.SIGKILL


@pytest.mark.parametrize("name", ADOPTION_NAMES)
def test_crash_during_an_adoption(start_server, tmp_path, name):
    server = start_server(failpoints=True)
    server.stop()
    input_path = tmp_path / "pages"
    input_path.write_bytes(b"".join(make_page(page_number, 7) for page_number in range(4)))
    rule = server.failpoints.arm(name, Action.KILL)
    arguments = "volume", "adopt", "adopted", input_path, "--data-dir", server.data_directory
    subprocess.run([server.binary, *arguments], env=os.environ | server.failpoints.environment)
    assert rule.fire_count == 1
    assert read_write_ids(server.start().connect(), range(4), "adopted") == [7] * 4
