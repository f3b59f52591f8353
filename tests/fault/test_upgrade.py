"""The power fails during the first start on the data of release 0.1.0."""

import contextlib
import itertools
import os
import shutil
import subprocess

import pytest

from harness.binaries import REPOSITORY_DIRECTORY
from harness.pages import make_key
from harness.server import ServerExitedError
from harness.wait import wait_until

FIXTURE_DIRECTORY = REPOSITORY_DIRECTORY / "tests/fixtures/format_1"
EXPECTED_PAGES = [value * 4096 for value in (b"a", b"c", b"d", b"\0")]


def copy_durably(source_directory, target_directory):
    subprocess.run(["cp", "--recursive", source_directory, target_directory], check=True)
    for path in [*target_directory.rglob("*"), target_directory, target_directory.parent]:
        descriptor = os.open(path, os.O_RDONLY)
        os.fsync(descriptor)
        os.close(descriptor)


@pytest.mark.parametrize(("operation", "seed"), [("write", 1), ("sync", 0), ("sync", 3)])
def test_power_loss_at_each_step_of_an_upgrade(file_system, create_fuse_server, operation, seed):
    server = create_fuse_server(wal_size=None, pool_size="64MiB", workers=1)
    for skip_count in itertools.count():
        shutil.rmtree(server.data_directory, ignore_errors=True)
        copy_durably(FIXTURE_DIRECTORY / "data", server.data_directory)
        server.remove_host_witness()
        rule = file_system.add_rule(operation, "*", "cut_power", seed, skip_count=skip_count)
        with contextlib.suppress(ServerExitedError):
            server.start()
        server.kill()
        rule.remove()
        is_interrupted = rule.get_fire_count() == 1
        file_system.restore_power()
        assert server.start().connect().mget(map(make_key, range(4))) == EXPECTED_PAGES
        server.kill()
        if not is_interrupted:
            break
    assert skip_count >= 3


@pytest.mark.parametrize("pattern", ["*.checksums", "*/manifest"])
@pytest.mark.parametrize(("operation", "seed"), [("write", 1), ("sync", 0), ("sync", 3)])
def test_power_loss_before_the_first_file_version_is_stored(
    file_system, create_fuse_server, pattern, operation, seed
):
    server = create_fuse_server(wal_size=None, pool_size="64MiB", workers=1)

    def count_completions():
        return server.read_log().count("stored the first file version")

    def interrupt_upgrade(skip_count):
        shutil.rmtree(server.data_directory, ignore_errors=True)
        copy_durably(FIXTURE_DIRECTORY / "data", server.data_directory)
        server.remove_host_witness()
        rule = file_system.add_rule(operation, pattern, "cut_power", seed, skip_count=skip_count)
        completion_count = count_completions() if skip_count else 0
        with contextlib.suppress(ServerExitedError):
            server.start()
        wait_until(lambda: rule.get_fire_count() or count_completions() > completion_count)
        server.kill()
        rule.remove()
        return rule.get_fire_count() == 1

    for skip_count in itertools.count():
        is_interrupted = interrupt_upgrade(skip_count)
        file_system.restore_power()
        assert server.start().connect().mget(map(make_key, range(4))) == EXPECTED_PAGES
        server.kill()
        if not is_interrupted:
            break
    assert skip_count >= 1
