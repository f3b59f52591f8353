"""Checks that the recorded operations on each page are linearizable.

Every write has a unique write_id, so no search is needed. A write and the reads that returned it
form a cluster, which any linearization must keep contiguous. Cluster A must precede cluster B if
an operation of A ended before an operation of B started. The history is linearizable if and only
if no read ends before its write starts and no two clusters must each precede the other.
"""

import bisect
import collections
import itertools
import math
from typing import NamedTuple


class Operation(NamedTuple):
    """Times are from time.monotonic(). A write without a reply has is_acknowledged=False: it
    takes effect before end_time or never."""

    page_number: int
    write_id: int
    is_write: bool
    start_time: float
    end_time: float
    is_acknowledged: bool = True


class _Cluster(NamedTuple):
    first_ended: Operation
    last_started: Operation


def find_violations(operations):
    """Returns one message per page whose history is not linearizable. Pages start as write_id 0."""
    operations_by_page = collections.defaultdict(list)
    for operation in operations:
        operations_by_page[operation.page_number].append(operation)
    messages = itertools.starmap(_find_page_violation, operations_by_page.items())
    return [message for message in messages if message]


def _find_page_violation(page_number, operations):
    members = {0: [Operation(page_number, 0, True, -math.inf, -math.inf)]}
    members |= {write.write_id: [write] for write in operations if write.is_write}
    for read in (operation for operation in operations if not operation.is_write):
        if read.write_id not in members or read.end_time < members[read.write_id][0].start_time:
            return f"page {page_number}: {read} returned a page that had not been written"
        members[read.write_id].append(read)

    clusters = [
        _Cluster(
            min(cluster, key=lambda operation: operation.end_time),
            max(cluster, key=lambda operation: operation.start_time),
        )
        for cluster in members.values()
        if cluster[0].is_acknowledged or len(cluster) > 1
    ]
    if conflict := _find_conflicting_clusters(clusters):
        older, newer = conflict
        return (
            f"page {page_number} is stale or a write is lost: {older.last_started} started after "
            f"{newer.first_ended} ended, but {newer.last_started} started after "
            f"{older.first_ended} ended"
        )
    return None


def _find_conflicting_clusters(clusters):
    clusters.sort(key=lambda cluster: cluster.first_ended.end_time)
    end_times = [cluster.first_ended.end_time for cluster in clusters]
    # Element i is the cluster with the latest start among clusters[0..i].
    latest_clusters = list(
        itertools.accumulate(
            clusters, lambda *pair: max(pair, key=lambda cluster: cluster.last_started.start_time)
        )
    )
    for index, newer in enumerate(clusters):
        if older_count := bisect.bisect_left(end_times, newer.last_started.start_time, hi=index):
            older = latest_clusters[older_count - 1]
            if newer.first_ended.end_time < older.last_started.start_time:
                return older, newer
    return None
