"""The supervisor is killed or restarted in each resize phase, and killed in each takeover step.

An attached process holds pins, has an unflushed write and is paused in the middle of another.
"""

import ctypes
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis

from fault.disk_faults import flip_bit
from fault.paused_writer import pause_attached_writer, start_attached_writer
from fault.process_faults import restart_after_crash
from fault.target_volume import TargetVolume
from harness import pages
from harness.failpoints import Action, discover_failpoint_names
from harness.load import VerifiedLoad
from harness.log_file import wait_for_idle_marker
from harness.pages import MIB, PAGE_SIZE_BYTES, ZERO_PAGE
from harness.processes import get_pool_memory_bytes, list_chunks, list_segments
from harness.restarts import restart_in_place
from harness.wait import wait_until
from library.binding import Code, Handle, make_page

COMMON_PHASES = ["start_barrier", "switch_barrier", "before_manifest", "after_manifest"]
SHRINK_PHASES = ["during_drain", "after_drain", "after_publish", "after_punch"]
GROW_PHASES = ["during_populate", "after_raise_usable_size"]
FILLER_PAGE_NUMBERS = range(16384)  # As many as the initial pool has frames.


@pytest.fixture
def stall_timeout():
    return "1h"  # A stopped coordinator must stay in its phase.


@pytest.fixture
def server(start_server, stall_timeout):
    # That coordinator must not hold requests at a barrier.
    server = start_server(failpoints=True, stall_timeout=stall_timeout, barrier_mode="concurrent")
    lsn = server.get_status()["durable_lsn"]
    server.execute_command("VOLUME.CREATE", "filler", "128MiB")
    wait_for_idle_marker(server, lsn + 1)
    return server


def open_filler(server):
    handle = Handle(server.socket_path)
    handle.volume_id = handle.open_volume("filler")
    return handle


def check_filler(handle):
    for index in range(0, len(FILLER_PAGE_NUMBERS), 1024):
        # The newest pages first, so that a damaged frame is read before it is evicted.
        assert handle.read_pages(FILLER_PAGE_NUMBERS[::-1][index : index + 1024]).has_sequence(1)


def check_memory(server, old_pids):
    """The chunks of all starts hold exactly the pool, and no earlier control segment is left."""
    status = server.get_status()
    pids = {*old_pids, server.process.pid}
    wait_until(lambda: sum(map(get_pool_memory_bytes, pids)) == status["pool_bytes"], "the release")
    wait_until(lambda: sum(len(list_segments(pid)) - len(list_chunks(pid)) for pid in pids) == 1)
    generations = {process["generation"] for process in server.get_processes()}
    assert generations - {None, 0} == {status["generation"]}


in_every_resize_phase = pytest.mark.parametrize(
    ("phase", "size_mib"),
    [(phase, 64) for phase in COMMON_PHASES + SHRINK_PHASES]
    + [(phase, 192) for phase in COMMON_PHASES + GROW_PHASES]
    + [("rollback", 64), ("rollback", 192)],
)


def start_resize(server, phase, size_mib, action, **options):
    """Returns the failpoint's rule once the coordinator has reached `phase`."""
    arguments = ["NOWAIT"]
    if phase == "rollback":
        server.failpoints.arm("coordinator.switch_barrier", Action.SLEEP, sleep_duration_ms=400)
        arguments += ["TIMEOUT", 400]
    rule = server.failpoints.arm(f"coordinator.{phase}", action, **options)
    server.execute_command("POOL.RESIZE", size_mib * MIB, *arguments)
    wait_until(lambda: rule.fire_count != 0, phase)
    return rule


def reuse_frames_and_resume(server, writer):
    """The writer must damage no frame that was reused while it was paused."""
    assert "took over" in server.read_log()
    with open_filler(server) as handle:
        handle.write_pages(FILLER_PAGE_NUMBERS, 1)
        writer.resume_and_verify()
        check_filler(handle)


@in_every_resize_phase
def test_supervisor_is_killed_in_a_resize(server, phase, size_mib):
    old_pid = server.process.pid
    with VerifiedLoad(server) as load, start_attached_writer(server) as writer:
        # A replacement stops there too.
        rule = start_resize(server, phase, size_mib, Action.STOP, count=10**6)
        writer.pause_in_write()
        assert server.get_status()["resize"] is not None
        with load.expect_outage():
            os.kill(old_pid, signal.SIGKILL)
            server.process.wait()
            rule.action = Action.DISARMED
            server.start()
        reuse_frames_and_resume(server, writer)
    is_committed = phase in ("after_manifest", "after_publish", "after_punch")
    status = server.get_status()
    expected = (2, size_mib * MIB) if is_committed else (1, 128 * MIB)
    assert (status["generation"], status["pool_bytes"]) == expected
    check_memory(server, [old_pid])


