"""The log of an instance with segments: its slots, and their replacement after an abandonment."""

import errno
import time

import pytest
import redis

from fault.commit_cycles import (
    STUCK_DURATION_MS,
    get_backing_path,
    read_commit_lsn,
    read_witness_lsn,
    restart_host,
)
from fault.process_faults import wait_for_exit
from fault.test_witness_lowering import (
    abandon_witnessed_batch,
    replace_wal_writer,
    wait_for_resumption,
)
from harness.failpoints import Action
from harness.log_file import SMALL_LOG_OPTIONS, log_page
from harness.packed_log import BLOCK_SIZE_BYTES, FILLER, list_records, read_batch
from harness.pages import PAGE_SIZE_BYTES, make_key, make_page, read_write_ids, write_pages
from harness.wait import wait_until

SLOT_BLOCK_COUNT = 4128
SEGMENT_SIZE_BYTES = (SLOT_BLOCK_COUNT + 32) * BLOCK_SIZE_BYTES


@pytest.fixture(autouse=True)
def segments(packed_log, monkeypatch):
    monkeypatch.setenv("PAGEPOOL_TEST_FEATURES", "segments")


@pytest.fixture(params=["store", "wal_dir"])
def server(request, file_system, start_server):
    directory = file_system.mount_directory
    return start_server(
        **SMALL_LOG_OPTIONS,
        failpoints=True,
        data_dir=directory / "data",
        state_dir=directory / "state",
        wal_dir=directory / "log" if request.param == "wal_dir" else None,
    )


def get_slot_path(server):
    log_directory = server.options.get("wal_dir")
    return log_directory / "wal" if log_directory else server.data_directory / "volumes/store.0"


