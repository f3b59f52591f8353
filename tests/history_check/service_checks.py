"""Checks P2, P4 and P5."""

import collections
import math

from harness.recorder import MAX_REQUEST_DURATION_S, Recorder, SizeObservation
from history_check.effects import has_overlap, list_faults
from history_check.record import Outcome

_NORMAL_ERRORS = "CONFLICT", "REFUSED", "ROLLEDBACK", "BUSY"
_OUTAGE_ERRORS = "DISCONNECT", "UNKNOWN", "OUTCOME_UNKNOWN", "UNAVAILABLE", "READONLY"
_DISK_ERRORS = "IOERR", "IO_ERROR"
_TIMED_OPERATIONS = "read", "write", "pin", "transaction", "flush", "get_size"


def check_generations(requests):
    """A node that gets an empty or older disk begins another series of generations."""
    replacements = list_faults(requests, "replaces_disk")
    recorders = collections.defaultdict(Recorder)
    for request in requests:
        if request.operation != "get_size" or request.outcome != Outcome.OK:
            continue
        port, times = request.details["port"], (request.start_time, request.end_time)
        faults = [fault for fault in replacements if fault.details["port"] == port]
        if not has_overlap(faults, *times):
            series = port, sum(fault.end_time < request.start_time for fault in faults)
            size = request.details["generation"], request.details["pool_bytes"]
            recorders[series].size_observations.append(SizeObservation(*size, *times))
    for recorder in recorders.values():
        yield from (f"P2: {message}" for message in recorder.list_violations())


def check_resizes(requests):
    for request in requests:
        details = request.details
        if request.operation != "resize" or "after" not in details:
            continue
        before, after = (
            [details[moment]["generation"], details[moment]["pool_bytes"]]
            for moment in ("before", "after")
        )
        expected = before
        if request.outcome == Outcome.OK:
            target_bytes = details["target_bytes"]
            expected = [before[0] + (target_bytes != before[1]), target_bytes]
            if details["committed"] != expected:
                yield f"P2: {request} did not commit {expected}"
            if min(details["process_generations"]) < expected[0]:
                yield f"P2: a process has not arrived at the generation of {request}"
        has_restarted = details["before"]["start_token"] != details["after"]["start_token"]
        if after != expected and not has_restarted and not details["has_automatic_resize"]:
            yield f"P5: the status is {after} instead of {expected} after {request}"


def check_errors(requests):
    """A client notices an outage by its next durable request. No fault here damages a page."""
    outages, disk_faults = list_faults(requests, "is_outage"), list_faults(requests, "fails_io")
    replacements = list_faults(requests, "replaces_disk")
    failovers = list_faults(requests, "ends_lock_epoch")
    success_times = collections.defaultdict(lambda: -math.inf)
    for request in requests:
        times = success_times[request.client], request.end_time
        handle_faults = replacements + failovers * request.client.startswith("locking")
        if request.operation == "violation":
            yield request.error
        elif request.outcome == Outcome.OK and not request.is_deferred:
            if request.operation != "get_size":
                success_times[request.client] = request.start_time
        elif request.error and not (
            request.error.startswith(_NORMAL_ERRORS)
            or (request.error.startswith(_OUTAGE_ERRORS) and has_overlap(outages, *times))
            or (request.error.startswith(_DISK_ERRORS) and has_overlap(disk_faults, *times))
            or (request.error.startswith("PROTOCOL_ERROR") and has_overlap(handle_faults, *times))
        ):
            yield f"P4: a request failed: {request}"


def check_delays(requests):
    """Requests that overlap an outage or a pause have no bound."""
    exemptions = list_faults(requests, "is_outage") + list_faults(requests, "delays_requests")
    for request in requests:
        duration_s = request.end_time - request.start_time
        if (
            request.operation in _TIMED_OPERATIONS
            and MAX_REQUEST_DURATION_S < duration_s < math.inf
            and not has_overlap(exemptions, request.start_time, request.end_time)
        ):
            yield f"P4: a request took {duration_s:.2f} s: {request}"
