"""A release ends, and is not repeated, whatever the kernel answers."""

import subprocess
import time
from pathlib import Path

import pytest

from harness.pages import MIB
from harness.processes import get_pool_memory_bytes
from harness.wait import wait_until

# Counts the hole punches in DIRECTORY/punches, and fails them while DIRECTORY/fail exists. Like
# Linux 6.1.0, it also rejects a mapping that is not accessible.
KERNEL_SOURCE = r"""
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

int madvise(void* address, size_t size_bytes, int advice) {
  if (advice == MADV_REMOVE && size_bytes != 0) {
    const int counter = open(DIRECTORY "/punches", O_WRONLY | O_APPEND | O_CREAT, 0600);
    write(counter, ".", 1);
    close(counter);
    FILE* mappings = fopen("/proc/self/maps", "r");
    void* end = NULL;
    char write_flag = '-';
    while (end <= address && fscanf(mappings, "%*p-%p %*c%c%*[^\n]", &end, &write_flag) == 2) {}
    fclose(mappings);
    if (write_flag != 'w' || access(DIRECTORY "/fail", F_OK) == 0) return errno = EACCES, -1;
  }
  return syscall(SYS_madvise, address, size_bytes, advice);
}
"""


@pytest.fixture
def preload_command(tmp_path):
    path = tmp_path / "kernel.so"
    command = ["cc", "-w", "-shared", "-fPIC", f'-DDIRECTORY="{tmp_path}"', "-xc", "-", "-o", path]
    subprocess.run(command, input=KERNEL_SOURCE, text=True, check=True)
    return "env", f"LD_PRELOAD={path}", "ASAN_OPTIONS=verify_asan_link_order=0"


def test_holes_are_punched_through_a_writable_mapping(start_server, preload_command, tmp_path):
    server = start_server(pool_size="1088MiB", command_prefix=preload_command)
    server.resize_pool("64MiB")
    assert get_pool_memory_bytes(server.process.pid) == 64 * MIB
    assert (tmp_path / "punches").exists()
    assert "cannot release" not in server.read_log()


def test_failed_release_blocks_no_resize_and_is_completed_later(
    start_server, preload_command, tmp_path
):
    server = start_server(pool_size="256MiB", command_prefix=preload_command)
    (tmp_path / "fail").touch()
    for size_mib in [64, 128]:
        assert server.resize_pool(size_mib * MIB)["outcome"] == "committed"
        assert server.get_status()["release_pending_bytes"] == (256 - size_mib) * MIB
    (tmp_path / "fail").unlink()
    wait_until(lambda: server.get_status()["release_pending_bytes"] == 0)
    assert get_pool_memory_bytes(server.process.pid) == 128 * MIB


def test_overstated_segment_usage_causes_one_release(start_server, preload_command, tmp_path):
    table_path = tmp_path / "segments"
    table_path.touch()
    replace_table = f'mount --bind "{table_path}" /proc/sysvipc/shm && exec "$@"'
    prefix = "unshare", "--mount", "sh", "-c", replace_table, "sh", *preload_command
    server = start_server(pool_size="64MiB", command_prefix=prefix)
    # On some kernels, the rss column is 512 times too large for hugetlb.
    _, *rows = (line.split() for line in Path("/proc/sysvipc/shm").read_text().splitlines())
    table_path.write_text("".join(f"{' '.join(row[:14])} {int(row[14]) * 512} 0\n" for row in rows))
    server.resize_pool("128MiB")  # The table is read when the total of all segments changes.

    def has_stopped_punching():
        initial_punches = (tmp_path / "punches").read_text()
        time.sleep(0.5)
        return initial_punches == (tmp_path / "punches").read_text()

    wait_until(lambda: (tmp_path / "punches").exists())
    wait_until(has_stopped_punching, timeout_s=10)
