"""The fault file system injects the faults that the fault tests rely on."""

import concurrent.futures
import contextlib
import errno
import os
import time

import pytest

OLD_DATA = b"o" * 8192
NEW_DATA = b"n" * 8192


@pytest.fixture
def descriptor(file_system):
    """An open file that durably holds OLD_DATA."""
    (file_system.backing_directory / "file").write_bytes(OLD_DATA)
    with (file_system.mount_directory / "file").open("r+b") as file:
        yield file.fileno()


def read_stored_data(file_system):
    return (file_system.backing_directory / "file").read_bytes()


@pytest.mark.parametrize(
    ("action", "argument", "expected_data"),
    [
        pytest.param("tear", 512, NEW_DATA[:512] + OLD_DATA[512:], id="tear"),
        pytest.param("tear", 0, OLD_DATA, id="drop"),
        pytest.param("misplace", 4096, OLD_DATA[:4096] + NEW_DATA, id="misplace"),
    ],
)
def test_damaged_write_reports_success(file_system, descriptor, action, argument, expected_data):
    file_system.add_rule("write", "/file", action, argument)
    assert os.pwrite(descriptor, NEW_DATA, 0) == len(NEW_DATA)
    assert read_stored_data(file_system) == expected_data


def test_rule_fires_only_for_the_selected_occurrence(file_system, descriptor):
    other_rule = file_system.add_rule("write", "/other*", "fail", errno.EIO)
    rule = file_system.add_rule("write", "/f*", "fail", errno.ENOSPC, skip_count=1)
    os.pwrite(descriptor, NEW_DATA, 0)
    with pytest.raises(OSError, match="No space"):
        os.pwrite(descriptor, NEW_DATA, 0)
    os.pwrite(descriptor, NEW_DATA, 0)
    assert (rule.get_fire_count(), other_rule.get_fire_count()) == (1, 0)


def test_failed_sync_discards_the_data_and_the_next_sync_succeeds(file_system, descriptor):
    file_system.add_rule("sync", "*", "fail", errno.EIO)
    os.pwrite(descriptor, NEW_DATA, 0)
    with pytest.raises(OSError, match="Input/output"):
        os.fdatasync(descriptor)
    os.fdatasync(descriptor)
    assert read_stored_data(file_system) == OLD_DATA


@pytest.mark.parametrize("shares_flushes", [False, True])
@pytest.mark.parametrize("has_failed", [False, True])
def test_sync_covers_other_files_only_if_flushes_are_shared(
    file_system, descriptor, shares_flushes, has_failed
):
    if shares_flushes:
        file_system.share_flushes()
    if has_failed:
        file_system.add_rule("sync", "/other", "fail", errno.EIO)
    os.pwrite(descriptor, NEW_DATA, 0)
    with (file_system.mount_directory / "other").open("wb") as file, contextlib.suppress(OSError):
        os.fdatasync(file)
    if not has_failed:
        file_system.cut_power(seed=0)
    assert read_stored_data(file_system) == (OLD_DATA if has_failed == shares_flushes else NEW_DATA)


def test_delayed_read_returns_old_data_and_blocks_no_other_request(file_system, descriptor):
    rule = file_system.add_rule("read", "*", "delay_reply", 60_000)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        delayed_read = executor.submit(os.pread, descriptor, len(OLD_DATA), 0)
        rule.wait_until_fired()
        assert os.pread(descriptor, len(OLD_DATA), 0) == OLD_DATA
        os.pwrite(descriptor, NEW_DATA, 0)
        assert not delayed_read.done()
        rule.remove()
        assert delayed_read.result() == OLD_DATA


def test_throttle_limits_the_transfer_rate(file_system, descriptor):
    file_system.add_rule("write", "*", "throttle", 10 * len(NEW_DATA), count=None)
    start_time = time.monotonic()
    for _ in range(3):
        os.pwrite(descriptor, NEW_DATA, 0)
    assert time.monotonic() - start_time >= 0.3


def test_power_loss_keeps_a_subset_of_the_unsynced_sectors(file_system, descriptor):
    os.pwrite(descriptor, NEW_DATA, 0)
    file_system.cut_power(seed=1)
    file_system.restore_power()
    assert set(read_stored_data(file_system)) == set(b"on")
    with pytest.raises(OSError, match="Input/output"):
        os.pwrite(descriptor, NEW_DATA, 0)


def test_power_loss_keeps_only_what_was_synced(file_system, descriptor):
    os.pwrite(descriptor, NEW_DATA[:512], 0)
    os.fdatasync(descriptor)
    os.pwrite(descriptor, NEW_DATA[:512], 1024)
    os.pwritev(descriptor, [NEW_DATA[:512]], 512, os.RWF_DSYNC)
    (file_system.mount_directory / "unsynced_entry").touch()
    file_system.cut_power(seed=0)
    assert read_stored_data(file_system) == NEW_DATA[:1024] + OLD_DATA[1024:]
    assert os.listdir(file_system.backing_directory) == ["file"]
    with pytest.raises(OSError, match="Input/output"):
        (file_system.mount_directory / "unsynced_entry").read_bytes()


def test_power_loss_is_complete_once_its_rule_has_fired(file_system):
    path = file_system.mount_directory / "file"
    with concurrent.futures.ThreadPoolExecutor() as executor:
        for _ in range(100):
            rule = file_system.add_rule("write", "*", "cut_power")
            write = executor.submit(path.write_bytes, NEW_DATA * 128)
            while rule.get_fire_count() == 0:
                pass
            file_system.restore_power()
            assert write.exception().errno == errno.EIO
            assert os.listdir(file_system.mount_directory) == []
