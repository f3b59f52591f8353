"""A group of servers, and a checked load that follows its primary."""

import contextlib
import itertools
import math
import random
import time

import pytest
import redis

from harness.background import BackgroundLoop
from harness.history import Operation, find_violations
from harness.pages import make_key, make_page, parse_write_id
from harness.processes import pause_processes
from harness.wait import wait_until

GROUP_NAME = "orders"


def get_replication(member):
    return member.get_status()["replication"]


def wait_until_blocked(member, text):
    wait_until(lambda: text in (get_replication(member)["waiting_for"] or ""), text)
    with pytest.raises(redis.ReadOnlyError):
        member.execute_command("GET", "main:0")


def get_confirmation_time(member):
    """The member has every write that was acknowledged before that time.monotonic()."""
    request_time = time.monotonic()
    age_ms = get_replication(member)["confirmed_age_ms"]
    return -math.inf if age_ms is None else request_time - age_ms / 1000


def wait_until_confirmed(member, min_time):
    wait_until(lambda: get_confirmation_time(member) > min_time, "the primary's confirmation")


def pause_member(member):
    return pause_processes([process.pid for process in member.list_process_tree()])


def force_longest_log(members):
    """Runs promote --force on the first of `members` whose log is not shorter than another's."""
    for member in members[:-1]:
        result = member.run_cli("promote", "--force", expected_exit_code=None)
        if result.returncode == 0:
            return
        assert "has a newer log" in result.stderr
    members[-1].run_cli("promote", "--force")


class Group:
    """`members` are servers with --group. They need not be running."""

    def __init__(self, members):
        self.members = members
        self.addresses = [("127.0.0.1", member.port) for member in members]

    def wait_for_primary(self, members=None):
        def find_primary():
            candidates = members or filter(lambda member: member.is_running(), self.members)
            return [entry for entry in candidates if get_replication(entry)["role"] == "primary"]

        return wait_until(find_primary, "a primary")[-1]

    def wait_until_in_sync(self):
        """Returns the running members, the primary first, once the others are its standbys."""

        def list_members():
            statuses = {
                entry: get_replication(entry) for entry in self.members if entry.is_running()
            }
            members = sorted(statuses, key=lambda member: statuses[member]["role"])
            roles = [statuses[member]["role"] for member in members]
            primary_addresses = {status["primary_address"] for status in statuses.values()}
            in_sync = {row["address"] for row in statuses[members[0]]["members"] if row["in_sync"]}
            return (
                roles == ["primary"] + ["standby"] * (len(members) - 1)
                and primary_addresses == {members[0].address}
                and all(member.address in in_sync for member in members)
                and members
            )

        return wait_until(list_members, "one primary and its standbys", timeout_s=60)


class GroupLoad:
    """Inside a `with` block, clients of every member read and write the same few pages, whatever
    its role. Leaving reads each page and asserts that the history is linearizable."""

    def __init__(
        self, addresses, page_count=64, client_count=2, interval_s=0.002, **client_options
    ):
        self.operations = []
        self._page_count = page_count
        self._write_ids = itertools.count(1)
        self._clients = [
            redis.Redis(*address, socket_timeout=5, socket_connect_timeout=0.2, **client_options)
            for address in addresses
        ]
        self._loops = [
            BackgroundLoop(self._make_step(client, random.Random(index)), interval_s)
            for index, client in enumerate(self._clients * client_count)
        ]
        self._exit_stack = contextlib.ExitStack()

    def __enter__(self):
        for loop in self._loops:
            self._exit_stack.enter_context(loop)
        self.wait_for_writes()
        return self

    def __exit__(self, error_type, error, traceback):
        if error_type:
            self._exit_stack.__exit__(error_type, error, traceback)
            return
        with self._exit_stack:
            self.wait_for_writes()
        for page_number in range(self._page_count):
            self._read_from_primary(page_number)
        assert find_violations(self.operations) == []

    def wait_for_writes(self, count=50):
        """Waits until that many writes that start from now on are acknowledged."""
        start_time, first_index = time.monotonic(), len(self.operations)

        def count_writes():
            return sum(
                entry.is_write and entry.is_acknowledged and entry.start_time > start_time
                for entry in self.operations[first_index:]
            )

        wait_until(lambda: count_writes() >= count, "acknowledged writes")

    def _read_from_primary(self, page_number):
        wait_until(lambda: any(self._read_page(client, page_number) for client in self._clients))

    def _make_step(self, client, generator):
        def send_request():
            send = generator.choice([self._read_page, self._write_page])
            if not send(client, generator.randrange(self._page_count)):
                time.sleep(0.01)

        return send_request

    def _read_page(self, client, page_number):
        start_time = time.monotonic()
        try:
            write_id = parse_write_id(page_number, client.get(make_key(page_number)))
        except (redis.ReadOnlyError, redis.ConnectionError, redis.TimeoutError):
            return False
        self.operations.append(
            Operation(page_number, write_id, False, start_time, time.monotonic())
        )
        return True

    def _write_page(self, client, page_number):
        write = Operation(
            page_number, next(self._write_ids), True, time.monotonic(), math.inf, False
        )
        try:
            client.set(make_key(page_number), make_page(page_number, write.write_id))
            write = write._replace(end_time=time.monotonic(), is_acknowledged=True)
        except redis.ReadOnlyError:
            return False  # It is not recorded, so a read that returns it is a violation.
        except (redis.ConnectionError, redis.TimeoutError):
            pass
        except redis.ResponseError as error:
            if not str(error).startswith("UNKNOWN"):
                raise
        self.operations.append(write)
        return write.is_acknowledged
