"""Which commit cycle `--shared-flush auto` chooses on real file systems, and what it saves."""

import os
import subprocess
from pathlib import Path

import pytest

from fault.commit_cycles import (
    SEPARATE_SYNCS,
    SEPARATE_WITNESS,
    SHARED_FLUSH,
    wait_for_commit_cycle,
)
from harness.log_file import SMALL_LOG_OPTIONS
from harness.loop_device import get_mount_column
from harness.pages import write_pages

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")

WRITE_COUNT = 200


@pytest.fixture
def options(small_disk):
    return SMALL_LOG_OPTIONS | {
        "wal_dir": small_disk.path / "log",
        "state_dir": small_disk.path / "state",
    }


def count_flushes(mount_path):
    device_name = Path(get_mount_column(mount_path, "SOURCE")).name
    return int(Path(f"/sys/block/{device_name}/stat").read_text().split()[15])


def measure_flushes_per_write(server, commit_cycle, mount_path):
    client = server.start().connect()
    write_pages(client, [0])
    wait_for_commit_cycle(server, commit_cycle)
    initial_count = count_flushes(mount_path)
    for page_number in range(WRITE_COUNT):
        write_pages(client, [page_number])
    flush_count = count_flushes(mount_path) - initial_count
    assert server.get_status()["commit_cycle"] == commit_cycle
    server.stop()
    print(f"{commit_cycle}: {flush_count / WRITE_COUNT} flushes per write")
    return flush_count / WRITE_COUNT


@pytest.mark.parametrize("small_disk", ["ext4", "xfs"], indirect=True)
def test_records_share_a_flush_of_the_device(small_disk, create_server, options):
    server = create_server(**options)
    shared_count = measure_flushes_per_write(server, SHARED_FLUSH, small_disk.path)
    server.options["shared_flush"] = "off"
    separate_count = measure_flushes_per_write(server, SEPARATE_SYNCS, small_disk.path)
    assert 2 <= shared_count < separate_count


@pytest.mark.parametrize("small_disk", ["ext4"], indirect=True)
def test_witness_on_another_disk_has_its_own_sync(small_disk, create_server, options):
    server = create_server(**options | {"state_dir": None})
    assert measure_flushes_per_write(server, SEPARATE_WITNESS, small_disk.path) >= 2


@pytest.mark.parametrize("small_disk", ["btrfs"], indirect=True)
def test_btrfs_syncs_each_file(small_disk, create_server, options):
    assert measure_flushes_per_write(create_server(**options), SEPARATE_SYNCS, small_disk.path) >= 2


@pytest.mark.parametrize("small_disk", ["ext4"], indirect=True)
def test_ext4_that_buffers_direct_writes_syncs_each_file(small_disk, create_server, options):
    image_path = small_disk.path.with_name("image")
    subprocess.run(["umount", small_disk.path], check=True)
    subprocess.run(["mount", "-o", "loop,data=journal", image_path, small_disk.path], check=True)
    assert measure_flushes_per_write(create_server(**options), SEPARATE_SYNCS, small_disk.path) >= 2


def test_unknown_file_system_syncs_each_file(file_system, start_server):
    directory = file_system.mount_directory
    server = start_server(
        **SMALL_LOG_OPTIONS, wal_dir=directory / "log", state_dir=directory / "state"
    )
    write_pages(server.connect(), [0])
    assert server.get_status()["commit_cycle"] == SEPARATE_SYNCS
