"""CLIENT LIST, CLIENT KILL, RESET, and the cases in which a transaction must end as in Redis."""

import os

import pytest
import redis

from fault.raw_connection import RawConnection
from harness.pages import ZERO_PAGE, make_page
from harness.wait import wait_until

WRITE_COMMAND = ["SET", "main:0", make_page(0)]


def test_client_list_describes_each_open_connection(server, client):
    with RawConnection(server) as tcp, RawConnection(server, "unix") as unix:
        tcp.execute_command("CLIENT", "SETNAME", "a b\nid=1")
        ids = [str(connection.execute_command("CLIENT", "ID")) for connection in (tcp, unix)]
        rows = {row["id"]: row for row in client.client_list()}
        assert [(rows[id]["addr"], rows[id]["name"]) for id in ids] == [
            (f"127.0.0.1:{tcp.socket.getsockname()[1]}", r"a\x20b\x0aid=1"),
            (f"pid:{os.getpid()}", ""),
        ]
        reply = tcp.execute_command("CLIENT", "LIST", "ID", ids[1], 1)
        assert [line.split()[0] for line in reply.decode().splitlines()] == [f"id={ids[1]}"]
        assert tcp.execute_command("CLIENT", "INFO").startswith(f"id={ids[0]} ".encode())
        assert tcp.execute_command("CLIENT", "LIST", "TYPE").startswith("ERR syntax")
    own_ids = [str(client.client_id())]
    wait_until(lambda: [row["id"] for row in client.client_list("normal")] == own_ids)


def test_client_kill_closes_its_caller_only_without_skipme(server):
    with RawConnection(server) as connection:
        kill_command = ["CLIENT", "KILL", "ID", connection.execute_command("CLIENT", "ID")]
        assert connection.execute_command(*kill_command, "SKIPME", "yes") == 0
        assert connection.execute_command("CLIENT", "KILL", "SKIPME", "no").startswith("ERR syntax")
        assert connection.execute_command(*kill_command, "SKIPME", "no") == 1
        assert connection.socket.recv(1) == b""


@pytest.mark.parametrize(
    ("command", "expected_prefix"), [(["RESET"], "RESET"), (["EXEC", "now"], "EXECABORT")]
)
def test_command_discards_the_transaction(server, command, expected_prefix):
    with RawConnection(server) as connection:
        replies = connection.execute_pipeline(["MULTI"], WRITE_COMMAND, command, ["GET", "main:0"])
    assert replies[2].startswith(expected_prefix)
    assert replies[3] == ZERO_PAGE


def test_queued_unwatch_does_not_end_the_watch(server, client):
    transaction = [["MULTI"], ["UNWATCH"], ["EXEC"]]
    with RawConnection(server) as connection:
        assert connection.execute_pipeline(*transaction) == ["OK", "QUEUED", ["OK"]]
    pipeline = client.pipeline()
    pipeline.watch("main:0")
    client.execute_command(*WRITE_COMMAND)
    pipeline.multi()
    with pytest.raises(redis.WatchError):
        pipeline.execute_command("UNWATCH").execute()


def test_reset_restores_the_state_of_a_new_connection(start_server, tmp_path):
    (tmp_path / "password").write_text("secret")
    server = start_server(password="secret", password_file=tmp_path / "password")
    commands = [["AUTH", "secret"], ["CLIENT", "SETNAME", "old"], ["RESET"], ["CLIENT", "INFO"]]
    with RawConnection(server) as tcp, RawConnection(server, "unix") as unix:
        assert tcp.execute_pipeline(*commands)[-1].startswith("NOAUTH")
        assert b" name= " in unix.execute_pipeline(*commands)[-1]
