"""A file system that a test can fill."""

import errno
import os
import shutil
import subprocess

from harness.pages import MIB

MKFS_OPTIONS = {"ext4": ["-m0", "-b4096"], "xfs": [], "btrfs": []}


def get_allocated_bytes(path):
    return path.stat().st_blocks * 512


class SmallDisk:
    def __init__(self, path):
        self.path = path
        self._filler_path = path / "filler"
        self._filler_path.touch()

    def get_free_bytes(self):
        subprocess.run(["sync", "--file-system", self.path], check=True)
        return shutil.disk_usage(self.path).free

    def fill_space(self):
        """Allocates until not even one block is free."""
        with self._filler_path.open("ab") as file:
            for _ in range(2):  # A sync can free more.
                self.get_free_bytes()
                size_bytes = 256 * MIB
                while size_bytes >= 4096:
                    try:
                        os.posix_fallocate(file.fileno(), file.seek(0, os.SEEK_END), size_bytes)
                    except OSError as error:
                        if error.errno != errno.ENOSPC:
                            raise
                        size_bytes //= 2

    def free_space(self):
        os.truncate(self._filler_path, 0)
        self.get_free_bytes()
