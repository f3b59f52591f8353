"""MULTI, EXEC, DISCARD and WATCH."""

import random
import signal
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
import redis

from fault.raw_connection import RawConnection
from harness.pages import (
    ZERO_PAGE,
    make_key,
    make_page,
    parse_write_id,
    read_write_ids,
    write_pages,
)
from harness.restarts import restart_in_place
from harness.server import send_signal

PAGES = [make_page(0, write_id) for write_id in range(4)]


@pytest.fixture
def connection(server):
    with RawConnection(server) as connection:
        yield connection


def run_transaction(connection, *commands):
    *replies, result = connection.execute_pipeline(["MULTI"], *commands, ["EXEC"])
    assert replies == ["OK"] + ["QUEUED"] * len(commands)
    return result


def test_commands_observe_the_earlier_commands_of_their_transaction(connection):
    old_version = connection.execute_command("PAGE.SET", "main:0", PAGES[1])
    replies = run_transaction(
        connection,
        ["PAGE.GET", "main:0"],
        ["MSET", "main:1", PAGES[2], "main:1", PAGES[3]],
        ["PAGE.SET", "main:0", PAGES[2], "IFVERSION", old_version],
        ["PAGE.GET", "main:00"],
        ["ECHO", "text"],
        ["PAGE.SCAN", "main", 0, 3],
        ["MGET", "main:2", "main:1"],
    )
    page, new_version = connection.execute_command("PAGE.GET", "main:0")
    assert replies == [
        [PAGES[1], old_version],
        "OK",
        new_version,
        [page, new_version],
        b"text",
        [PAGES[2], PAGES[3], ZERO_PAGE],
        [ZERO_PAGE, PAGES[3]],
    ]
    assert run_transaction(connection) == []
    connection.socket.sendall(b"multi\r\n\r\nping\r\n*0\r\nexec\r\n")
    assert [connection.read_reply() for _ in range(3)] == ["OK", "QUEUED", ["PONG"]]


def test_largest_default_pipeline_of_redis_py_reads_uncached_pages(start_server):
    client = start_server(pool_size="64MiB").connect()
    write_pages(client, range(12_000))
    miss_count = client.info()["miss_count"]
    page_numbers = range(0, 11 * 1024, 11)
    pipeline = client.pipeline()
    for number in page_numbers:
        pipeline.get(make_key(number)).set(make_key(number), make_page(number, 2))
    *replies, status = pipeline.info().execute()
    assert replies == [reply for number in page_numbers for reply in (make_page(number), True)]
    assert status["miss_count"] > miss_count
    assert read_write_ids(client, page_numbers) == [2] * 1024


def test_failed_transaction_has_no_effect(connection):
    for commands, expected_prefix in [
        ([["FLUSHALL"]], "EXECABORT"),
        ([["GET"]], "EXECABORT"),
        ([["MULTI"]], "EXECABORT"),
        ([["WATCH", "main:1"]], "EXECABORT"),
        ([["SELECT", 1]], "EXECABORT"),
        ([["VOLUME.DELETE", "main"]], "EXECABORT"),
        ([["SET", "main:1", "short"]], "EXECABORT"),
        ([["GET", "other:1"]], "EXECABORT"),
        ([["PAGE.SCAN", "main", 0, 1025]], "EXECABORT"),
        ([["MSET", *["main:1", PAGES[1]] * 1023]], "EXECABORT"),
        ([["PING"]] * 4095, "EXECABORT"),
        ([["ECHO", bytes(14 << 20)]] * 3, "EXECABORT"),
        ([["PAGE.SET", "main:1", PAGES[1], "IFVERSION", 99]], "CONFLICT"),
        ([["PAGE.SET", "main:0", PAGES[1], "IFVERSION", 0]], "CONFLICT"),
    ]:
        replies = connection.execute_pipeline(
            ["MULTI"], ["SET", "main:0", PAGES[1]], *commands, ["SET", "main:2", PAGES[1]], ["EXEC"]
        )
        assert replies[-1].startswith(expected_prefix), commands[0][0]
        assert connection.execute_command("PAGE.SCAN", "main", 0, 3) == [ZERO_PAGE] * 3


@pytest.mark.parametrize(
    ("first_command", "last_command"),
    [(["MULTI"], ["DISCARD"]), (["MULTI"], ["QUIT"]), (["MULTI", "invalid"], ["EXEC"])],
)
def test_queued_write_has_no_effect(connection, client, first_command, last_command):
    replies = connection.execute_pipeline(first_command, ["SET", "main:0", PAGES[1]], last_command)
    assert replies[1] == "QUEUED"
    assert client.get("main:0") == ZERO_PAGE
    for command in ["EXEC", "DISCARD"]:
        with pytest.raises(redis.ResponseError, match="without MULTI"):
            client.execute_command(command)


def make_truncation_commands(size_bytes):
    return [["VOLUME.RESIZE", "watched", size_bytes], ["VOLUME.RESIZE", "watched", "1MiB"]]


