"""Checks P1 and P3, and the promises about versions, transactions and the order of writes."""

import bisect
import collections
import itertools
import math

from harness.history import Operation, find_violations
from history_check.effects import Effects, has_overlap, list_faults
from history_check.record import Outcome
from history_check.workload import ATOMIC_SETS, FIRST_PRIVATE_PAGE


def check_pages(requests):
    effects = Effects(requests)
    write_ids = _collect_versions(requests, effects)
    yield from _check_linearizability(requests, effects, write_ids)
    yield from _check_version_uniqueness(requests)
    yield from _check_repetitions(requests, effects, write_ids)
    yield from _check_version_order(requests, effects)
    yield from _check_conditions(effects, write_ids)
    yield from _check_snapshots(requests)
    for rejected, applied in effects.skipped_writes:
        yield f"write order: {applied} took effect after the loss of {rejected}"


def _list_versions(request):
    """Returns the rows of page_number, write_id and version that the request has shown."""
    pairs = zip(request.written_pages, request.written_versions, strict=False)
    rows = [row for row in request.reads if row[2] is not None]
    return rows + [(page_number, request.request_id, version) for page_number, version in pairs]


def _collect_versions(requests, effects):
    """Returns the write_id of each confirmed version, by page."""
    write_ids = collections.defaultdict(lambda: {0: 0})
    for request in requests:
        if request.request_id in effects.confirmed_ids:
            for page_number, write_id, version in _list_versions(request):
                write_ids[page_number][version] = write_id
    return write_ids


def _check_linearizability(requests, effects, write_ids):
    """A rejected write is left out, so a read that returns it is a violation. A partly applied
    write is one too, because all pages of a write count once any of them was read."""
    operations = []
    for request in requests:
        request_id, start_time = request.request_id, request.start_time
        if request_id in effects.applied_ids and request.outcome != Outcome.REJECTED:
            deadline = effects.get_deadline(request)
            operations += [
                Operation(page_number, request_id, True, start_time, deadline)
                for page_number in request.written_pages
            ]
        if request.operation == "backup":  # It can have writes that are not visible yet, or never.
            operations += [
                Operation(page_number, write_id, False, start_time, math.inf)
                for page_number, write_id, _ in request.reads
                if write_id in effects.applied_ids or write_id not in effects.writes
            ]
            continue
        is_confirmed = request_id in effects.confirmed_ids
        operations += [
            Operation(page_number, write_id, False, start_time, request.end_time)
            for page_number, write_id, version in request.reads
            if is_confirmed
            or (
                write_ids[page_number].get(version) == write_id
                and not effects.may_be_abandoned(request)
            )
        ]
    for message in find_violations(operations):
        yield f"P1, P3: {message}"


def _check_version_uniqueness(requests):
    """The version of a lost deferred write is not used again either."""
    first_write_ids = {}
    for request in requests:
        for page_number, write_id, version in _list_versions(request):
            first_write_id = first_write_ids.setdefault((page_number, version), write_id)
            if first_write_id != write_id or (version == 0 and write_id != 0):
                yield f"versions: page {page_number} repeats version {version} in {request}"


def _check_repetitions(requests, effects, write_ids):
    """A primary that outlives its disk for a moment repairs the pages that it cannot read. That
    gives the current bytes the next version, between the last sight of one and the first of the
    other."""
    faults = list_faults(requests, "fails_io") if list_faults(requests, "ends_lock_epoch") else []
    min_end_times, max_start_times = {}, {}
    for request in requests:
        if request.request_id in effects.confirmed_ids:
            for page_number, _, version in _list_versions(request):
                key = page_number, version
                min_end_times[key] = min(request.end_time, min_end_times.get(key, math.inf))
                max_start_times[key] = request.start_time
    for page_number, page_write_ids in write_ids.items():
        earlier_ids = {0}
        for previous, version in itertools.pairwise(sorted(page_write_ids)):
            write_id = page_write_ids[version]
            is_repair = page_write_ids[previous] == write_id and has_overlap(
                faults,
                max_start_times.get((page_number, previous), -math.inf),
                min_end_times[page_number, version],
            )
            if write_id in earlier_ids and not is_repair:
                yield f"versions: write_id={write_id} took effect twice on page {page_number}"
            earlier_ids.add(write_id)


def _check_version_order(requests, effects):
    observations = collections.defaultdict(list)
    for request in requests:
        if request.request_id in effects.confirmed_ids:
            for page_number, _, version in _list_versions(request):
                observations[page_number].append((-version, request.start_time, request.end_time))
    for page_number, rows in observations.items():
        min_end_time = math.inf  # Of the requests with higher versions.
        current_version, pending_end_time = None, math.inf
        for negated_version, start_time, end_time in sorted(rows):
            if negated_version != current_version:
                current_version, min_end_time = negated_version, pending_end_time
            pending_end_time = min(pending_end_time, end_time)
            if min_end_time < start_time:
                yield f"versions: page {page_number} returned to {-negated_version} at {start_time}"
                break


def _check_conditions(effects, write_ids):
    sorted_versions = {page_number: sorted(versions) for page_number, versions in write_ids.items()}
    for write_id, write in effects.writes.items():
        is_private = write.written_pages[0] >= FIRST_PRIVATE_PAGE
        if is_private and write.expected_versions and (write.error or "").startswith("CONFLICT"):
            yield f"conditions: no other client writes the page of {write}"
        if write_id not in effects.confirmed_ids:
            continue
        rows = write.written_pages, write.expected_versions, write.written_versions
        for page_number, expected_version, version in zip(*rows, strict=False):
            versions = sorted_versions[page_number]
            first, last = (
                bisect.bisect_left(versions, entry) for entry in (expected_version, version)
            )
            if len({write_ids[page_number][entry] for entry in versions[first:last]}) != 1:
                yield f"conditions: {write} replaced a later version than it expected"


def _check_snapshots(requests):
    for request in requests:
        if request.operation == "transaction" and len({read[1] for read in request.reads}) > 1:
            yield f"transactions: {request} read a part of a write"
        if request.operation == "backup":
            write_ids = {page_number: write_id for page_number, write_id, _ in request.reads}
            if any(len(set(map(write_ids.get, pages))) > 1 for pages in ATOMIC_SETS):
                yield f"backups: request_id={request.request_id} has a part of a write"
