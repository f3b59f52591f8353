"""Stock Redis clients against one real instance, also while its workers are killed."""

import json
import random
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from fault.raw_connection import RawConnection
from harness.pages import MIB, PAGE_SIZE_BYTES
from harness.server import send_signal
from harness.wait import wait_until

PAGE_COUNT = 16384  # Twice the pool, so that reads miss.


@pytest.fixture
def server(start_server):
    return start_server(volume=f"key={PAGE_COUNT * PAGE_SIZE_BYTES}", pool_size="64MiB")


def connect_client(server):
    """With a connection pool, a pipeline uses the same connection as single commands."""
    return server.connect(single_connection_client=False)


def run_redis_tool(server, program, *arguments, input_bytes=b""):
    command = [program, "-h", "127.0.0.1", "-p", str(server.port), *arguments]
    result = subprocess.run(command, input=input_bytes, capture_output=True, timeout=120)
    assert (result.returncode, result.stderr) == (0, b"")
    return result.stdout


def run_checked_pipeline(client, page_numbers, command_count):
    """Checks each reply of one random pipeline, and returns the number of pages that it wrote."""
    generator = random.Random(page_numbers.start)
    pages = dict.fromkeys(page_numbers, bytes(PAGE_SIZE_BYTES))
    pipeline = client.pipeline(transaction=False)
    expected_replies = []
    written_page_count = 0
    for _ in range(command_count):
        first_number = generator.choice(page_numbers[:-8])
        (command,) = generator.choices(
            ["SET", "GET", "MSET", "MGET", "PAGE.SCAN"], [12, 6, 1, 1, 1]
        )
        numbers = range(first_number, first_number + (1 if command in ("SET", "GET") else 8))
        if command in ("SET", "MSET"):
            pages.update({number: generator.randbytes(PAGE_SIZE_BYTES) for number in numbers})
            arguments = [value for number in numbers for value in (f"key:{number}", pages[number])]
            expected_replies.append(True)
            written_page_count += len(numbers)
        else:
            keys = [f"key:{number}" for number in numbers]
            arguments = ["key", first_number, len(numbers)] if command == "PAGE.SCAN" else keys
            expected_pages = [pages[number] for number in numbers]
            expected_replies.append(expected_pages[0] if command == "GET" else expected_pages)
        pipeline.execute_command(command, *arguments)
    pairs = zip(pipeline.execute(), expected_replies, strict=True)
    assert [index for index, (reply, expected) in enumerate(pairs) if reply != expected] == []
    return written_page_count


def test_redis_cli(server):
    page = random.Random(1).randbytes(PAGE_SIZE_BYTES)
    assert run_redis_tool(server, "redis-cli", "-x", "SET", "key:1", input_bytes=page) == b"OK\n"
    assert run_redis_tool(server, "redis-cli", "-3", "GET", "key:1") == page + b"\n"
    assert run_redis_tool(server, "redis-cli", input_bytes=b"select 0\nping\n") == b"OK\nPONG\n"
    output = run_redis_tool(server, "redis-cli", "--pipe", input_bytes=b"GET key:1\r\n" * 100)
    assert b"errors: 0, replies: 100" in output


def test_handshake_of_valkey_glide_finds_a_primary(server):
    with RawConnection(server) as connection:
        description, *replies, information = connection.execute_pipeline(
            ["HELLO", 3],
            ["CLIENT", "SETNAME", "application"],
            ["CLIENT", "SETINFO", "LIB-NAME", "GlideJS"],
            ["INFO", "REPLICATION"],
        )
    assert (description[b"proto"], replies) == (3, ["OK", "OK"])
    assert b"role:master" in information.splitlines()


def test_redis_benchmark(server):
    options = f"-q -t ping,set,get,mset -n 1600 -P 16 -d {PAGE_SIZE_BYTES} -r {PAGE_COUNT}"
    assert run_redis_tool(server, "redis-benchmark", *options.split()).count(b"per second") == 5
    assert connect_client(server).info()["written_page_count"] >= 1600 * 11


def test_redis_py_sends_a_long_pipeline_before_it_reads(server):
    client = connect_client(server)
    assert run_checked_pipeline(client, range(PAGE_COUNT), 12_000) * PAGE_SIZE_BYTES > 80 * MIB
    wait_until(lambda: client.info()["connection_buffer_bytes"] < MIB)


def test_pipelines_get_exact_replies_and_write_once_while_workers_are_killed(server):
    client = connect_client(server)
    accepted_connection_count = client.info()["accepted_connection_count"]
    generator = random.Random(1)
    with ThreadPoolExecutor() as executor:
        futures = [
            executor.submit(
                run_checked_pipeline, connect_client(server), range(first, first + 4096), 5000
            )
            for first in range(0, PAGE_COUNT, 4096)
        ]
        while wait(futures, timeout=0.01).not_done:
            processes = json.loads(client.execute_command("POOL.PROCESSES"))
            pids = [process["pid"] for process in processes if process["role"] == "worker"]
            send_signal(generator.choice(pids), signal.SIGKILL)
    status = client.info()
    assert status["written_page_count"] == sum(future.result() for future in futures)
    assert status["restart_count"] > 0
    # redis-py would reconnect silently.
    assert status["accepted_connection_count"] == accepted_connection_count + len(futures)


def test_client_that_never_reads_its_scans_blocks_nobody(server):
    client = connect_client(server)
    client.execute_command("POOL.WORKERS", 1)
    with socket.create_connection(("127.0.0.1", server.port)) as connection:
        connection.sendall(b"PAGE.SCAN key 0 %d\r\n" % PAGE_COUNT * 1000)
        run_checked_pipeline(client, range(100), 500)
        assert b'"committed"' in client.execute_command("POOL.RESIZE", "128MiB")
        assert client.info()["connection_buffer_bytes"] < 8 * MIB
    wait_until(lambda: client.info()["connection_count"] == 1)
    assert client.info()["kill_count"] == 0
