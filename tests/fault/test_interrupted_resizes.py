"""Threads and forks of an attached process follow resizes that are cancelled or taken over."""

import collections
import contextlib
import random
import signal
import time

import pytest
import redis

from fault.process_faults import signal_role
from harness.pages import MIB
from harness.processes import get_pool_memory_bytes
from library.scenario import SERVER_OPTIONS, fill_volume, finish_process, start_driver


def run_interrupted_resize(server, generator, request_id, killed_pids):
    """Returns the pool size that the outcome implies, and the kind of outcome."""
    old_bytes = server.get_status()["pool_bytes"]
    sizes_bytes = [count * 64 * MIB for count in (1, 2, 3, 6)]
    new_bytes = generator.choice([size for size in sizes_bytes if size != old_bytes])
    server.resize_pool(new_bytes, "ID", request_id, "NOWAIT")
    for action in generator.choice([[], ["kill"], ["cancel"], ["kill", "cancel"]]):
        time.sleep(generator.uniform(0, 0.03))
        if action == "kill":
            killed_pids.update(signal_role(server, "coordinator", signal.SIGKILL))
        else:
            with contextlib.suppress(redis.ResponseError):  # The commit may have begun.
                server.execute_command("POOL.CANCEL")
    direction = "grow" if new_bytes > old_bytes else "shrink"
    try:
        assert set(server.resize_pool(new_bytes, "ID", request_id)["killed_pids"]) <= killed_pids
    except redis.ResponseError as error:
        assert str(error).startswith("ROLLEDBACK reason_code=cancelled")
        return old_bytes, f"cancelled {direction}"
    return new_bytes, direction


@pytest.mark.parametrize(
    ("scenario", "huge_pages"), [("threads", "auto"), ("fork_during_calls", "off")]
)
def test_pool_has_exactly_its_committed_memory_and_correct_pages(
    start_server, request, fault_seed, scenario, huge_pages
):
    server = start_server(**SERVER_OPTIONS, huge_pages=huge_pages)
    fill_volume(server)
    generator = random.Random(fault_seed)
    outcome_counts = collections.Counter()
    killed_pids = set()
    with start_driver(server, scenario) as driver:
        for request_id in range(300 if request.config.getoption("--full-size") else 10):
            expected_bytes, outcome = run_interrupted_resize(
                server, generator, request_id, killed_pids
            )
            outcome_counts[outcome] += 1
            status = server.get_status()
            allocated_bytes = get_pool_memory_bytes(server.process.pid)
            assert allocated_bytes == status["pool_bytes"] == expected_bytes
        finish_process(driver)
    print(status["page_backing"], dict(outcome_counts))
