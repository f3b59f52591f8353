"""Derives from a record which writes have taken effect, by when, and which reads are binding."""

import bisect
import collections
import math

from history_check.record import Outcome


def list_faults(requests, attribute):
    """Returns the faults that have `attribute`, such as "is_outage"."""
    return [entry for entry in requests if entry.operation == "fault" and entry.details[attribute]]


def has_overlap(faults, start_time, end_time):
    return any(fault.start_time <= end_time and start_time <= fault.end_time for fault in faults)


class Effects:
    """`applied_ids` are the writes that have certainly taken effect. `confirmed_ids` are the
    successful requests that no crash may undo: all but backups and unflushed deferred ones."""

    def __init__(self, requests):
        self.writes = {entry.request_id: entry for entry in requests if entry.written_pages}
        self._fences = collections.defaultdict(list)
        for request in requests:
            if request.operation == "fence" and request.outcome == Outcome.OK:
                self._fences[request.client].append(request)
        self.confirmed_ids = self._find_confirmed_ids(requests)
        self._standalone_disk_faults = [
            fault for fault in list_faults(requests, "fails_io") if not fault.details["is_group"]
        ]
        self.applied_ids = self.confirmed_ids & self.writes.keys()
        for request in requests:
            if request.request_id in self.confirmed_ids:
                self.applied_ids.update(write_id for _, write_id, _ in request.reads)
        self.applied_ids &= self.writes.keys()
        self.skipped_writes = []  # Pairs of a rejected write and a later one that was applied.
        self._apply_sequence_prefixes()

    def may_be_abandoned(self, request):
        """A known issue: without a group, a log failure hides the deferred writes that are not
        durable, but the next start can still apply them."""
        return request.request_id not in self.confirmed_ids and has_overlap(
            self._standalone_disk_faults, request.start_time, self._get_fence_time(request)
        )

    def get_deadline(self, write):
        """Returns the time by which the write has taken effect, if it ever does."""
        is_decided = write.outcome == Outcome.OK and not self.may_be_abandoned(write)
        return write.end_time if is_decided else self._get_fence_time(write)

    def _get_fence_time(self, request):
        fences = self._fences[request.client]
        index = bisect.bisect(fences, request.start_time, key=lambda fence: fence.start_time)
        return fences[index].end_time if index < len(fences) else math.inf

    def _find_confirmed_ids(self, requests):
        crashes = list_faults(requests, "may_lose_deferred_writes")
        flushed_sequence_ids = {
            request.sequence_id
            for request in requests
            if request.operation == "flush" and request.outcome == Outcome.OK
        }

        def is_confirmed(request):
            if not request.is_deferred or request.sequence_id in flushed_sequence_ids:
                return True
            fence_time = self._get_fence_time(request)
            return fence_time < math.inf and not has_overlap(
                crashes, request.start_time, fence_time
            )

        return {
            request.request_id
            for request in requests
            if request.outcome == Outcome.OK
            and request.operation != "backup"
            and is_confirmed(request)
        }

    def _apply_sequence_prefixes(self):
        applied_successors = {}
        for write_id, write in reversed(self.writes.items()):
            if write.sequence_id is None or (write.error or "").startswith("CONFLICT"):
                continue
            successor = applied_successors.get(write.sequence_id)
            if successor and write.outcome == Outcome.REJECTED:
                self.skipped_writes.append((write, successor))
            elif successor:
                self.applied_ids.add(write_id)
            elif write_id in self.applied_ids:
                applied_successors[write.sequence_id] = write
