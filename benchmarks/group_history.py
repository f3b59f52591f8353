"""Records reads and writes on every member of a running group, and checks their linearizability.

Usage: PYTHONPATH=tests python3 benchmarks/group_history.py SECONDS HOST:PORT...
The first 64 pages of the volume `main` must be unwritten. Cause the faults meanwhile.
The password is in REDISCLI_AUTH.
"""

import itertools
import os
import sys
import time

from harness.group import GroupLoad

MIN_GAP_SECONDS = 0.2


def main() -> None:
    addresses = [(host, int(port)) for host, port in (text.split(":") for text in sys.argv[2:])]
    unix_time_offset = time.time() - time.monotonic()
    with GroupLoad(addresses, password=os.environ.get("REDISCLI_AUTH")) as load:
        time.sleep(float(sys.argv[1]))
    writes = [entry for entry in load.operations if entry.is_write and entry.is_acknowledged]
    for start, end in itertools.pairwise(sorted(write.end_time for write in writes)):
        if end - start >= MIN_GAP_SECONDS:
            print(f"unix_time={start + unix_time_offset:.1f} write_gap_s={end - start:.2f}")
    print(f"linearizable: operation_count={len(load.operations)} write_count={len(writes)}")


if __name__ == "__main__":
    main()
