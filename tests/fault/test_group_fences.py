"""A fence on one member of a group also holds for the connections of the others."""

import psutil
import pytest

from fault.raw_connection import RawConnection
from harness.failpoints import Action
from harness.group import Group
from harness.pages import make_page, read_write_ids, write_pages
from harness.wait import wait_until


@pytest.mark.parametrize("identification", [("SETNAME", "writer"), ("ID",)], ids=["name", "id"])
def test_identified_connection_does_not_outlive_another_primary(start_group, identification):
    group = start_group(copies=2)
    primary, standby = group.wait_until_in_sync()
    with RawConnection(primary) as connection:
        connection.execute_command("CLIENT", *identification)
        if "ID" in identification:
            primary.run_cli("restart")
            assert connection.execute_command("SET", "main:0", make_page(0, 1)) == "OK"
            group.wait_until_in_sync()
        standby.run_cli("promote")
        write_pages(standby.connect(), [0], 2)
        if "ID" in identification:
            primary.run_cli("restart")
            group.wait_until_in_sync()
        primary.run_cli("promote")
        late_write = ("SET", "main:0", make_page(0, 1))
        connection.send_commands(late_write, late_write)
        assert connection.read_reply().startswith("READONLY")
        with pytest.raises(ConnectionError):
            connection.read_reply()
    assert read_write_ids(primary.connect(client_name="writer"), [0]) == [2]


def test_connection_that_was_named_on_a_standby_does_not_outlive_its_promotion(start_group):
    primary, standby = start_group(copies=2).wait_until_in_sync()
    with RawConnection(standby) as connection:
        assert connection.execute_command("CLIENT", "SETNAME", "writer") == "OK"
        write_pages(primary.connect(), [0], 2)
        standby.run_cli("promote")
        assert connection.execute_command("SET", "main:0", make_page(0, 1)).startswith("READONLY")
    assert read_write_ids(standby.connect(client_name="writer"), [0]) == [2]


def test_volume_operations_do_not_outlive_another_primary(create_member, file_system):
    data_directory = file_system.mount_directory / "data"
    primary = create_member(init=True, data_dir=data_directory, failpoints=True).start()
    standby = create_member().start()
    group = Group([primary, standby])
    assert group.wait_until_in_sync() == [primary, standby]
    with RawConnection(primary) as active, RawConnection(primary) as queued:
        delay = file_system.add_rule("allocate", "*.pages", "delay", 120_000)
        active.send_commands(("VOLUME.CREATE", "other", "1MiB"))
        delay.wait_until_fired()
        rule = primary.failpoints.arm("worker.after_control_submit", Action.SLEEP)
        queued.send_commands(("VOLUME.RESIZE", "main", 0))
        rule.wait_until_fired()
        standby.run_cli("promote")
        write_pages(standby.connect(), [0], 2)
        group.wait_until_in_sync()
        primary.run_cli("promote")
        delay.remove()
        assert active.read_reply().startswith("READONLY")
        assert queued.read_reply().startswith("READONLY")
    assert read_write_ids(primary.connect(), [0]) == [2]


def test_begun_transaction_does_not_outlive_another_primary(start_group):
    group = start_group(copies=2, failpoints=True, stall_timeout="1h")
    primary, standby = group.wait_until_in_sync()
    with RawConnection(primary) as connection:
        connection.execute_command("CLIENT", "SETNAME", "writer")
        connection.execute_pipeline(("MULTI",), ("SET", "main:0", make_page(0, 1)))
        rule = primary.failpoints.arm("write.before_submit", Action.STOP)
        connection.send_commands(("EXEC",))
        worker = psutil.Process(rule.wait_until_fired())
        wait_until(lambda: worker.status() == psutil.STATUS_STOPPED)
        standby.run_cli("promote")
        write_pages(standby.connect(), [0], 2)
        group.wait_until_in_sync()
        primary.run_cli("promote")
        worker.resume()
        assert connection.read_reply().startswith("READONLY")
    assert read_write_ids(primary.connect(), [0]) == [2]
