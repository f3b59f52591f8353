"""Each check accepts a correct record, and reports a falsified one."""

import contextlib
import math

import pytest

from history_check.checks import list_violations
from history_check.faults import Fault
from history_check.record import Outcome, RecordWriter, Request, load_record
from history_check.service_checks import check_delays
from history_check.workload import ATOMIC_SETS, add_read, get_private_pages, make_page

OK, REJECTED, UNKNOWN = Outcome
PRIVATE_PAGE = get_private_pages(0)[0]


def make_request(operation, start_time, outcome=OK, client="a", duration_s=0.5, **fields):
    """The start time is also the request_id."""
    end_time = start_time + duration_s
    return Request(start_time, client, operation, start_time, end_time, outcome, **fields)


def make_write(start_time, pages=(0,), **fields):
    return make_request("write", start_time, written_pages=pages, **fields)


def make_read(start_time, write_id, page=0, version=None, **fields):
    return make_request("read", start_time, reads=[(page, write_id, version)], **fields)


def make_fault(start_time, duration_s=0.5, is_group=False, **attributes):
    details = Fault(None, **attributes)._asdict() | {"port": 1, "is_group": is_group}
    return make_request("fault", start_time, duration_s=duration_s, details=details)


def make_size(start_time, generation, pool_bytes=64):
    details = {"generation": generation, "pool_bytes": pool_bytes, "port": 1}
    return make_request("get_size", start_time, details=details)


def make_resize(outcome, after, committed=(2, 128), process_generation=2):
    sizes = {"before": (1, 64), "after": after}
    details = {
        moment: {"generation": generation, "pool_bytes": pool_bytes, "start_token": 1}
        for moment, (generation, pool_bytes) in sizes.items()
    }
    details |= {"target_bytes": 128, "committed": list(committed), "has_automatic_resize": False}
    details["process_generations"] = [process_generation]
    return make_request("resize", 1, outcome, details=details)


def make_volume_change(start_time, command, outcome=OK, **details):
    return make_request(
        "change_volume", start_time, outcome, details=details | {"command": command}
    )


def make_listing(start_time, name="x", volume_id=1):
    rows = [{"name": name, "page_count": 2, "id": volume_id}] if name else []
    return make_request("list_volumes", start_time, details={"rows": rows})


DEFERRED = {"is_deferred": True, "sequence_id": 1}
CRASH = make_fault(2, may_lose_deferred_writes=True)
VOLUME = [make_volume_change(1, "VOLUME.CREATE", name="x", page_count=2), make_listing(2)]

