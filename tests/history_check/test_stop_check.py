"""A stop may report lost deferred writes only while another fault blocks the node's commits."""

import contextlib
import math
from unittest.mock import Mock

import pytest

from history_check.faults import FAULTS
from history_check.links import ETCD, Network
from history_check.scenario import Scenario

LOSS_REPORT = "deferred writes may be lost"


@pytest.fixture
def stop_first_node(tmp_path, monkeypatch):
    def stop_node(
        member_count=3,
        min_copies=2,
        unavailable_indexes=(),
        delayed_directions=(),
        delay_s=math.inf,
        features="",
        exit_code=1,
        log=LOSS_REPORT,
    ):
        monkeypatch.setenv("PAGEPOOL_TEST_FEATURES", features)
        scenario = Scenario(tmp_path, 1, member_count, server_options={"min_copies": min_copies})
        nodes = scenario.nodes = [Mock() for _ in range(member_count)]
        nodes[0].process.wait.return_value = exit_code
        nodes[0].read_log.return_value = log
        scenario.unavailable_nodes = {nodes[index] for index in unavailable_indexes}
        scenario.cluster = Mock(network=Network(nodes))
        endpoints = dict(enumerate(nodes)) | {ETCD: ETCD}
        directions = [(endpoints[first], endpoints[second]) for first, second in delayed_directions]
        with contextlib.ExitStack() as stack:
            stack.enter_context(scenario.cluster.network.delay_links(directions, delay_s))
            stack.enter_context(FAULTS["stop_node"].inject(scenario, nodes[0]))

    return stop_node


@pytest.mark.parametrize(
    "arguments",
    [
        {"delayed_directions": [(0, 1), (2, 0)]},
        {"delayed_directions": [(0, 1), (0, ETCD)]},
        {"member_count": 2, "unavailable_indexes": [1]},
        {"member_count": 2, "min_copies": 1, "delayed_directions": [(0, 1)]},
        {"member_count": 2, "delayed_directions": [(0, 1), (1, 0)], "delay_s": 0.45},
        {"min_copies": 3, "unavailable_indexes": [1]},
    ],
    ids=str,
)
def test_loss_report_is_accepted_while_commits_are_blocked(stop_first_node, arguments):
    stop_first_node(**arguments)


@pytest.mark.parametrize(
    "arguments",
    [
        {},
        {"member_count": 1},
        {"unavailable_indexes": [1]},
        {"delayed_directions": [(0, 1)]},
        {"delayed_directions": [(1, 2), (0, ETCD)]},
        {"delayed_directions": [(0, 1), (0, ETCD)], "features": "packed_log,majority"},
        {"member_count": 2, "min_copies": 1, "unavailable_indexes": [1]},
        {"member_count": 2, "delayed_directions": [(0, 1), (1, 0)], "delay_s": 0.15},
    ],
    ids=str,
)
def test_loss_report_fails_while_commits_are_possible(stop_first_node, arguments):
    stop_first_node(exit_code=0, log="stopped", **arguments)
    with pytest.raises(AssertionError, match="no fault blocks its commits"):
        stop_first_node(**arguments)


@pytest.mark.parametrize(("exit_code", "log"), [(0, LOSS_REPORT), (1, "stopped")])
def test_exit_code_must_match_the_loss_report(stop_first_node, exit_code, log):
    with pytest.raises(AssertionError, match="exit code"):
        stop_first_node(member_count=2, unavailable_indexes=[1], exit_code=exit_code, log=log)
