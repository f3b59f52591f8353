"""Mounts and controls the file system of tests/fault_file_system."""

import shutil
import subprocess
import threading

from harness.binaries import BUILD_DIRECTORY
from harness.wait import wait_until


class FaultRule:
    def __init__(self, file_system, index, description):
        self._file_system = file_system
        self._index = index
        self._description = description

    def get_fire_count(self):
        return self._file_system.execute_command("count", self._index)

    def wait_until_fired(self, timeout_s=30.0):
        wait_until(self.get_fire_count, self._description, timeout_s)

    def remove(self):
        """Also ends the delays that the rule has started."""
        self._file_system.execute_command("remove", self._index)


class FaultFileSystem:
    """`mount_directory` shows the files of `backing_directory`."""

    def __init__(self, directory):
        self.backing_directory = directory / "backing"
        self.mount_directory = directory / "mount"
        self.backing_directory.mkdir()
        self.mount_directory.mkdir()
        self._lock = threading.Lock()
        self._process = subprocess.Popen(
            [BUILD_DIRECTORY / "fault_file_system", self.backing_directory, self.mount_directory],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        self.restore_power()  # The reply shows that the mount exists.

    def execute_command(self, *words):
        with self._lock:
            print(*words, file=self._process.stdin, flush=True)
            reply = self._process.stdout.readline()
        assert reply.strip().isdigit(), f"fault_file_system replied {reply!r} to {words}"
        return int(reply)

    def add_rule(self, operation, pattern, action, argument=0, count=1, skip_count=0):
        """See tests/fault_file_system/fault_rules.h. With count=None, every match fires."""
        words = operation, pattern, action, argument, skip_count, count or 2**62
        return FaultRule(self, self.execute_command("add", *words), f"fault rule {words}")

    def share_flushes(self):
        """From now on, a sync flushes the data of every file, and a failed one discards it."""
        self.execute_command("share_flushes")

    def cut_power(self, seed):
        """Discards a subset of what is not synced. All I/O fails until restore_power()."""
        self.execute_command("cut_power", seed)

    def restore_power(self):
        """Files that were open at the power loss stay unusable."""
        self.execute_command("restore_power")

    def close(self):
        self._process.stdin.close()
        self._process.wait(60)
        shutil.rmtree(self.backing_directory)
