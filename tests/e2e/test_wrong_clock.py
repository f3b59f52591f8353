"""A wrong system clock at the creation of an instance, at a backup or at a restore."""

import os
import shutil
from pathlib import Path

import pytest

from harness.binaries import run_cli
from harness.pages import make_page, read_write_ids

PAST = "@1970-01-02 00:00:00"
FUTURE = "+20y"
FAR_FUTURE = "@2200-01-01 00:00:00"
SMALL_SERVER_OPTIONS = {"volume": "main=1MiB", "wal_size": "33MiB", "workers": 1}


def make_environment(clock):
    if clock is None:
        return os.environ
    [library_path] = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    return os.environ | {
        "LD_PRELOAD": str(library_path),
        "FAKETIME": clock,
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "NO_FAKE_STAT": "1",
    }


@pytest.mark.parametrize(
    ("creation_clock", "backup_clock", "restore_clock"),
    [
        (PAST, None, None),
        (FUTURE, None, None),
        (None, FUTURE, None),
        (None, FAR_FUTURE, None),
        (None, None, PAST),
        (None, None, FUTURE),
        (None, None, FAR_FUTURE),
    ],
)
def test_backup_is_restored_and_repeats_no_version(
    create_server, tmp_path, creation_clock, backup_clock, restore_clock
):
    server = create_server(**SMALL_SERVER_OPTIONS).start(env=make_environment(creation_clock))
    server.execute_command("PAGE.SET", "main:0", make_page(0))
    used_versions = []

    def create_backup(name, clock):
        server.run_cli("backup", tmp_path / name, env=make_environment(clock))
        return server.execute_command("PAGE.SET", "main:1", make_page(1))

    def restore_and_write(name, clock):
        server.kill()
        shutil.rmtree(server.data_directory)
        arguments = ("restore", tmp_path / name, "--data-dir", server.data_directory)
        run_cli(*arguments, env=make_environment(clock))
        assert read_write_ids(server.start().connect(), [0]) == [1]
        version = server.execute_command("PAGE.SET", "main:1", make_page(1))
        assert version not in used_versions
        used_versions.append(version)
        return version

    lost_version = create_backup("first", backup_clock)
    for _ in range(2):
        assert restore_and_write("first", restore_clock) > lost_version
    lost_version = create_backup("second", None)
    assert lost_version < restore_and_write("second", None) < restore_and_write("second", None)


def test_history_keeps_the_order_of_resizes_when_the_clock_goes_back(create_server):
    server = create_server(**SMALL_SERVER_OPTIONS)
    generations = []
    for clock, size in [(FUTURE, "192MiB"), (None, "64MiB"), (PAST, "128MiB")]:
        server.start(env=make_environment(clock))
        generations.append(server.resize_pool(size)["generation"])
        assert [entry["generation"] for entry in server.get_history()] == generations
        server.stop()
