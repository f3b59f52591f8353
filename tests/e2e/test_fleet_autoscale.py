"""`fleet autoscale` on real instances."""

import contextlib
import json
import random
import threading

from e2e.local_fleet import start_fleet
from harness.binaries import query_json, run_cli
from harness.forwarder import Forwarder
from harness.pages import MIB
from harness.processes import pause_processes, start_cli
from harness.wait import wait_until

# The memory of the machine that runs the tests must not affect the decisions.
COMMON_OPTIONS = ["--interval=200ms", "--pressure-threshold=1", "--json"]


def start_autoscaler(hosts_path, *options, memory_reserve="0", cooldown="200ms"):
    options = [
        *COMMON_OPTIONS,
        "--memory-reserve",
        memory_reserve,
        "--cooldown",
        cooldown,
        *options,
    ]
    return start_cli("fleet", "autoscale", "--hosts", hosts_path, *options)


def wait_for_event(autoscaler, **expected_fields):
    events = map(json.loads, autoscaler.stdout)
    return next(event for event in events if expected_fields.items() <= event.items())


@contextlib.contextmanager
def read_uniformly(client, working_set_mib):
    keys = [f"main:{page_number}" for page_number in range(working_set_mib * MIB // 8192)]
    page = bytes(range(256)) * 32
    for offset in range(0, len(keys), 256):
        client.mset(dict.fromkeys(keys[offset : offset + 256], page))
    stop_event = threading.Event()

    def read_pages():
        generator = random.Random(1)
        while not stop_event.is_set():
            client.mget(generator.choices(keys, k=64))

    thread = threading.Thread(target=read_pages)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


def test_two_copies_grow_a_busy_host_and_the_survivor_shrinks_it(tmp_path):
    with (
        start_fleet(tmp_path, 2) as fleet,
        start_autoscaler(fleet.hosts_path, "--shrink-delay=2s") as first_autoscaler,
        start_autoscaler(fleet.hosts_path, "--shrink-delay=2s") as second_autoscaler,
    ):
        with read_uniformly(fleet.connect_client(0), working_set_mib=140):
            wait_until(lambda: fleet.get_pool_sizes_mib() == [192, 64])
        first_autoscaler.kill()
        wait_until(lambda: fleet.get_pool_sizes_mib() == [64, 64])
        assert query_json("history", "--server", fleet.addresses[1]) == []
    assert second_autoscaler.returncode == 0


def test_budget_moves_memory_from_an_idle_host_to_a_busy_one(tmp_path):
    with start_fleet(tmp_path, 2) as fleet:
        run_cli("resize", "128M", "--server", fleet.addresses[1])
        with (
            read_uniformly(fleet.connect_client(0), working_set_mib=160),
            start_autoscaler(
                fleet.hosts_path, "--memory-budget=192M", "--shrink-delay=1s"
            ) as autoscaler,
        ):
            assert wait_for_event(autoscaler, event="committed")["address"] == fleet.addresses[1]
            wait_for_event(autoscaler, event="hold", reason_code="budget", pool_bytes=128 * MIB)
            assert fleet.get_pool_sizes_mib() == [128, 64]


def test_delayed_grow_keeps_its_part_of_the_budget(tmp_path):
    with (
        start_fleet(tmp_path, 2) as fleet,
        Forwarder() as forwarder,
    ):
        forwarder.target_port = port = int(fleet.addresses[0].split(":")[1])
        forwarder.blocked_bytes = b"POOL.RESIZE"
        hosts_path = tmp_path / "forwarded_hosts.txt"
        hosts_path.write_text(f"{forwarder.address}\n{fleet.addresses[1]}\n")
        # The cooldown delays the grow's repetition beyond the end of the test.
        options = ["--memory-budget=192M", "--duration=2m"]
        with start_autoscaler(hosts_path, *options, cooldown="5m") as autoscaler:
            with read_uniformly(fleet.connect_client(0), working_set_mib=100):
                wait_until(lambda: forwarder.has_blocked, "the grow")
            forwarder.target_port = None
            wait_for_event(autoscaler, event="unknown")
            hosts_path.write_text(f"{forwarder.address} hold\n{fleet.addresses[1]}\n")
            forwarder.target_port = port
            wait_for_event(autoscaler, reason_code="held")
            with read_uniformly(fleet.connect_client(1), working_set_mib=100):
                assert any(
                    (event["event"], event["reason_code"]) == ("hold", "budget")
                    or event["event"] == "committed"
                    for event in map(json.loads, autoscaler.stdout)
                )
        fleet.connect_client(0).execute_command("POOL.RESIZE", "128MiB", "IFGENERATION", 1)
        assert fleet.get_pool_sizes_mib() == [128, 64]


def test_pressure_shrinks_a_host_while_another_is_paused(tmp_path):
    with (
        start_fleet(tmp_path, 2, "--pool-size=128M") as fleet,
        fleet.pause_host(0),
        start_autoscaler(fleet.hosts_path, "--timeout=1h", memory_reserve="1000TiB") as autoscaler,
    ):
        event = wait_for_event(autoscaler, event="committed")
        autoscaler.kill()
    assert (event["reason_code"], event["target_bytes"]) == ("memory_pressure", 64 * MIB)


def test_pressure_cancels_a_grow_in_progress(start_server, tmp_path):
    server = start_server(pool_size="64MiB", stall_timeout="60s")
    hosts_path = tmp_path / "hosts.txt"
    hosts_path.write_text(str(server.socket_path))
    with pause_processes(server.get_pids("checkpointer")):  # The grow waits at its first barrier.
        server.resize_pool("128MiB", "ID", "manual", "NOWAIT")
        with start_autoscaler(hosts_path, memory_reserve="1000TiB") as autoscaler:
            wait_for_event(autoscaler, event="cancel", reason_code="memory_pressure")
            wait_until(lambda: server.get_status()["last_resize"], "the outcome of the grow")
    assert server.get_status()["last_resize"]["reason_code"] == "cancelled"


def test_dry_run_explains_a_decision_and_resizes_nothing(tmp_path):
    with start_fleet(tmp_path, 1, "--pool-size=128M") as fleet:
        options = [
            "--max-pool-size=64M",
            "--pressure-threshold=1",
            "--memory-reserve=0",
            "--dry-run",
        ]
        with start_cli("fleet", "autoscale", "--hosts", fleet.hosts_path, *options) as process:
            assert "shrink 128 MiB -> 64 MiB (size_limit)" in process.stdout.readline()
        assert fleet.get_pool_sizes_mib() == [128]


def test_host_that_returns_with_an_empty_disk_is_reported(tmp_path):
    hosts_path = tmp_path / "hosts.txt"
    hosts_path.write_text(f"{tmp_path}/host.sock")
    options = ["--", "--socket-path", tmp_path / "host.sock"]
    with start_autoscaler(hosts_path) as autoscaler:
        with start_fleet(tmp_path / "first", 1, *options):
            wait_for_event(autoscaler, event="hold")
        wait_for_event(autoscaler, event="unreachable")
        with start_fleet(tmp_path / "second", 1, *options):
            assert (
                "instance_id changed" in wait_for_event(autoscaler, event="regression")["message"]
            )


def test_changed_hosts_file_adds_releases_and_removes_hosts(tmp_path):
    hosts_path = tmp_path / "edited.txt"
    with start_fleet(tmp_path, 2, "--pool-size=128M") as fleet:
        first, second = fleet.addresses
        hosts_path.write_text(f"{first} hold")
        with start_autoscaler(hosts_path, "--max-pool-size=64M") as autoscaler:
            wait_for_event(autoscaler, address=first, reason_code="held")
            hosts_path.write_text(f"{first} hold\n{second}")
            wait_for_event(autoscaler, address=second, event="committed")
            assert fleet.get_pool_sizes_mib() == [128, 64]

            hosts_path.write_text(first)
            wait_for_event(autoscaler, address=first, event="committed")
            for address in (second, first):
                run_cli("resize", "128M", "--server", address)
            wait_for_event(autoscaler, address=first, event="committed")
            assert fleet.get_pool_sizes_mib() == [64, 128]
