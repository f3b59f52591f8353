"""Applies every check to a record."""

import collections

from history_check.page_checks import check_pages
from history_check.record import Outcome
from history_check.service_checks import check_errors, check_generations, check_resizes
from history_check.volume_checks import check_volumes


def list_violations(requests):
    """Omits check_delays, whose result also depends on the host's other load."""
    checks = check_pages, check_volumes, check_generations, check_resizes, check_errors
    return [message for check in checks for message in check(requests)]


def count_requests(requests):
    """Returns what the record covers, by the kind of client, the operation and its outcome."""
    counts = collections.Counter()
    for request in requests:
        kind = request.client.partition("-")[0]
        counts[f"{kind}.{request.operation}.{request.outcome}"] += 1
        counts["read_pages"] += len(request.reads)
        counts["written_pages"] += len(request.written_pages) * (request.outcome == Outcome.OK)
    return dict(sorted(counts.items()))
