"""Short runs of tests/history_check. Other tests bound the delays, so these do not."""

import tempfile
from pathlib import Path

import pytest

from history_check.checks import count_requests, list_violations
from history_check.record import load_record
from history_check.scenario import Scenario


@pytest.fixture
def directory():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        yield Path(name)


@pytest.mark.parametrize(
    ("member_count", "fault_names"),
    [
        (1, ["kill_process", "cut_power", "restart_in_place", "kill_client", "crash_node"]),
        (3, ["isolate_node", "cut_power", "promote_node"]),
    ],
    ids=["instance", "group"],
)
def test_record_keeps_every_promise(directory, fault_seed, member_count, fault_names):
    with Scenario(directory, fault_seed, member_count) as scenario:
        for name in fault_names:
            scenario.inject_faults([name])
        scenario.finish()
    requests = load_record(scenario.record_directory)
    print(count_requests(requests))
    assert scenario.list_crashes() + list_violations(requests) == []


def test_disk_that_returns_to_a_snapshot_with_its_witness_is_reported(directory, fault_seed):
    with Scenario(directory, fault_seed) as scenario:
        [node] = scenario.nodes
        node.cut_power(seed=0)
        node.save_snapshot()
        node.start()
        scenario.wait_for_write()
        node.cut_power(seed=0)
        node.replace_disk(uses_snapshot=True)
        node.remove_state_directory()
        node.start()
        scenario.read_all_pages()
    violations = list_violations(load_record(scenario.record_directory))
    assert any("is stale or a write is lost" in message for message in violations)
