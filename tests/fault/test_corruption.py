"""The disk silently damages data: each reply is the right page or an error, never zeros."""

import errno

import pytest

from fault.disk_faults import flip_bit, wait_for_checkpoint
from fault.process_faults import crash_and_restart
from fault.target_volume import TargetVolume
from harness.load import VerifiedLoad
from harness.pages import MIB, PAGE_SIZE_BYTES, make_page
from harness.resizer import Resizer
from harness.server import ServerExitedError

BLOCK_SIZE_BYTES = 4096
CHECKPOINTED_PAGE = 3
LOGGED_PAGE = 5
SILENT_WRITE_FAULTS = [
    pytest.param("tear", 0, id="dropped"),
    pytest.param("tear", 512, id="torn"),
    pytest.param("misplace", PAGE_SIZE_BYTES, id="misplaced"),
]


@pytest.mark.parametrize(
    ("file_name", "offset_bytes", "expected_damaged_pages"),
    [
        ("pages", CHECKPOINTED_PAGE * PAGE_SIZE_BYTES + 100, [CHECKPOINTED_PAGE]),
        ("checksums", CHECKPOINTED_PAGE * 16, [CHECKPOINTED_PAGE]),
        # Offsets in the log are relative to the page image, which follows its batch's header.
        ("wal", 100, [LOGGED_PAGE]),
        ("wal", 76 - BLOCK_SIZE_BYTES, []),
        *[("manifest", block * BLOCK_SIZE_BYTES + 33, []) for block in range(6)],
        ("catalog.0", 256 + 24, []),
        ("catalog.1", 256 + 24, []),
        ("history", 20, []),
    ],
    ids=str,
)
def test_flipped_bit_damages_at_most_its_own_page(
    start_server, sampled_modes, file_name, offset_bytes, expected_damaged_pages
):
    server = start_server(**sampled_modes)
    volume = TargetVolume(server, page_count=16)
    volume.write_pages(write_id=1)
    is_volume_file = file_name in ("pages", "checksums")
    path = server.data_directory / (
        volume.get_file_name(file_name) if is_volume_file else file_name
    )
    with VerifiedLoad(server) as load:
        server.resize_pool(64 * MIB)
        server.execute_command("POOL.CHECKPOINT")
        volume.write_pages(2**60, [LOGGED_PAGE])
        volume.write_pages(2, [0])  # Its batch records that the previous one was durable.
        with load.expect_outage():
            server.kill_and_discard_pool()
            if file_name == "wal":
                log = path.read_bytes()
                image_offset = log.index(make_page(LOGGED_PAGE, 2**60))
                header_end = log.rindex(b"PPLB", 0, image_offset) + BLOCK_SIZE_BYTES // 2
                offset_bytes += image_offset if offset_bytes > 0 else header_end
            flip_bit(path, offset_bytes)
            server.start()
        with Resizer(load):
            assert volume.find_damaged_pages() == expected_damaged_pages
            server.execute_command("POOL.CHECKPOINT")
            crash_and_restart(load)
            assert volume.find_damaged_pages() == expected_damaged_pages
            assert all("type" in entry for entry in server.get_history())
            volume.write_pages(write_id=3)
            assert volume.find_damaged_pages() == []


@pytest.mark.parametrize(("action", "argument"), SILENT_WRITE_FAULTS)
@pytest.mark.parametrize("suffix", ["pages", "checksums"])
def test_damaged_checkpoint_write_is_never_served(
    file_system, create_fuse_server, suffix, action, argument
):
    server = create_fuse_server().start()
    volume = TargetVolume(server, page_count=1024)
    volume.write_pages(1, range(0, 1024, 2))  # The odd pages get their first write below.
    server.execute_command("POOL.CHECKPOINT")
    with VerifiedLoad(server) as load, Resizer(load, requires_commit=False):
        rule = file_system.add_rule("write", "*/" + volume.get_file_name(suffix), action, argument)
        volume.write_pages(2, range(64))
        wait_for_checkpoint(load)
        assert rule.get_fire_count() == 1
        volume.find_damaged_pages()
        crash_and_restart(load)
        assert len(volume.find_damaged_pages()) <= 512


@pytest.mark.parametrize(
    ("action", "argument"),
    [*SILENT_WRITE_FAULTS, pytest.param("misplace", -PAGE_SIZE_BYTES, id="misplaced_backwards")],
)
@pytest.mark.parametrize("runs_checkpoint", [False, True], ids=["in_log", "checkpointed"])
def test_damaged_log_write_is_never_served(
    file_system, create_fuse_server, runs_checkpoint, action, argument
):
    server = create_fuse_server().start()
    volume = TargetVolume(server, page_count=64)
    volume.write_pages(write_id=1)
    rule = file_system.add_rule("write", "*/wal", action, argument)
    for page_number in range(8):
        volume.write_pages(2, [page_number])
    assert rule.get_fire_count() == 1
    if runs_checkpoint:
        server.execute_command("POOL.CHECKPOINT")
    volume.find_damaged_pages()
    try:
        server.restart(kill=True)
    except ServerExitedError as error:
        assert not runs_checkpoint and server.process.returncode == 1
        assert "restore" in str(error)
    else:
        assert len(volume.find_damaged_pages()) <= 2


def test_failed_read_is_an_error_and_leaves_the_page_intact(file_system, create_fuse_server):
    server = create_fuse_server(pool_size="64MiB").start()
    volume = TargetVolume(server, page_count=10240)
    volume.write_pages(write_id=1)
    server.execute_command("POOL.CHECKPOINT")
    with VerifiedLoad(server) as load, Resizer(load):
        pattern = "*/" + volume.get_file_name("pages")
        rule = file_system.add_rule("read", pattern, "fail", errno.EIO, count=None)
        assert volume.find_damaged_pages() != []
        rule.remove()
        assert volume.find_damaged_pages() == []
