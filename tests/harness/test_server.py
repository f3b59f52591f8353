"""The harness controls a real server."""

import pytest

from harness.pages import read_write_ids, write_pages
from harness.server import ServerExitedError, is_process_alive
from harness.wait import wait_until


@pytest.mark.parametrize("kill", [False, True])
def test_restart_replaces_every_process_and_keeps_the_pages(server, client, kill):
    write_pages(client, range(3), write_id=7)
    old_pids = server.get_pids()

    server.restart(kill=kill)

    wait_until(lambda: not any(map(is_process_alive, old_pids)), "exit of the old processes")
    assert read_write_ids(server.connect(), range(4)) == [7, 7, 7, 0]


def test_failed_start_reports_the_server_log(start_server):
    with pytest.raises(ServerExitedError, match="--init"):
        start_server(init=False)
