"""The power fails, and the disk keeps a seeded subset of what was not synced."""

import contextlib
import itertools
import shutil

import pytest
import redis

from fault.commit_cycles import SEPARATE_SYNCS, SHARED_FLUSH
from fault.disk_faults import restart_after_power_loss
from harness.background import BackgroundLoop
from harness.load import VerifiedLoad
from harness.pages import MIB, read_write_ids, write_pages
from harness.resizer import Resizer
from harness.server import ServerExitedError
from harness.wait import wait_until

# They lose all, half, a twentieth and none of the unsynced sectors.
SEEDS = range(4)


# The many writes are divided among three cases, which keeps each far below the timeout. Shared
# flushes leave less to lose, so they have one case.
@pytest.mark.parametrize(
    ("commit_cycle", "operation", "seed", "first_count", "step"),
    [(SEPARATE_SYNCS, "write", 1, index, 3) for index in range(3)]
    + [(SEPARATE_SYNCS, "sync", seed, 0, 1) for seed in SEEDS]
    + [(SHARED_FLUSH, "sync", 1, 0, 1)],
)
def test_power_loss_at_each_step_of_the_first_start(
    file_system, create_fuse_server, operation, seed, first_count, step
):
    server = create_fuse_server(volume="main=1MiB", pool_size="64MiB", workers=1)
    for skip_count in itertools.count(first_count, step):
        shutil.rmtree(server.data_directory, ignore_errors=True)
        rule = file_system.add_rule(operation, "*", "cut_power", seed, skip_count=skip_count)
        server.launch()
        with contextlib.suppress(ServerExitedError):
            server.wait_until_ready()
        server.kill()
        rule.remove()
        if rule.get_fire_count() == 0:
            break
        file_system.restore_power()
        client = server.start().connect()
        write_pages(client, [1], write_id=7)
        assert read_write_ids(client, range(128)) == [0, 7] + [0] * 126
        server.kill()
    assert skip_count >= first_count + 3 * step


@pytest.mark.both_commit_cycles
@pytest.mark.parametrize("pattern", ["*/manifest", "*/history"])
def test_power_loss_at_each_write_of_a_commit(file_system, create_fuse_server, pattern):
    server = create_fuse_server().start()

    def interrupt_resize(seed, skip_count):
        """Returns whether the resize reached the write at which the power fails."""
        status = server.get_status()
        old_size = status["generation"], status["pool_bytes"]
        new_size = status["generation"] + 1, 192 * MIB - status["pool_bytes"]
        command = "POOL.RESIZE", new_size[1], "ID", f"request-{seed}-{skip_count}"
        client = server.connect()
        allowed_sizes = [old_size, new_size]
        with load.expect_outage(allows_io_errors=True):
            rule = file_system.add_rule("write", pattern, "cut_power", seed, skip_count=skip_count)
            client.connection.send_command(*command)
            wait_until(lambda: rule.get_fire_count() or client.connection.can_read(), "the commit")
            rule.remove()
            if client.connection.can_read():
                with contextlib.suppress(redis.ResponseError):
                    client.connection.read_response()
                    allowed_sizes = [new_size]
            file_system.cut_power(seed)
            restart_after_power_loss(server, file_system)
        status = server.get_status()
        assert (status["generation"], status["pool_bytes"]) in allowed_sizes
        outcome = server.resize_pool(new_size[1])
        assert (outcome["generation"], outcome["pool_bytes"]) == new_size
        load.wait_for_progress()
        return rule.get_fire_count() == 1

    with VerifiedLoad(server) as load:
        for seed in SEEDS:
            skip_count = 0
            while interrupt_resize(seed, skip_count):
                skip_count += 1
            assert skip_count >= 1


@pytest.mark.both_commit_cycles
@pytest.mark.parametrize(
    ("operation", "pattern"),
    [("write", "*/wal"), ("sync", "*.pages"), ("sync", "*.checksums"), ("write", "*/manifest")],
)
def test_power_loss_under_load_keeps_every_acknowledged_write(
    file_system, create_fuse_server, operation, pattern
):
    server = create_fuse_server().start()
    with VerifiedLoad(server) as load, Resizer(load, requires_commit=False):
        connection = load.connect()
        with BackgroundLoop(lambda: connection.execute_command("POOL.CHECKPOINT"), interval_s=0.2):
            for seed in SEEDS:
                with load.expect_outage(allows_io_errors=True):
                    file_system.add_rule(operation, pattern, "cut_power", seed).wait_until_fired()
                    restart_after_power_loss(server, file_system)
                load.read_all_pages()