@in_every_resize_phase
@pytest.mark.parametrize("stall_timeout", ["1s"])
def test_restart_in_a_resize(server, phase, size_mib):
    with VerifiedLoad(server), start_attached_writer(server) as writer:
        start_resize(server, phase, size_mib, Action.SLEEP, sleep_duration_ms=600)
        writer.pause_in_write()
        assert server.get_status()["resize"] is not None
        restart_in_place(server)
        entry = wait_until(lambda: server.get_status()["last_resize"], "the end of the resize")
        # The restart waits for a resize that has begun a barrier, and so for the paused process.
        if writer.process.pid not in entry["killed_pids"]:
            reuse_frames_and_resume(server, writer)
        else:
            assert size_mib == 64 or phase == "rollback"
    status = server.get_status()
    expected = (1, 128 * MIB) if phase == "rollback" else (2, size_mib * MIB)
    assert (status["generation"], status["pool_bytes"]) == expected
    check_memory(server, [])


@pytest.mark.parametrize(("phase", "size_mib"), [("during_drain", 64), ("during_populate", 192)])
def test_restart_in_a_resize_keeps_a_paused_process(server, phase, size_mib):
    with VerifiedLoad(server), start_attached_writer(server) as writer:
        rule = start_resize(server, phase, size_mib, Action.STOP)
        writer.pause_in_write()
        with ThreadPoolExecutor(1) as executor:
            restart = executor.submit(restart_in_place, server)
            wait_until(lambda: "restart requested" in server.read_log(), "the request")
            os.kill(rule.last_fired_pid, signal.SIGCONT)
            restart.result()
        reuse_frames_and_resume(server, writer)
        entry = wait_until(lambda: server.get_status()["last_resize"], "the end of the resize")
    assert (entry["outcome"], entry["killed_pids"]) == ("committed", [])
    check_memory(server, [])


@pytest.mark.parametrize(
    "name", [name for name in discover_failpoint_names() if name.startswith("restart.")]
)
def test_crash_during_a_restart_leaves_no_segment(server, name):
    rule = server.failpoints.arm(name, Action.KILL_INSTANCE)
    with pytest.raises(redis.ConnectionError):
        server.execute_command("POOL.RESTART")
    rule.wait_until_fired()
    wait_until(lambda: list_segments(server.process.pid) == [], "the end of the segments")


@pytest.mark.parametrize("file_name", ["pages", "checksums", "wal"])
def test_takeover_serves_no_wrong_page_after_damage_to_a_file(server, file_name):
    volume = TargetVolume(server, page_count=16)
    volume.write_pages(write_id=1)
    server.execute_command("POOL.CHECKPOINT")
    volume.write_pages(2**60, [5])
    volume.write_pages(2, [0])  # Its batch records that the previous one was durable.
    with Handle(server.socket_path):
        server.kill()
        if file_name == "wal":
            path = server.data_directory / "wal"
            page_number, offset_bytes = 5, path.read_bytes().index(pages.make_page(5, 2**60))
        else:
            path = server.data_directory / volume.get_file_name(file_name)
            page_number, offset_bytes = 3, 3 * (PAGE_SIZE_BYTES if file_name == "pages" else 16)
        flip_bit(path, offset_bytes)
        server.start()
    assert "took over" in server.read_log()
    assert volume.find_damaged_pages() in ([], [page_number])
    server.kill_and_discard_pool()
    server.start()
    assert volume.find_damaged_pages() == [page_number]


@pytest.mark.parametrize("is_cached", [False, True])
def test_deferred_write_that_was_never_logged_is_not_taken_over(server, is_cached):
    with Handle(server.socket_path) as writer:
        if is_cached:
            [lsn] = writer.write_pages([1], 1).get_versions()
            wait_for_idle_marker(server, lsn + 2)
        writer.call_function("set_commit_mode", 1)
        rule = server.failpoints.arm("wal_writer.after_record", Action.STOP, count=10**6)
        writer.write_pages([1], 2)
        address = writer.pin_page(1)
        server.kill()
        rule.action = Action.DISARMED
        server.start()
        assert f"took over {int(is_cached)} cached pages" in server.read_log()
        expected_page = make_page(1, 1) if is_cached else ZERO_PAGE
        assert server.execute_command("GET", "main:1") == writer.read_page(1) == expected_page
        assert writer.try_call("flush_writes") == Code.OUTCOME_UNKNOWN
        with open_filler(server) as handle:
            handle.write_pages(FILLER_PAGE_NUMBERS, 1)
        assert ctypes.string_at(address, PAGE_SIZE_BYTES) == make_page(1, 2)


@pytest.mark.parametrize(
    "name", [name for name in discover_failpoint_names() if name.startswith("takeover.")]
)
def test_start_is_killed_in_the_second_takeover(server, name):
    old_pids = [server.process.pid]
    with VerifiedLoad(server) as load:
        with pause_attached_writer(server):
            with load.expect_outage():
                server.restart(kill=True)
            with pause_attached_writer(server):
                old_pids.append(server.process.pid)
                with load.expect_outage():
                    server.kill()
                    rule = server.failpoints.arm(name, Action.KILL_INSTANCE)
                    server.launch()
                    restart_after_crash(server, rule)
                with open_filler(server) as handle:
                    handle.write_pages(FILLER_PAGE_NUMBERS, 1)
        with open_filler(server) as handle:
            check_filler(handle)
    check_memory(server, old_pids)
