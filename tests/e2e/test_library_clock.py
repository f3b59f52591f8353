"""A process cannot extend the lease of a primary with its own clock."""

import ctypes
from pathlib import Path

from harness.processes import pause_processes
from library.binding import Batch, Code, Handle, make_page
from library.forked_call import call_in_child, start_child

CLONE_NEWTIME = 0x80


def create_time_namespace(offset_s):
    assert ctypes.CDLL(None).unshare(CLONE_NEWTIME) == 0
    Path("/proc/self/timens_offsets").write_text(f"boottime {offset_s} 0")


def test_member_refuses_a_process_with_an_earlier_boot_time(start_group):
    primary = start_group(copies=2).wait_for_primary()

    def write_in_time_namespace(offset_s):
        create_time_namespace(offset_s)
        return call_in_child(lambda: handle.try_write(0, 1))

    with Handle(primary.socket_path) as handle:
        assert call_in_child(lambda: write_in_time_namespace(0)) == Code.OK
        assert call_in_child(lambda: write_in_time_namespace(-20)) == Code.PERMISSION_DENIED


def test_lease_ends_for_a_process_that_enters_a_time_namespace_after_attaching(start_group):
    group = start_group()
    primary, *standbys = group.wait_until_in_sync()

    def read_in_time_namespace(pipe):
        with Handle(primary.socket_path) as handle:
            handle.write_pages([0], 1)
            create_time_namespace(-30)
            with open("/proc/self/ns/time_for_children") as namespace:
                assert ctypes.CDLL(None).setns(namespace.fileno(), CLONE_NEWTIME) == 0
            pipe.send(handle.read_page(0))
            handle.call_function("set_restart_timeout", 0)
            pipe.recv()
            batch = Batch(handle.volume_id, [0])
            pipe.send(handle.try_call("read_pages", *batch.arguments))

    with start_child(read_in_time_namespace) as (_, pipe):
        assert pipe.recv() == make_page(0, 1)
        with pause_processes([process.pid for process in primary.list_process_tree()]):
            group.wait_for_primary(standbys).execute_command("SET", "main:0", make_page(0, 2))
            pipe.send("deposed")
            assert pipe.recv() == Code.UNAVAILABLE
