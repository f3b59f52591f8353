"""Another program that takes memory from the host or the cgroup of a server."""

import contextlib
import sys

from harness.pages import MIB
from harness.processes import start_process
from harness.wait import wait_until

_ALLOCATOR = """
import sys
blocks = []
for line in sys.stdin:
    blocks.append(b"x" * int(line))
    print(flush=True)
"""


@contextlib.contextmanager
def consume_memory(size_bytes, get_available_bytes, block_bytes=16 * MIB, command_prefix=()):
    """Holds `size_bytes` inside the block. Each allocation waits until three are available, so a
    server that does not shrink causes a timeout, and a slow one no OOM kill."""
    with start_process(*command_prefix, sys.executable, "-c", _ALLOCATOR) as process:
        for _ in range(size_bytes // block_bytes):
            wait_until(lambda: get_available_bytes() >= 3 * block_bytes, "available memory")
            print(block_bytes, file=process.stdin, flush=True)
            assert process.stdout.readline() == "\n"
        yield process
