"""Each checker of the harness reports the violations that it exists for."""

import itertools
import math
import random
import signal
import time

import pytest
import redis

from harness.history import Operation, find_violations
from harness.load import VerifiedLoad
from harness.pages import ZERO_PAGE, make_key, make_page
from harness.recorder import Exemption, Recorder, Request, SizeObservation
from harness.server import send_signal


def is_linearizable_by_search(operations):
    def is_legal(order):
        write_id = 0
        for operation in order:
            write_id = operation.write_id if operation.is_write else write_id
            if operation.write_id != write_id:
                return False
        pairs = itertools.combinations(order, 2)
        return all(first.start_time <= second.end_time for first, second in pairs)

    choices = [[[entry]] if entry.is_acknowledged else [[entry], []] for entry in operations]
    return any(
        is_legal(order)
        for subset in itertools.product(*choices)
        for order in itertools.permutations(sum(subset, []))
    )


def test_history_checker_agrees_with_exhaustive_search():
    generator = random.Random(1)

    def make_operation(write_id, is_write):
        start_time = generator.random()
        end_time = start_time + generator.random() * 0.6
        is_acknowledged = not is_write or generator.random() < 0.8
        return Operation(0, write_id, is_write, start_time, end_time, is_acknowledged)

    verdicts = []
    for _ in range(1500):
        operations = [make_operation(write_id, True) for write_id in (1, 2, 3)]
        operations += [make_operation(generator.randrange(4), False) for _ in range(3)]
        verdicts.append(is_linearizable_by_search(operations))
        assert (find_violations(operations) == []) == verdicts[-1], operations
    assert 100 < sum(verdicts) < 1400


@pytest.mark.parametrize(
    ("damage_page", "expected_message"),
    [
        pytest.param(lambda old, new: new[:-512] + old[-512:], "is torn", id="torn"),
        pytest.param(lambda old, new: old, "is stale or a write is lost", id="stale"),
        pytest.param(lambda old, new: ZERO_PAGE, "is stale or a write is lost", id="lost"),
        pytest.param(lambda old, new: make_page(6), "is misplaced", id="misplaced"),
        pytest.param(lambda old, new: make_page(5, 2**60), "had not been written", id="unwritten"),
    ],
)
def test_load_reports_an_injected_page(server, client, damage_page, expected_message):
    with (
        pytest.raises(AssertionError, match=expected_message),
        VerifiedLoad(server, page_count=64, client_count=0) as load,
    ):
        old_page = client.get(make_key(5))
        load.create_client().write_pages([5])
        client.set(make_key(5), damage_page(old_page, client.get(make_key(5))))


def test_load_reports_a_closed_connection(server):
    with pytest.raises(AssertionError, match="request failed"), VerifiedLoad(server, page_count=64):
        server.restart(kill=True)


def test_load_reports_a_slow_request(start_server):
    server = start_server(stall_timeout="60s")
    [pid] = server.get_pids("wal_writer")
    with pytest.raises(AssertionError, match="slow request"), VerifiedLoad(server, page_count=64):
        send_signal(pid, signal.SIGSTOP)
        time.sleep(3)
        send_signal(pid, signal.SIGCONT)


@pytest.mark.parametrize(
    ("second_observation", "expected_message"),
    [(SizeObservation(2, 128, 2, 3), "two sizes"), (SizeObservation(1, 128, 2, 3), "decreased")],
)
def test_recorder_reports_an_inconsistent_generation(second_observation, expected_message):
    recorder = Recorder()
    recorder.size_observations = [SizeObservation(2, 64, 0, 1), second_observation]
    [message] = recorder.list_violations()
    assert expected_message in message


def test_outage_excuses_a_disconnect_but_no_error_reply():
    recorder = Recorder()
    recorder.exemptions = [Exemption(True, 0, math.inf)]
    errors = redis.ConnectionError(), redis.ResponseError("IOERR")
    recorder.requests = [Request("GET", 0, 1, 2, error) for error in errors]
    [message] = recorder.list_violations()
    assert "IOERR" in message