def read_slots(path):
    """Returns the batches of each slot that starts with a header, by slot number."""
    slots = {}
    with path.open("rb") as file:
        while len(segment := file.read(SEGMENT_SIZE_BYTES)) == SEGMENT_SIZE_BYTES:
            lsn = int.from_bytes(segment[56:64], "little")
            if not segment.startswith(b"PPL4") or lsn % SLOT_BLOCK_COUNT != 0:
                continue
            batches = slots[lsn // SLOT_BLOCK_COUNT] = []
            end_lsn = lsn + SLOT_BLOCK_COUNT
            while lsn < end_lsn:
                blocks = memoryview(segment)[lsn % SLOT_BLOCK_COUNT * BLOCK_SIZE_BYTES :]
                if not (batch := read_batch(blocks, lsn, PAGE_SIZE_BYTES)):
                    break
                batches.append(batch)
                lsn = batch.next_lsn
    return slots


def abandon_durable_batch(server, add_write_rule):
    """Page 0 has the write_id 1, and 2 in the batch. Returns the rule that keeps writes stopped."""
    log_page(server, 0, 1)
    rule = add_write_rule("*/wal_commit", "fail", errno.EIO)
    with pytest.raises(redis.ResponseError, match="UNKNOWN"):
        write_pages(server.connect(), [0], 2)
    return rule


def restart_after_the_crash(file_system, server, rule):
    rule.wait_until_fired()
    server.process.wait(30)
    file_system.cut_power(seed=3)  # It keeps every unsynced sector.
    restart_host(file_system, server)


def test_filler_ends_each_slot_and_the_slot_is_sealed_in_place(start_server):
    server = start_server(**SMALL_LOG_OPTIONS | {"volume": "main=64MiB"})
    client = server.connect()
    client.execute_command("POOL.CHECKPOINT")
    write_pages(client, [0])
    client.execute_command("POOL.CHECKPOINT")  # The next batch starts a slot.
    page_numbers = range(1, 2701)
    for index in range(0, len(page_numbers), 900):  # Two of these batches fit a slot.
        client.mset({make_key(page): make_page(page) for page in page_numbers[index : index + 900]})
    client.execute_command("POOL.CHECKPOINT")
    status = server.get_status()
    assert status["checkpoint_lsn"] % SLOT_BLOCK_COUNT == 0
    server.kill_and_discard_pool()

    slots = read_slots(get_slot_path(server))
    records = []
    for slot_number in (
        status["checkpoint_lsn"] // SLOT_BLOCK_COUNT - 2 + index for index in (0, 1)
    ):
        batches = slots[slot_number]
        assert batches[-1].kind == FILLER
        assert batches[-1].next_lsn == (slot_number + 1) * SLOT_BLOCK_COUNT
        assert len({batch.tag for batch in batches}) == 1
        records += list_records(batches)
    assert [record.page for record in records] == list(map(make_page, page_numbers))
    assert read_write_ids(server.start().connect(), range(2701)) == [1] * 2701


@pytest.mark.parametrize(
    "name",
    ["store.during_slot_replacement", "store.after_slot_copy", "store.after_slot_replacement"],
)
def test_replacement_survives_a_kill(file_system, server, add_write_rule, name):
    commit_rule = abandon_durable_batch(server, add_write_rule)
    rule = server.failpoints.arm(name, Action.KILL)
    commit_rule.remove()
    wait_for_exit(rule.wait_until_fired())
    wait_for_resumption(server)
    write_pages(server.connect(), [1], 3)
    file_system.cut_power(seed=0)
    restart_host(file_system, server)
    assert read_write_ids(server.connect(), [0, 1]) == [1, 3]


@pytest.mark.parametrize("replacement_count", [1, 2])
def test_abandoned_batch_does_not_return(file_system, server, add_write_rule, replacement_count):
    """The second replacement gives the slot its first segment again, which still has the batch."""
    commit_rule = abandon_durable_batch(server, add_write_rule)
    name = "store.after_slot_replacement"
    if replacement_count == 2:
        server.failpoints.arm(name, Action.KILL)
    rule = server.failpoints.arm(name, Action.KILL_INSTANCE)
    commit_rule.remove()
    restart_after_the_crash(file_system, server, rule)
    assert make_page(0, 2)[:64] in get_backing_path(get_slot_path(server)).read_bytes()
    assert read_write_ids(server.connect(), [0]) == [1]


def test_commit_record_is_lowered_before_the_replacement(file_system, server, add_write_rule):
    lsn = log_page(server, 0, 1) + 3
    stuck_rule = add_write_rule("*/wal_commit", "delay_reply", STUCK_DURATION_MS, count=1)
    commit_rule = add_write_rule("*/wal_commit", "fail", errno.EIO)
    with pytest.raises(redis.ResponseError, match="UNKNOWN"):
        write_pages(server.connect(), [0], 2)
    assert read_commit_lsn(server) > lsn
    rule = server.failpoints.arm("store.after_slot_replacement", Action.KILL_INSTANCE)
    stuck_rule.remove()
    commit_rule.remove()
    restart_after_the_crash(file_system, server, rule)
    assert read_write_ids(server.connect(), [0]) == [1]


def test_stuck_write_neither_delays_nor_undoes_the_replacement(file_system, server, add_write_rule):
    log_page(server, 0, 1)
    pattern = "*/" + get_slot_path(server).name
    stuck_rule = add_write_rule(pattern, "delay", STUCK_DURATION_MS, count=1)
    failure_rule = add_write_rule(pattern, "fail", errno.EIO)
    with pytest.raises(redis.ResponseError, match="UNKNOWN"):
        write_pages(server.connect(), [0], 2)
    failure_rule.remove()
    wait_for_resumption(server)
    write_pages(server.connect(), [1], 3)

    stuck_rule.remove()
    backing_path = get_backing_path(get_slot_path(server))
    wait_until(lambda: make_page(0, 2)[:64] in backing_path.read_bytes(), "the late write")
    file_system.cut_power(seed=3)
    restart_host(file_system, server)
    assert read_write_ids(server.connect(), [0, 1]) == [1, 3]


@pytest.mark.parametrize("is_replaced", [False, True], ids=["same", "successor"])
def test_replacement_waits_until_the_witness_is_lowered(
    file_system, server, add_write_rule, is_replaced
):
    lsn, state_rule, commit_rule = abandon_witnessed_batch(
        server, add_write_rule, lambda: add_write_rule("/state/*", "fail", errno.EIO)
    )
    state_rule.wait_until_fired()
    if is_replaced:
        replace_wal_writer(server)
    rule = server.failpoints.arm("store.after_slot_replacement", Action.KILL_INSTANCE)
    commit_rule.remove()
    time.sleep(0.7)  # A replacement is attempted every 0.2 s.
    assert (rule.fire_count, read_witness_lsn(server) > lsn) == (0, True)
    state_rule.remove()
    restart_after_the_crash(file_system, server, rule)
    assert read_write_ids(server.connect(), [0]) == [1]
