"""A group serves while its members change their password one at a time."""

import time

import pytest
import redis

from harness.group import Group, wait_until_confirmed
from harness.pages import read_write_ids, write_pages


def restart_with_password(member, password):
    member.options["password_file"].write_text(password)
    member.execute_command("POOL.RESTART")
    member.password = password


@pytest.mark.parametrize(("member_count", "is_primary_first"), [(2, True), (3, False)])
def test_group_serves_between_the_restarts_of_a_password_change(
    create_member, tmp_path, member_count, is_primary_first
):
    members = []
    for index in range(member_count):
        password_file = tmp_path / f"password{index}"
        password_file.touch(mode=0o600)
        password_file.write_text("old")
        options = {"password": "old", "password_file": password_file, "volume": "main=1MiB"}
        members.append(create_member(init=index == 0, **options).start())
    group = Group(members)
    members = group.wait_until_in_sync()
    for index, member in enumerate(members if is_primary_first else members[::-1]):
        for password in ["mistyped", "new", "new"] if index == 0 else ["new"]:
            restart_with_password(member, password)
            restart_time = time.monotonic()
            for other in members:
                wait_until_confirmed(other, restart_time)
        write_pages(group.wait_until_in_sync()[0].connect(), [index])
        with pytest.raises(redis.ResponseError, match="WRONGPASS"):
            member.execute_command("AUTH", "old")
    client = group.wait_for_primary().connect()
    assert read_write_ids(client, range(member_count)) == [1] * member_count
