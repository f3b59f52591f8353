"""WATCH notices a rename as soon as the new name is visible."""

import contextlib

import redis

from harness.failpoints import Action
from harness.pages import make_page
from harness.wait import wait_until


def test_exec_fails_after_a_rename_that_has_not_been_answered(start_server):
    server = start_server(failpoints=True)
    client = server.connect()
    client.execute_command("WATCH", "main:1")
    server.failpoints.arm("volume.during_apply", Action.SLEEP, sleep_duration_ms=700)
    renamer = server.connect()
    renamer.connection.send_command("VOLUME.RENAME", "main", "renamed")

    def try_read():
        with contextlib.suppress(redis.ResponseError):
            return client.get("renamed:1")

    wait_until(try_read, "the new name")
    client.execute_command("MULTI")
    client.execute_command("SET", "renamed:1", make_page(1))
    assert client.execute_command("EXEC") is None
