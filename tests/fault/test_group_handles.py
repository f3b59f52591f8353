"""A group's forced promotion or refused restart, as the clients of its primary see it."""

import ctypes
import shutil

import pytest
import redis

from fault.raw_connection import RawConnection
from harness.background import BackgroundLoop
from harness.binaries import run_cli
from harness.failpoints import Action
from harness.group import Group, get_replication
from harness.wait import wait_until
from library.binding import Code, Handle, make_page
from library.forked_call import call_in_child


def create_volumes(server, prefix):
    """Creates and deletes one volume, creates two more, and returns the three ids."""
    volume_ids = set()
    with Handle(server.socket_path) as handle:
        for index in range(3):
            name = f"{prefix}{index}".encode()
            volume_ids.add(handle.query_value("create_volume", ctypes.c_uint32, name, 8).value)
            if index == 0:
                server.execute_command("VOLUME.DELETE", name)
    return volume_ids


@pytest.mark.parametrize("restarts_after_copy", [False, True])
def test_volume_id_that_a_forced_promotion_lost_reaches_no_other_volume(
    start_group, restarts_after_copy
):
    group = start_group(copies=2, min_copies=1, volume="main=1MiB")
    first, second = group.wait_until_in_sync()
    with Handle(first.socket_path) as handle:
        second.stop()
        wait_until(
            lambda: sum(row["in_sync"] for row in get_replication(first)["members"]) == 1,
            "the standby's removal",
        )
        handle.volume_id = handle.query_value("create_volume", ctypes.c_uint32, b"lost", 8).value
        first.stop()
        second.start().run_cli("promote", "--force")
        second.execute_command("VOLUME.CREATE", "new", "1MiB")
        second.execute_command("SET", "new:0", make_page(0, 1))
        second.stop()
        first.start()
        handle.call_function("wait_for_writes")  # It attaches before the copy.
        second.start()
        group.wait_until_in_sync()
        if restarts_after_copy:
            first.restart()
            group.wait_until_in_sync()
        first.run_cli("promote")

        assert call_in_child(lambda: handle.try_write(0, 2)) == Code.PROTOCOL_ERROR
        assert handle.try_write(0, 2) == Code.PROTOCOL_ERROR
        assert first.execute_command("GET", "new:0") == make_page(0, 1)
    with Handle(first.socket_path) as handle:
        handle.write_pages([0], 1)
        second.run_cli("promote")
        group.wait_until_in_sync()
        second.kill()
        first.run_cli("promote", "--force")
        assert handle.read_page(0) == make_page(0, 1)


def test_forced_promotion_gives_no_new_volume_the_id_of_a_lost_one(start_group):
    group = start_group(copies=2, min_copies=1, volume="main=1MiB")
    first, second = group.wait_until_in_sync()
    second.stop()
    lost_ids = create_volumes(first, "lost")
    first.stop()
    second.start().run_cli("promote", "--force")
    first.start()
    group.wait_until_in_sync()
    first.restart()
    group.wait_until_in_sync()
    first.run_cli("promote")
    assert not lost_ids & create_volumes(first, "new")


def test_restore_gives_no_new_volume_the_id_of_a_lost_one(start_server, tmp_path):
    server = start_server(volume="main=1MiB")
    server.run_cli("backup", tmp_path / "backup")
    lost_ids = create_volumes(server, "lost")
    server.stop()
    shutil.rmtree(server.data_directory)
    run_cli("restore", tmp_path / "backup", "--data-dir", server.data_directory)
    assert not lost_ids & create_volumes(server.start(), "new")


def test_salvage_gives_no_new_volume_the_id_of_a_lost_one(start_server):
    server = start_server(volume="main=1MiB", failpoints=True)
    server.failpoints.arm("volume.before_catalog_update", Action.SLEEP, sleep_duration_ms=60_000)
    lost_ids = create_volumes(server, "lost")
    server.kill()
    (server.data_directory / "wal").unlink()
    run_cli("salvage", "--data-dir", server.data_directory)
    assert not lost_ids & create_volumes(server.start(), "new")


def test_refused_restart_of_the_primary_fails_no_request(file_system, create_member):
    options = {"volume": "main=1MiB", "io_backend": "io_uring"}
    primary = create_member(init=True, data_dir=file_system.mount_directory / "data", **options)
    group = Group([primary.start(), create_member(**options).start()])
    assert group.wait_until_in_sync()[0] is primary
    client = primary.connect()
    rule = file_system.add_rule("write", "*.pages", "delay", 60_000)
    client.set("main:0", make_page(0, 1))
    with RawConnection(primary) as connection:
        connection.send_commands(("POOL.CHECKPOINT",))
        rule.wait_until_fired()
        with (
            BackgroundLoop(lambda: client.get("main:0"), 0.01),
            pytest.raises(redis.ResponseError, match="REFUSED reason_code=process_blocked"),
        ):
            primary.execute_command("POOL.RESTART")
    rule.remove()
