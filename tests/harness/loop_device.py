"""File systems on loop devices."""

import contextlib
import subprocess

from harness.wait import wait_until


@contextlib.contextmanager
def mount_image(image_path, size, mount_path, file_system_type="ext4", options=()):
    mount_path.mkdir()
    subprocess.run(["truncate", "--size", size, image_path], check=True)
    subprocess.run([f"mkfs.{file_system_type}", "-q", *options, image_path], check=True)
    subprocess.run(["mount", "-o", "loop", image_path, mount_path], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", mount_path], check=True)
        image_path.unlink()


def remount_image(image_path, mount_path):
    """Empties the caches of this file system alone."""
    # The kernel closes the files of an exited process's io_uring in the background.
    wait_until(lambda: subprocess.run(["umount", mount_path]).returncode == 0, "umount")
    subprocess.run(["mount", "-o", "loop", image_path, mount_path], check=True)


def get_mount_column(mount_path, column):
    command = ["findmnt", "--noheadings", "--output", column, mount_path]
    return subprocess.check_output(command, text=True).strip()