# By name: the expected message, a correct record, and the requests that falsify it. They replace
# those with the same request_id.
CASES = {
    "lost_write": ("P1", [make_write(1), make_read(2, 1)], [make_read(3, 0)]),
    "rejected_write_is_read": (
        "P1",
        [make_write(1, outcome=UNKNOWN), make_read(2, 1)],
        [make_write(1, outcome=REJECTED)],
    ),
    "write_applies_after_its_fence": (
        "P1",
        [make_write(1, outcome=UNKNOWN), make_read(3, 0), make_read(4, 1)],
        [make_request("fence", 2)],
    ),
    "partly_applied_write": (
        "P1",
        [make_write(1, [0, 1], outcome=UNKNOWN), make_request("fence", 2), make_read(3, 0)],
        [make_read(4, 1, page=1)],
    ),
    "pipeline_keeps_only_a_later_write": (
        "P1",
        [
            make_write(1, outcome=UNKNOWN, sequence_id=1),
            make_write(2, [1], outcome=UNKNOWN, sequence_id=1),
            make_request("fence", 3),
            make_read(4, 0),
        ],
        [make_read(5, 2, page=1)],
    ),
    "write_survives_a_lost_one": (
        "write order",
        [make_write(1, outcome=REJECTED, sequence_id=1)],
        [make_write(2, [1], sequence_id=1)],
    ),
    "flushed_write_is_lost": (
        "P1",
        [make_write(1, **DEFERRED), CRASH, make_request("fence", 4), make_read(5, 0)],
        [make_request("flush", 3, sequence_id=1)],
    ),
    "deferred_write_is_lost_without_a_crash": (
        "P1",
        [make_write(1, **DEFERRED), CRASH, make_request("fence", 4), make_read(5, 0)],
        [make_fault(2)],
    ),
    "deferred_write_appears_late": (
        "P1",
        [make_write(1, **DEFERRED), make_fault(2, fails_io=True), make_read(3, 0), make_read(4, 1)],
        [CRASH],
    ),
    "deferred_write_appears_late_in_a_group": (
        "P1",
        [make_write(1, **DEFERRED), make_fault(2, fails_io=True), make_read(3, 0), make_read(4, 1)],
        [make_fault(2, is_group=True, fails_io=True)],
    ),
    "flushed_read_is_lost": (
        "P1",
        [
            make_write(1, client="b", outcome=UNKNOWN),
            make_read(3, 1, version=5, **DEFERRED),
            make_read(5, 0),
        ],
        [make_request("flush", 4, sequence_id=1)],
    ),
    "version_of_a_lost_write_repeats": (
        "repeats version",
        [make_write(1, written_versions=[5], **DEFERRED), make_write(3, written_versions=[6])],
        [make_write(3, written_versions=[5])],
    ),
    "write_applies_twice": (
        "twice",
        [make_write(1, written_versions=[5]), make_read(2, 1, version=5)],
        [make_read(2, 1, version=6)],
    ),
    "repair_without_a_read_error": (
        "twice",
        [
            make_write(1, written_versions=[5]),
            make_fault(2, fails_io=True, ends_lock_epoch=True),
            make_read(3, 1, version=7),
        ],
        [make_read(4, 1, version=8)],
    ),
    "version_decreases": (
        "returned to",
        [make_write(1, written_versions=[5]), make_write(2, written_versions=[6])],
        [make_write(2, written_versions=[4])],
    ),
    "condition_is_ignored": (
        "conditions",
        [make_write(1, written_versions=[5])],
        [make_write(2, written_versions=[6], expected_versions=[0])],
    ),
    "conflict_without_a_writer": (
        "conditions",
        [make_write(1, outcome=REJECTED, expected_versions=[0], error="CONFLICT")],
        [make_write(1, [PRIVATE_PAGE], outcome=REJECTED, expected_versions=[0], error="CONFLICT")],
    ),
    "partial_snapshot": (
        "transactions",
        [make_write(1, [0, 1], duration_s=1.9)],
        [make_request("transaction", 2, reads=[(0, 1, 5), (1, 0, 0)])],
    ),
    "stale_backup": (
        "P1",
        [make_write(2), make_request("backup", 1, reads=[(0, 0, None)])],
        [make_request("backup", 3, reads=[(0, 0, None)])],
    ),
    "backup_has_a_part_of_a_write": (
        "backups",
        [make_write(1, ATOMIC_SETS[0], outcome=UNKNOWN)],
        [make_request("backup", 2, reads=[(page, page % 2, None) for page in ATOMIC_SETS[0]])],
    ),
    "generation_decreases": (
        "P2",
        [make_size(1, 2), make_fault(2, replaces_disk=True), make_size(3, 1)],
        [make_fault(2)],
    ),
    "generation_has_two_sizes": ("P2", [make_size(1, 2)], [make_size(2, 2, pool_bytes=128)]),
    "resize_commits_another_size": (
        "P2",
        [make_resize(OK, (2, 128))],
        [make_resize(OK, (2, 128), committed=(2, 64))],
    ),
    "process_misses_the_resize": (
        "P2",
        [make_resize(OK, (2, 128))],
        [make_resize(OK, (2, 128), process_generation=1)],
    ),
    "refusal_changes_the_size": (
        "P5",
        [make_resize(REJECTED, (1, 64))],
        [make_resize(REJECTED, (2, 128))],
    ),
    "failure_without_an_outage": (
        "P4",
        [make_fault(1, is_outage=True), make_request("read", 2, UNKNOWN, error="DISCONNECT")],
        [make_fault(1)],
    ),
    "damage_in_an_outage": (
        "P4",
        [make_fault(1, math.inf, is_outage=True, fails_io=True)],
        [make_request("read", 2, REJECTED, error="CORRUPT")],
    ),
    "slow_request": (
        "P4",
        [make_read(1, 0, duration_s=2.1), make_fault(2, delays_requests=True)],
        [make_fault(2)],
    ),
    "truncated_page_returns": (
        "volumes",
        [
            *VOLUME,
            make_volume_change(3, "MSET", pages=[1]),
            make_volume_change(4, "VOLUME.RESIZE", page_count=1),
            make_volume_change(5, "VOLUME.RESIZE", page_count=2),
            make_request("scan_volume", 6, details={"write_ids": [0, 0]}),
        ],
        [make_request("scan_volume", 6, details={"write_ids": [0, 3]})],
    ),
    "rename_is_lost": (
        "volumes",
        [*VOLUME, make_volume_change(3, "VOLUME.RENAME", UNKNOWN, name="y"), make_listing(4)],
        [make_volume_change(3, "VOLUME.RENAME", name="y")],
    ),
    "volume_id_repeats": (
        "volumes",
        [
            *VOLUME,
            make_volume_change(3, "VOLUME.DELETE"),
            make_listing(4, name=None),
            make_volume_change(5, "VOLUME.CREATE", name="x", page_count=2),
            make_listing(6, volume_id=2),
        ],
        [make_listing(6)],
    ),
}


def check_record(requests):
    requests = sorted({entry.request_id: entry for entry in requests}.items())
    requests = [request for _, request in requests]
    return [*list_violations(requests), *check_delays(requests)]


@pytest.mark.parametrize("name", CASES)
def test_check_reports_only_the_falsified_record(name):
    expected_text, requests, falsified_requests = CASES[name]
    assert check_record(requests) == []
    assert any(expected_text in text for text in check_record(requests + falsified_requests))


@pytest.mark.parametrize(
    "page",
    [make_page(1, 7)[:4096] + make_page(1, 8)[4096:], make_page(2, 7)],
    ids=["torn", "moved"],
)
def test_wrong_bytes_are_reported(tmp_path, page):
    with contextlib.closing(RecordWriter(tmp_path, "a", 1)) as writer:
        add_read(writer, writer.begin_request("read", reads=[]), 1, page)
    [message] = list_violations(load_record(tmp_path))
    assert "torn or misplaced" in message
