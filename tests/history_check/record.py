"""The record of a run: one file per client process, which outlasts a SIGKILL of that process."""

import dataclasses
import enum
import itertools
import json
import math
import os
import time


class Outcome(enum.StrEnum):
    OK = "ok"
    REJECTED = "rejected"  # The reply says that the request had no effect.
    UNKNOWN = "unknown"


@dataclasses.dataclass(slots=True)
class Request:
    """A request, or a fault. Times are from time.monotonic().

    `request_id` is also the write_id in each of `written_pages`. No request of a sequence may take
    effect without the earlier ones. `reads` has rows of page_number, write_id and version or None.
    """

    request_id: int
    client: str
    operation: str
    start_time: float
    end_time: float = math.inf
    outcome: Outcome = Outcome.UNKNOWN
    error: str | None = None
    written_pages: list = ()
    written_versions: list = ()
    expected_versions: list = ()
    reads: list = ()
    sequence_id: int | None = None
    is_deferred: bool = False
    details: dict | None = None


_FIELD_NAMES = [field.name for field in dataclasses.fields(Request)]


class RecordWriter:
    """`process_index` is unique in a run, and `client` is shared with the process's successors."""

    def __init__(self, directory, client, process_index):
        self.client = client
        self._ids = itertools.count(process_index << 32 | 1)
        self._descriptor = os.open(directory / f"{process_index}.jsonl", os.O_WRONLY | os.O_CREAT)

    def allocate_id(self):
        return next(self._ids)

    def begin_request(self, operation, **fields):
        request = Request(self.allocate_id(), self.client, operation, time.monotonic(), **fields)
        if request.written_pages or request.details:
            self._append_line(request)
        return request

    def end_request(self, request, outcome=Outcome.OK, error=None):
        request.end_time, request.outcome, request.error = time.monotonic(), outcome, error
        self._append_line(request)

    def report_violation(self, message):
        """Records a reply that is wrong by itself."""
        self.end_request(self.begin_request("violation"), error=message)

    def close(self):
        os.close(self._descriptor)

    def _append_line(self, request):
        values = [getattr(request, name) for name in _FIELD_NAMES]
        os.write(self._descriptor, json.dumps(values, separators=(",", ":")).encode() + b"\n")


def load_record(directory):
    """Returns the requests in the order of their starts. The last line of a request holds."""
    requests = {}
    for path in directory.glob("*.jsonl"):
        with path.open() as file:
            for line in file:
                if line.endswith("\n"):
                    request = Request(*json.loads(line))
                    requests[request.request_id] = request
    return sorted(requests.values(), key=lambda request: (request.start_time, request.request_id))
