"""Each command's reply and errors, on one real instance."""

import contextlib
import json
import re
import shutil
import socket

import pytest
import redis

from harness.pages import MIB, PAGE_SIZE_BYTES
from harness.server import Server

ZERO_PAGE = bytes(PAGE_SIZE_BYTES)
PAGE = b"\r\n$1" * (PAGE_SIZE_BYTES // 4)


@pytest.fixture(scope="module")
def address(tmp_path_factory):
    directory = tmp_path_factory.mktemp("commands")
    (directory / "password").write_text("secret\r\n")
    (directory / "control_password").write_text("monitor\n")
    files = {f"{name}_file": directory / name for name in ["password", "control_password"]}
    with contextlib.closing(Server(directory, password="secret", **files)) as server:
        yield "127.0.0.1", server.start().port
    shutil.rmtree(server.data_directory)


@pytest.fixture
def client(address):
    """A client with full access, and an empty volume `test` of 2,048 pages."""
    with redis.Redis(*address, password="secret", single_connection_client=True) as client:
        client.execute_command("VOLUME.CREATE", "test", "16MiB")
        yield client
        client.execute_command("VOLUME.DELETE", "test")


def query_json(client, *arguments):
    return json.loads(client.execute_command(*arguments))


def exchange_bytes(address, requests):
    """Sends `requests`, half-closes the connection and returns everything that the server sends."""
    with socket.create_connection(address, timeout=30) as connection:
        connection.sendall(requests)
        connection.shutdown(socket.SHUT_WR)
        return connection.makefile("rb").read()


def test_get_returns_zeros_and_then_the_written_page(client):
    assert client.get("test:7") == ZERO_PAGE
    assert client.set("test:0007", PAGE)
    assert client.execute_command("gEt", "test:7") == PAGE


def test_largest_mset_is_visible_to_mget_and_scan(client):
    pages = {f"test:{number}": b"%08d" % number * 1024 for number in range(1024)}
    assert client.mset(pages)
    assert client.mget(pages) == list(pages.values())
    assert client.execute_command("PAGE.SCAN", "test", 0, 1025) == [*pages.values(), ZERO_PAGE]
    assert client.execute_command("PAGE.SCAN", "test", 2048, 0) == []


def test_last_page_of_a_repeated_key_in_mset_takes_effect(client):
    client.execute_command("MSET", "test:1", ZERO_PAGE, "test:1", PAGE)
    assert client.get("test:1") == PAGE


def test_conditional_write_requires_the_current_version(client):
    assert client.execute_command("PAGE.GET", "test:1") == [ZERO_PAGE, 0]
    version = client.execute_command("PAGE.SET", "test:1", PAGE, "ifversion", 0)
    for wrong_version in [0, version + 1, 2**64 - 1]:
        with pytest.raises(redis.ResponseError, match=f"^CONFLICT .* version {version}"):
            client.execute_command("PAGE.SET", "test:1", ZERO_PAGE, "IFVERSION", wrong_version)
    assert client.execute_command("PAGE.GET", "test:1") == [PAGE, version]
    assert client.execute_command("PAGE.SET", "test:1", PAGE) > version


INVALID_COMMANDS = [
    (["FLUSHALL"], 'unknown command "FLUSHALL"'),
    (["GET"], "expected GET key"),
    (["GET", "test"], "expected VOLUME:PAGE_NUMBER"),
    (["GET", "test:-1"], "expected VOLUME:PAGE_NUMBER"),
    (["GET", "a\r\n+OK:1"], "unknown volume"),
    (["GET", "test:2048"], "has 2048 pages"),
    (["SET", f"test:{2**32}", PAGE], "past the end"),
    (["SET", "test:0", PAGE[1:]], "8191 bytes"),
    (["SET", "test:0", PAGE * 1000], "8192000 bytes"),
    (["SET", "test:0", PAGE, "NX"], "expected SET key page"),
    (["MGET", "test:0", "other:0"], 'unknown volume "other"'),
    (["MGET", *["test:0"] * 1025], "at most 1024"),
    (["MSET", *["test:0", PAGE] * 1025], "at most 1024"),
    (["MSET", "test:0", PAGE, "test:1"], "a page after each key"),
    (["MSET", "test:0", PAGE, "test:2048", PAGE], "past the end"),
    (["PAGE.SET", "test:0", PAGE, "IFVERSION"], "expected IFVERSION version"),
    (["PAGE.SET", "test:0", PAGE, "IFVERSION", "new"], "invalid version"),
    (["PAGE.SCAN", "test", 2, 2**64 - 1], "past the end"),
    (["PAGE.SCAN", "test", 0, "all"], "invalid page count"),
    (["POOL.RESIZE", "large"], "large"),
    (["POOL.RESIZE", "1GiB", "TIMEOUT"], "syntax error"),
    (["POOL.RESIZE", "1GiB", "TIMEOUT", 2**63], "invalid TIMEOUT"),
    (["POOL.RESIZE", "1MiB"], "^REFUSED reason_code="),
    (["POOL.CANCEL", "now"], "expected ID id"),
    (["POOL.WORKERS", 0], "invalid worker count"),
    (["POOL.WORKERS", 2**32 + 1], "invalid worker count"),
    (["VOLUME.CREATE", "test", "1MiB"], "already exists"),
    (["VOLUME.CREATE", "../other", "1MiB"], "invalid volume name"),
    (["VOLUME.CREATE", "a\0b", "1MiB"], "invalid volume name"),
    (["VOLUME.CREATE", "a" * 128, "1MiB"], "invalid volume name"),
    (["VOLUME.RESIZE", "test", "64TiB"], "limit"),
    (["VOLUME.DELETE", "other"], "unknown volume"),
    (["SELECT", 1], "only 0"),
]


@pytest.mark.parametrize(("arguments", "expected_message"), INVALID_COMMANDS)
def test_invalid_command_gets_an_error_and_changes_nothing(client, arguments, expected_message):
    volumes = query_json(client, "VOLUME.LIST")
    with pytest.raises(redis.ResponseError, match=expected_message):
        client.execute_command(*arguments)
    assert client.get("test:0") == ZERO_PAGE
    assert query_json(client, "VOLUME.LIST") == volumes


def test_volume_keeps_its_pages_through_a_rename_and_loses_truncated_ones(client):
    name = 'größe "1"'
    client.mset({"test:0": PAGE, "test:1": PAGE})
    client.execute_command("VOLUME.RENAME", "test", name)
    client.execute_command("VOLUME.RESIZE", name, PAGE_SIZE_BYTES)
    client.execute_command("VOLUME.RESIZE", name, PAGE_SIZE_BYTES + 1)
    volumes = {volume["name"]: volume for volume in query_json(client, "VOLUME.LIST")}
    assert "test" not in volumes
    assert volumes[name]["size_bytes"] == 2 * PAGE_SIZE_BYTES
    assert client.mget(f"{name}:0", f"{name}:1") == [PAGE, ZERO_PAGE]
    client.execute_command("VOLUME.RENAME", name, "test")


def test_checkpoint_leaves_no_dirty_page(client):
    client.set("test:1", PAGE)
    durable_lsn = query_json(client, "POOL.STATUS")["durable_lsn"]
    client.execute_command("POOL.CHECKPOINT")
    status = query_json(client, "POOL.STATUS")
    assert status["checkpoint_lsn"] >= durable_lsn
    assert status["dirty_bytes"] == 0


def test_status_and_processes_follow_a_resize_and_the_worker_count(client):
    initial_status = query_json(client, "POOL.STATUS")
    size_bytes = initial_status["pool_bytes"] + 64 * MIB
    assert query_json(client, "POOL.RESIZE", size_bytes, "ID", "grow-1")["outcome"] == "committed"
    assert "grow-1" in str(query_json(client, "POOL.HISTORY"))
    for worker_count in [5, 1]:
        client.execute_command("POOL.WORKERS", worker_count)
        status = query_json(client, "POOL.STATUS")
        processes = query_json(client, "POOL.PROCESSES")
        assert (status["pool_bytes"], status["worker_count"]) == (size_bytes, worker_count)
        assert status["process_count"] == len({process["pid"] for process in processes})
        assert processes[0]["role"] == "supervisor"
        assert {row["generation"] for row in processes} == {initial_status["generation"] + 1}
    assert client.info()["pool_bytes"] == size_bytes


def test_passwords_limit_every_command(address):
    names = set(exchange_bytes(address, b"AUTH secret\r\nCOMMAND LIST\r\n").split()[3::2])

    def find_commands(prefix, error):
        return {name for name in names if error in exchange_bytes(address, prefix + name + b"\r\n")}

    assert names - find_commands(b"AUTH wrong\r\n", b"-NOAUTH") == {b"AUTH", b"QUIT", b"RESET"}
    assert find_commands(b"AUTH monitor\r\n", b"-NOPERM") == {
        *b"GET SET MGET MSET WATCH POOL.WORKERS POOL.CHECKPOINT POOL.SLOWLOG SLOWLOG".split(),
        *b"POOL.PEER POOL.PROMOTE POOL.RESTART".split(),
        *(name for name in names if name.startswith((b"PAGE.", b"VOLUME."))),
    }


@pytest.mark.parametrize(
    ("requests", "expected_pattern"),
    [
        (b"\r\n*0\r\nPING\r\nQUIT\r\nPING\r\n", rb"\+PONG\r\n\+OK\r\n"),
        (b"PING\r\n*1\r\n$x\r\nPING\r\n", rb"\+PONG\r\n-ERR Protocol error[^\n]*\n"),
        (b"*2\r\n$4\r\nECHO\r\n$20000000\r\n" + bytes(20_000_000), rb"-ERR Protocol error[^\n]*\n"),
        (b"POST / HTTP/1.1\r\nHost: localhost\r\n\r\nPING\r\n", rb""),
        (b"HELLO 3\r\nCLIENT GETNAME\r\n", rb"%7\r\n.*proto\r\n:3\r\n.*_\r\n"),
        (b"HELLO 4\r\n", rb"-NOPROTO.*"),
        (b"CONFIG GET S*\r\n", rb"\*2\r\n\$4\r\nsave\r\n\$0\r\n\r\n"),
    ],
    ids=["quit", "malformed", "oversized", "http", "resp3", "resp4", "config"],
)
def test_reply_bytes(address, requests, expected_pattern):
    replies = exchange_bytes(address, b"AUTH secret\r\n" + requests)
    assert re.fullmatch(rb"\+OK\r\n" + expected_pattern, replies, re.DOTALL)


def test_control_password_closes_no_connection(address):
    assert b"-NOPERM" in exchange_bytes(address, b"AUTH monitor\r\nCLIENT KILL ID 1\r\n")