@pytest.mark.parametrize(
    "commands",
    [
        [["SET", "watched:0", ZERO_PAGE]],
        make_truncation_commands(0),
        [["SET", "watched:0", PAGES[1]], *make_truncation_commands(0)],
        make_truncation_commands(0) + make_truncation_commands(len(ZERO_PAGE)) * 8,
        [["VOLUME.DELETE", "watched"], ["VOLUME.CREATE", "watched", "1MiB"]],
        [["VOLUME.RENAME", "watched", "old"], ["VOLUME.CREATE", "watched", "1MiB"]],
    ],
    ids=["write", "truncation", "write_and_truncation", "nine_truncations", "delete", "rename"],
)
def test_change_of_a_watched_key_cancels_the_transaction(client, commands):
    client.execute_command("VOLUME.CREATE", "watched", "1MiB")
    watching, unwatched = client.pipeline(), client.pipeline()
    watching.watch("watched:0")
    unwatched.watch("watched:0")
    for command in commands:
        client.execute_command(*command)
    unwatched.unwatch()
    watching.multi()
    with pytest.raises(redis.WatchError):
        watching.set("main:0", PAGES[1]).execute()
    assert unwatched.get("main:0").set("main:0", PAGES[1]).execute() == [ZERO_PAGE, True]


@pytest.mark.parametrize(("is_written", "truncation_count"), [(False, 7), (True, 10)])
def test_truncation_of_other_pages_keeps_a_watch(client, is_written, truncation_count):
    client.execute_command("VOLUME.CREATE", "watched", "1MiB")
    for command in make_truncation_commands(0):
        client.execute_command(*command)
    if is_written:
        client.set("watched:0", PAGES[1])
    watching = client.pipeline()
    watching.watch("watched:0")
    for command in make_truncation_commands(len(ZERO_PAGE)) * truncation_count:
        client.execute_command(*command)
    watching.multi()
    assert watching.get("watched:1").set("main:0", PAGES[1]).execute() == [ZERO_PAGE, True]


@pytest.mark.parametrize(
    "commands",
    [
        make_truncation_commands(0),
        [["VOLUME.DELETE", "watched"], ["VOLUME.CREATE", "watched", "1MiB"]],
    ],
    ids=["truncation", "delete"],
)
def test_version_of_a_removed_page_never_matches_again(client, commands):
    client.execute_command("VOLUME.CREATE", "watched", "1MiB")
    version = client.execute_command("PAGE.SET", "watched:0", PAGES[1])
    for command in commands:
        client.execute_command(*command)
    for _ in range(2):
        with pytest.raises(redis.ResponseError, match="^CONFLICT"):
            client.execute_command("PAGE.SET", "watched:0", PAGES[2], "IFVERSION", version)
        client.set("watched:0", PAGES[1])


def run_while_killing(server, function, client_count):
    """Returns the results of `function(client, client_index)` for concurrent clients."""
    generator = random.Random(1)
    with ThreadPoolExecutor(client_count) as executor:
        futures = [
            executor.submit(function, server.connect(), index) for index in range(client_count)
        ]
        while wait(futures, timeout=0.03).not_done:
            send_signal(generator.choice(server.get_pids("worker")), signal.SIGKILL)
    assert server.get_status()["restart_count"] > 0
    return [future.result() for future in futures]


def test_concurrent_exchanges_are_serializable_while_workers_are_killed(server, client):
    def exchange_pages(client, client_index):
        old_ids = []
        for write_id in range(1 + 200 * client_index, 201 + 200 * client_index):
            pipeline = client.pipeline()
            for number in range(2):
                pipeline.get(make_key(number)).set(make_key(number), make_page(number, write_id))
            first_page, _, second_page, _ = pipeline.execute()
            old_ids.append(parse_write_id(0, first_page))
            assert parse_write_id(1, second_page) == old_ids[-1]
            first_page, second_page = pipeline.get("main:0").get("main:1").execute()
            assert parse_write_id(0, first_page) == parse_write_id(1, second_page)
        return old_ids

    results = run_while_killing(server, exchange_pages, client_count=8)
    # In a serial order, each write is read by exactly one exchange, or is the last.
    write_ids = [write_id for old_ids in results for write_id in old_ids]
    assert sorted(write_ids + read_write_ids(client, [0])) == list(range(1601))
    assert client.info()["written_page_count"] == 3200


def test_watched_increments_are_not_lost_while_workers_are_killed(server, client):
    def increment_counter(pipeline):
        value = parse_write_id(0, pipeline.get("main:0"))
        pipeline.multi()
        pipeline.set("main:0", make_page(0, value + 1))

    def run_increments(client, _):
        for _ in range(100):
            client.transaction(increment_counter, "main:0")

    run_while_killing(server, run_increments, client_count=4)
    assert read_write_ids(client, [0]) == [400]


@pytest.mark.parametrize("keys", [[], ["main:0", "missing:0"]])
def test_failed_watch_cancels_the_next_transaction(server, connection, keys):
    write = ["SET", "main:0", PAGES[1]]
    assert connection.execute_command("WATCH", *keys).startswith("ERR")
    if keys:
        restart_in_place(server)
    assert connection.execute_pipeline(["MULTI"], write, ["EXEC"])[-1][:9] == "EXECABORT"
    commands = [
        ["WATCH", *keys],
        ["WATCH", "main:1"],
        ["MULTI"],
        write,
        ["EXEC"],
        ["GET", "main:0"],
    ]
    assert connection.execute_pipeline(*commands)[-2:] == [[], ZERO_PAGE]
    commands[1] = ["UNWATCH"]
    assert connection.execute_pipeline(*commands)[-2:] == [["OK"], PAGES[1]]
