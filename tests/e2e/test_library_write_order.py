"""Asynchronous writes beyond a channel's capacity keep their order and obey the fences."""

import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness.pages import ZERO_PAGE
from harness.wait import wait_until
from library.binding import Batch, Code, Handle, Operation, get_last_error
from library.scenario import SERVER_OPTIONS, pause_wal_writer
from library.sqlite_client import start_child

# A channel holds 128 writes and 1,024 pages.
with_overflowing_writes = pytest.mark.parametrize(
    "page_ranges",
    [[[number] for number in range(1000)], [range(600), range(600, 1200)]],
    ids=["many_writes", "many_pages"],
)


@pytest.fixture
def server(start_server):
    return start_server(**SERVER_OPTIONS, stall_timeout="60s")


def submit_writes(handle, page_ranges):
    batches = [Batch(handle.volume_id, numbers, sequence=1) for numbers in page_ranges]
    for batch in batches:
        handle.call_function("submit_request", Operation.WRITE, *batch.arguments, 0)
    return batches


def has_all_writes(handle, page_ranges):
    return all(handle.read_pages(numbers).has_sequence(1) for numbers in page_ranges)


@with_overflowing_writes
@pytest.mark.parametrize("is_own_fence", [True, False])
def test_fence_covers_every_submitted_write(server, page_ranges, is_own_fence):
    with Handle(server.socket_path) as writer, Handle(server.socket_path) as reader:
        _batches = submit_writes(writer, page_ranges)
        (writer if is_own_fence else reader).call_function("wait_for_writes")
        assert has_all_writes(reader, page_ranges)


@with_overflowing_writes
@pytest.mark.parametrize("is_killed", [True, False])
def test_submitted_writes_outlive_their_handle(server, page_ranges, is_killed):
    def submit_and_end():
        with Handle(server.socket_path) as writer:
            _batches = submit_writes(writer, page_ranges)
            if is_killed:
                os.kill(os.getpid(), signal.SIGKILL)

    start_child(submit_and_end).join()
    with Handle(server.socket_path) as reader:
        reader.call_function("wait_for_orphaned_writes")
        assert has_all_writes(reader, page_ranges)


@pytest.mark.parametrize("is_submitted_before_crash", [True, False])
def test_no_write_survives_a_lost_earlier_one(server, is_submitted_before_crash):
    with Handle(server.socket_path) as handle, ThreadPoolExecutor(max_workers=1) as executor:

        def submit_write(page_numbers, tag):
            return executor.submit(handle.submit_request, Operation.WRITE, page_numbers, 1, tag)

        def check_results():
            batch = Batch(handle.volume_id, [2000], sequence=1)
            assert handle.try_call("write_pages", *batch.arguments) == Code.BUSY
            assert "pagepool_poll_completions" in get_last_error()
            assert handle.poll_completions(0) == {1: Code.UNAVAILABLE, 2: Code.UNAVAILABLE}
            assert handle.read_page(0) == handle.read_page(2000) == ZERO_PAGE
            handle.call_function("write_pages", *batch.arguments)

        os.kill(*server.get_pids("wal_writer"), signal.SIGSTOP)
        _data_batch = submit_write(range(1024), tag=1).result()
        if is_submitted_before_crash:
            commit_write = submit_write([2000], tag=2)
            wait([commit_write], timeout=0.3)
        server.restart(kill=True)
        if not is_submitted_before_crash:
            commit_write = submit_write([2000], tag=2)
        commit_write.result()
        executor.submit(check_results).result()


def test_write_does_not_overtake_those_of_the_handles_exited_thread(server):
    with Handle(server.socket_path) as handle, ThreadPoolExecutor() as executor:
        batches = []

        def submit_old_writes():
            batches.extend(submit_writes(handle, [[0]] * 100))

        def write_new_page():
            for _ in range(0, len(batches), 16):
                assert handle.poll_completions(0) == {0: Code.OUTCOME_UNKNOWN}
            handle.write_pages([0], sequence=2)
            handle.call_function("wait_for_writes")
            assert handle.read_pages([0]).has_sequence(2)

        with pause_wal_writer(server):
            thread = threading.Thread(target=submit_old_writes)
            thread.start()
            wait_until(lambda: not os.path.exists(f"/proc/self/task/{thread.native_id}"))
            new_write = executor.submit(write_new_page)
            assert not wait([new_write], timeout=0.3).done
        new_write.result()
