"""A fence on one member of a group also holds for the connections of the others."""

import pytest

from fault.raw_connection import RawConnection
from harness.pages import make_page, read_write_ids, write_pages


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
