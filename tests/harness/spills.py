"""Makes checkpoints write sorted runs to the spare file."""

import random

from harness.background import BackgroundLoop
from harness.pages import MIB, PAGE_SIZE_BYTES
from harness.wait import wait_until

SPARE_SIZE_BYTES = 8 * MIB
# Each scattered write goes to a run at once. The sweep starts when the spare file is almost full.
SPILLING_OPTIONS = {
    "checkpoint_mode": "sequential",
    "checkpoint_start_percent": 0,
    "spare_size": SPARE_SIZE_BYTES,
}


def wait_for_empty_log(server):
    """Waits until the writes so far have left the log, and returns the status."""
    durable_lsn = server.get_status()["durable_lsn"]
    wait_until(lambda: server.get_status()["checkpoint_lsn"] >= durable_lsn, "an empty log")
    return server.get_status()


def wait_for_runs(server):
    assert wait_for_empty_log(server)["spare_used_bytes"] > 0


class ScatteredWriter(BackgroundLoop):
    """Adds batches of random pages to a VerifiedLoad. Each eighth batch has consecutive pages,
    which go in place beside the runs."""

    def __init__(self, load):
        super().__init__(self._write_batch, interval_s=0.02)
        self._load = load
        self._client = load.create_client()
        self._random = random.Random(1)

    def wait_for_spare_reuse(self, reuse_count=2):
        """Only the sweep makes room for more pages than the spare file holds."""
        get_status = self._load.server.get_status
        page_count = reuse_count * SPARE_SIZE_BYTES // PAGE_SIZE_BYTES
        end_count = get_status()["spilled_page_count"] + page_count
        wait_until(lambda: get_status()["spilled_page_count"] > end_count, "spills", 60, 0.1)
        assert get_status()["spare_bytes"] <= SPARE_SIZE_BYTES

    def _write_batch(self):
        page_numbers = self._random.sample(range(self._load.shared_page_count - 64), 64)
        if self.step_count % 8 == 7:
            page_numbers = range(page_numbers[0], page_numbers[0] + 64)
        self._client.write_pages(page_numbers)
