"""Volume operations on a disk that fails, fills, stalls or loses power."""

import concurrent.futures
import contextlib
import errno
import itertools
import signal
import time

import pytest
import redis

from fault.disk_faults import restart_after_power_loss
from fault.process_faults import restart_after_crash
from harness.failpoints import Action
from harness.pages import write_pages
from harness.server import ServerExitedError, send_signal
from harness.volume_model import apply_operation, execute_operation, read_volumes, run_operations
from harness.wait import wait_until

OPTIONS = {"volume": "main=64KiB", "wal_size": "33MiB", "pool_size": "64MiB", "workers": 1}
CHECKPOINT = ("CHECKPOINT",)
SETUP = [("RESIZE", "main", 8), ("WRITE", "main", range(8), 1), ("CREATE", "old", 2), CHECKPOINT]
OPERATIONS = [
    ("WRITE", "main", [1, 6], 2),
    ("RESIZE", "main", 3),
    ("RESIZE", "main", 300),
    ("WRITE", "main", [5, 299], 3),
    ("DELETE", "old"),
    ("CREATE", "new", 4),
    ("WRITE", "new", [2], 4),
    ("RENAME", "new", "old"),
]


@pytest.fixture
def server(file_system, create_server, sampled_modes):
    data_directory = file_system.mount_directory / "data"
    return create_server(**OPTIONS | sampled_modes, data_dir=data_directory).start()


def reset_volumes(client):
    volumes = read_volumes(client)
    deletions = [("DELETE", name) for name in volumes if name != "main"]
    return run_operations(client, volumes, deletions + SETUP)


def run_until_error(client, volumes, operations):
    """Returns the states that the volumes may have afterwards."""
    for operation in operations:
        next_volumes = apply_operation(volumes, operation)
        try:
            execute_operation(client, operation)
        except (redis.ResponseError, redis.ConnectionError):
            return [volumes, next_volumes]
        volumes = next_volumes
    return [volumes]


def checkpoint_and_lose_power(server, file_system):
    client = server.connect()
    wait_until(lambda: len(run_until_error(client, {}, [CHECKPOINT])) == 1, "a checkpoint")
    file_system.cut_power(0)
    restart_after_power_loss(server, file_system)


def test_operations_sync_only_the_log(server, file_system):
    client = server.connect()
    volumes = reset_volumes(client)
    patterns = ("*/volumes*", "*/catalog*", "*/manifest")
    rules = [file_system.add_rule("sync", path, "fail", errno.EIO, None) for path in patterns]
    volumes = run_operations(client, volumes, OPERATIONS)
    file_system.cut_power(0)
    for rule in rules:
        rule.remove()
    restart_after_power_loss(server, file_system)
    assert read_volumes(server.connect()) == volumes


@pytest.mark.parametrize(("operation", "seed"), [("write", 1), ("sync", 0), ("sync", 3)])
def test_power_loss_at_each_step_of_operations_and_their_checkpoint(
    server, file_system, operation, seed
):
    for skip_count in itertools.count():
        client = server.connect()
        volumes = reset_volumes(client)
        rule = file_system.add_rule(operation, "*", "cut_power", seed, skip_count=skip_count)
        allowed_states = run_until_error(client, volumes, [*OPERATIONS, CHECKPOINT])
        rule.remove()
        has_fired = rule.get_fire_count() != 0
        file_system.cut_power(seed)
        restart_after_power_loss(server, file_system)
        assert read_volumes(server.connect()) in allowed_states, f"{skip_count=}"
        if not has_fired:
            break
    assert skip_count > len(OPERATIONS)


def test_power_loss_at_each_sync_of_the_replay(server, file_system):
    for skip_count in itertools.count():
        client = server.connect()
        volumes = run_operations(client, reset_volumes(client), OPERATIONS)
        file_system.cut_power(0)
        server.kill()
        file_system.restore_power()
        rule = file_system.add_rule("sync", "*", "cut_power", skip_count, skip_count=skip_count)
        with contextlib.suppress(ServerExitedError):
            server.start()
        rule.remove()
        has_fired = rule.get_fire_count() != 0
        restart_after_power_loss(server, file_system)
        assert read_volumes(server.connect()) == volumes, f"{skip_count=}"
        if not has_fired:
            break
    assert skip_count > 8


def test_large_extension_after_a_truncation_survives_a_power_loss(server, file_system):
    client = server.connect()
    operations = [("RESIZE", "main", 3), ("RESIZE", "main", 17_000), ("RESIZE", "main", 17_500)]
    volumes = run_operations(client, reset_volumes(client), operations)
    checkpoint_and_lose_power(server, file_system)
    assert read_volumes(server.connect()) == volumes


@pytest.mark.parametrize("pattern", ["*.checksums", "*.pages", "*/catalog.0", "*/catalog.1"])
def test_failed_sync_keeps_the_records_in_the_log_until_it_succeeds(server, file_system, pattern):
    client = server.connect()
    volumes = reset_volumes(client)
    rule = file_system.add_rule("sync", pattern, "fail", errno.EIO, count=None)
    operations = [operation for operation in OPERATIONS if operation[0] != "WRITE"]
    volumes = run_operations(client, volumes, operations)
    with pytest.raises(redis.ResponseError, match="IOERR"):
        execute_operation(client, CHECKPOINT)
    rule.remove()
    checkpoint_and_lose_power(server, file_system)
    assert read_volumes(server.connect()) == volumes


