"""On a full XFS, writes go on although extents and directory entries need space."""

import itertools
import time

from harness.log_file import SMALL_LOG_OPTIONS
from harness.loop_device import mount_image
from harness.pages import MIB, write_pages
from harness.small_disk import SmallDisk, get_allocated_bytes
from harness.wait import wait_until

VOLUME_PAGE_COUNT = 131072
EXTENT_RECORD_SIZE_BYTES = 16


def test_checkpoints_on_a_full_disk_free_space_for_their_extents(create_server, tmp_path_factory):
    directory = tmp_path_factory.mktemp("disk")
    with mount_image(directory / "image", "1400M", directory / "mount", "xfs"):
        disk = SmallDisk(directory / "mount")
        server = create_server(data_dir=disk.path / "data", volume="main=1GiB", workers=1).start()
        path = server.data_directory / "extent_reserve"
        wait_until(
            lambda: (
                path.exists()
                and get_allocated_bytes(path) >= 2 * VOLUME_PAGE_COUNT * EXTENT_RECORD_SIZE_BYTES
            ),
            "the reserve",
            timeout_s=10,
        )
        disk.fill_space()
        reserved_bytes = get_allocated_bytes(path)
        page_numbers = range(0, 8192, 2)  # Each adds two extents, in tree nodes that are half full.
        write_pages(server.connect(), page_numbers)
        server.execute_command("POOL.CHECKPOINT")
        needed_bytes = 4 * len(page_numbers) * EXTENT_RECORD_SIZE_BYTES
        wait_until(lambda: get_allocated_bytes(path) <= reserved_bytes - needed_bytes, "free space")
        assert get_allocated_bytes(path) > reserved_bytes - MIB
        for _ in range(3):  # Rewrites add no extent.
            write_pages(server.connect(), page_numbers)
            server.execute_command("POOL.CHECKPOINT")
        write_pages(server.connect(), range(8192, 16384, 2))
        server.execute_command("POOL.CHECKPOINT")
        wait_until(lambda: get_allocated_bytes(path) <= reserved_bytes - 2 * needed_bytes, "space")
        time.sleep(1.5)  # The server adjusts the file every second.
        assert get_allocated_bytes(path) > reserved_bytes - 3 * needed_bytes
        server.stop()


def test_start_refills_the_log_although_its_socket_took_a_block(create_server, tmp_path_factory):
    directory = tmp_path_factory.mktemp("disk")
    with mount_image(directory / "image", "512M", directory / "mount", "xfs"):
        disk = SmallDisk(directory / "mount")
        server = create_server(**SMALL_LOG_OPTIONS, data_dir=disk.path / "data").start()
        wait_until((server.data_directory / "history").exists, "the history file")
        server.stop()
        (server.data_directory / "reserve").unlink()
        (server.data_directory / "hot_pages").write_bytes(bytes(88))
        for index in itertools.count():  # Fills the room for entries in the directory's inode.
            path = server.data_directory / str(index)
            path.touch()
            if get_allocated_bytes(server.data_directory) != 0:
                path.unlink()
                break
        disk.fill_space()
        write_pages(server.start().connect(), range(1024))
        assert "cannot allocate" not in server.read_log()
        server.stop()
