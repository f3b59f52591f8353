"""Two healthy members serve without the third, whose disk stalls while the roles change."""

import contextlib
import errno
import itertools
import time

import pytest
import redis

from harness.forwarder import Forwarder
from harness.group import Group, wait_until_confirmed
from harness.pages import make_page, read_write_ids, write_pages
from harness.wait import wait_until

OPTIONS = {"volume": "main=64MiB", "wal_size": "64MiB"}


def wait_for_write(members):
    """Waits until one of `members` acknowledges a write to page 0, and returns that member."""

    def try_write():
        for member in members:
            with contextlib.suppress(
                redis.ResponseError, redis.TimeoutError, redis.ConnectionError
            ):
                write_pages(member.connect(socket_timeout=1), [0], 2)
                return member
        return None

    return wait_until(try_write, "an acknowledged write", timeout_s=60)


def write_many_pages(client, page_count):
    for first in range(0, page_count, 128):
        client.mset({f"main:{number}": make_page(number) for number in range(first, first + 128)})


@contextlib.contextmanager
def stall_disk(file_system, *operations):
    rules = [file_system.add_rule(name, "*", "delay", 120_000, count=None) for name in operations]
    try:
        yield
    finally:
        for rule in rules:
            rule.remove()


@pytest.fixture
def members(start_group, create_member, file_system):
    """Returns a member on `file_system` and two others."""
    healthy = start_group(copies=2, **OPTIONS).members
    faulty = create_member(data_dir=file_system.mount_directory / "data", **OPTIONS).start()
    Group([faulty, *healthy]).wait_until_in_sync()
    return faulty, *healthy


def test_new_primary_whose_log_fills_in_the_gap_of_its_term_resigns(members, file_system):
    faulty, *healthy = members
    healthy[0].run_cli("promote")
    faulty.execute_command("POOL.CHECKPOINT")
    file_system.add_rule("write", "*.pages", "fail", errno.EIO, count=None)
    write_many_pages(healthy[0].connect(), 62 * 128)  # It leaves 1 MiB, and the gap has 2 MiB.
    Group(members).wait_until_in_sync()
    promoting_client = faulty.connect()
    promoting_client.connection.send_command("POOL.PROMOTE")
    wait_until(lambda: "resigning term" in faulty.read_log(), "the resignation")
    assert read_write_ids(wait_for_write(healthy).connect(), [0, 1]) == [2, 1]


def test_stalled_primary_is_replaced_while_a_member_catches_up(members, file_system):
    faulty, standby, returning = members
    faulty.run_cli("promote")
    Group(members).wait_until_in_sync()
    returning.stop()
    client = faulty.connect()
    write_pages(client, range(10))
    wait_until(lambda: f"member {returning.address}" in faulty.read_log(), "the disconnection")
    with stall_disk(file_system, "read", "write", "sync"):
        returning.start()
        client.connection.send_command("SET", "main:20", make_page(20))
        assert read_write_ids(wait_for_write([standby, returning]).connect(), [0, 9]) == [2, 1]


def test_former_primary_with_a_longer_log_replaces_a_stalled_standby(create_member, file_system):
    pages = {f"main:{number}": make_page(number) for number in range(600)}
    with Forwarder() as first_link, Forwarder() as second_link:
        former = create_member(init=True, **OPTIONS).start()
        primary = create_member(advertise=first_link.address, **OPTIONS).start()
        directory = file_system.mount_directory / "data"
        faulty = create_member(advertise=second_link.address, data_dir=directory, **OPTIONS).start()

        def connect_standbys():
            first_link.target_port, second_link.target_port = primary.port, faulty.port
            for member in primary, faulty:
                wait_until_confirmed(member, time.monotonic())

        connect_standbys()
        client = former.connect(socket_timeout=1)
        request = b"".join(client.connection.pack_command("MSET", *itertools.chain(*pages.items())))
        client.connection.send_packed_command([request[:-1]])
        first_link.target_port = second_link.target_port = None
        client.connection.send_packed_command([request[-1:]])
        with pytest.raises((redis.TimeoutError, redis.ReadOnlyError)):
            client.connection.read_response()
        former.kill()
        connect_standbys()
        primary.run_cli("promote")
        wait_for_write([primary])
        with stall_disk(file_system, "write", "sync"):
            wait_for_write([primary, former.start()])


def test_standby_that_checkpoints_late_can_replace_a_stalled_primary(
    create_member, file_system, tmp_path
):
    faulty, *healthy = members = [
        create_member(
            init=index == 0,
            data_dir=file_system.mount_directory / f"data{index}",
            wal_dir=tmp_path / f"log{index}" if index != 0 else None,
            checkpoint_start_percent=80 if index != 0 else 30,
            **OPTIONS | {"wal_size": "33MiB"},
        ).start()
        for index in range(3)
    ]
    Group(members).wait_until_in_sync()
    faulty.run_cli("promote")
    # Otherwise the age of the log would move the standbys' tails after 20 s.
    rules = [
        file_system.add_rule("write", f"*data{index}/manifest", "delay", 120_000)
        for index in (1, 2)
    ]
    client = faulty.connect()
    write_many_pages(client, 28 * 128)  # 85% of the log.
    Group(members).wait_until_in_sync()
    rules.append(file_system.add_rule("write", "*data0/*", "delay", 120_000, count=None))
    log_size = len(faulty.read_log())
    client.connection.send_command("SET", "main:1", make_page(1))
    wait_until(lambda: "handing the group over" in faulty.read_log()[log_size:], "the handover")
    for rule in rules:
        rule.remove()
    wait_for_write(healthy)