@pytest.mark.parametrize("pattern", ["*.checksums", "*/catalog.0"])
def test_late_write_of_a_dead_checkpointer_undoes_no_operation(server, file_system, pattern):
    client = server.connect()
    volumes = reset_volumes(client)
    [pid] = server.get_pids("checkpointer")
    rule = file_system.add_rule("write", pattern, "delay", 2000)
    volumes = run_operations(client, volumes, [("RESIZE", "main", 10)])
    rule.wait_until_fired()
    send_signal(pid, signal.SIGKILL)
    volumes = run_operations(client, volumes, [*OPERATIONS, CHECKPOINT])
    rule.remove()
    server.restart(kill=True)
    assert read_volumes(server.connect()) == volumes


@pytest.mark.parametrize("pattern", ["*.pages", "*.checksums"])
def test_full_disk_leaves_no_file_and_no_record(server, file_system, pattern):
    def get_file_sizes():
        paths = (server.data_directory / "volumes").iterdir()
        return {path.name: path.stat().st_size for path in paths}

    client = server.connect()
    volumes = reset_volumes(client)
    file_sizes = get_file_sizes()
    rule = file_system.add_rule("allocate", pattern, "fail", errno.ENOSPC, count=None)
    for operation in [("CREATE", "new", 4), ("RESIZE", "main", 300)]:
        with pytest.raises(redis.ResponseError, match="No space left"):
            execute_operation(client, operation)
    assert get_file_sizes() == file_sizes
    volumes = run_operations(client, volumes, [("RESIZE", "main", 3), ("DELETE", "old")])
    server.restart(kill=True)
    rule.remove()
    assert read_volumes(server.connect()) == volumes


def test_deletion_ends_the_failing_checkpoints_that_filled_the_log(server, file_system):
    server.options["checkpoint_mode"] = "in-place"
    server.restart()
    client = server.connect()
    volumes = run_operations(client, reset_volumes(client), [("CREATE", "bad", 8192)])
    file_system.add_rule("write", "*/131074.pages", "fail", errno.EIO, count=None)
    first_page_numbers = itertools.count(step=64)
    for page_count in (64, 1):
        with pytest.raises(redis.ResponseError, match="IOERR"):
            for first in first_page_numbers:
                write_pages(client, range(first % 8192, first % 8192 + page_count), 1, "bad")
    with pytest.raises(redis.ResponseError, match="the log is full"):
        for page_count in range(9, 15):
            volumes = run_operations(client, volumes, [("RESIZE", "main", page_count)])
    volumes = run_operations(client, volumes, [("DELETE", "bad")])
    checkpoint_and_lose_power(server, file_system)
    assert read_volumes(server.connect()) == volumes


def test_tail_waits_for_a_record_that_the_checkpointer_has_not_received(start_server):
    options = {"checkpoint_start_percent": 0, "stall_timeout": "30s"}
    server = start_server(failpoints=True, **OPTIONS | options)
    rule = server.failpoints.arm("volume.before_completion", Action.STOP)
    client = server.connect()
    client.connection.send_command("VOLUME.CREATE", "visible", "8KiB")
    rule.wait_until_fired()
    volumes = read_volumes(server.connect())
    assert "visible" in volumes
    # A round is due at once. The second hit shows that it did not commit after the first.
    name = "volume_store.tail_awaits_unapplied_record"
    server.failpoints.arm(name, Action.SLEEP, count=2).wait_until_fired()
    time.sleep(1)
    server.restart(kill=True)
    assert read_volumes(server.connect()) == volumes


def test_crash_before_the_replayed_records_are_in_the_catalog(start_server):
    server = start_server(failpoints=True, **OPTIONS)
    client = server.connect()
    volumes = reset_volumes(client)
    server.failpoints.arm("volume.before_catalog_update", Action.KILL, count=1000)
    volumes = run_operations(client, volumes, OPERATIONS)
    server.kill()
    rule = server.failpoints.arm("volume_store.before_replayed_entries", Action.KILL_INSTANCE)
    server.launch()
    restart_after_crash(server, rule)
    assert read_volumes(server.connect()) == volumes


def test_truncation_removes_the_guard_block_during_a_checkpoint(server, file_system):
    client = server.connect()
    large_volume = [("RESIZE", "main", 1024), ("WRITE", "main", [0], 1), CHECKPOINT]
    volumes = run_operations(
        client, reset_volumes(client), [*large_volume, ("WRITE", "main", [1], 2)]
    )
    # The truncation is published while the checkpoint reads the first checksum blocks.
    log_rule = file_system.add_rule("write", "*/wal", "delay", 300)
    read_rule = file_system.add_rule("read", "*.checksums", "delay", 600, count=None)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        truncation = executor.submit(
            run_operations, server.connect(), volumes, [("RESIZE", "main", 8)]
        )
        log_rule.wait_until_fired()
        execute_operation(client, CHECKPOINT)
    read_rule.remove()
    volumes = run_operations(client, truncation.result(), [("WRITE", "old", [1], 3), CHECKPOINT])
    server.restart()
    assert read_volumes(server.connect()) == volumes
