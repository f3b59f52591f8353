"""A background load whose every reply is checked. It shares no code with `pagepool bench`."""

import contextlib
import itertools
import json
import math
import random
import time

import redis

from harness.background import BackgroundLoop, HostProbe
from harness.history import Operation
from harness.pages import InvalidPageError, make_key, make_page, parse_write_id, split_batches
from harness.recorder import Exemption, RecordedConnection, Recorder

HOT_PAGE_COUNT = 16
_GROUP_PAGE_COUNT = 4


class PageClient:
    """Reads and writes pages of the volume "main", and records the operations."""

    _write_ids = itertools.count(1)

    def __init__(self, server, recorder):
        self._connection = RecordedConnection(server, recorder)
        self._recorder = recorder

    def read_pages(self, page_numbers):
        """Returns the write_id of each valid page."""
        keys = list(map(make_key, page_numbers))
        reply = self._connection.execute_command("GET" if len(keys) == 1 else "MGET", *keys)
        if isinstance(reply, Exception):
            return []
        return self._record_reads(page_numbers, [reply] if len(keys) == 1 else reply)

    def scan_pages(self, page_range):
        arguments = "PAGE.SCAN", "main", page_range.start, len(page_range)
        if not isinstance(reply := self._connection.execute_command(*arguments), Exception):
            self._record_reads(page_range, reply)

    def write_pages(self, page_numbers, expected_errors=()):
        write_id = next(self._write_ids)
        arguments = ["SET" if len(page_numbers) == 1 else "MSET"]
        for page_number in page_numbers:
            arguments += [make_key(page_number), make_page(page_number, write_id)]
        reply = self._connection.execute_command(*arguments, expected_errors=expected_errors)
        self._record_writes(page_numbers, write_id, reply)

    def update_private_page(self, page_number, expected_errors=()):
        """Nobody else writes the page, so a CONFLICT shows that the write was executed twice."""
        key = make_key(page_number)
        if isinstance(reply := self._connection.execute_command("PAGE.GET", key), Exception):
            return
        page, version = reply
        self._record_reads([page_number], [page])
        write_id = next(self._write_ids)
        arguments = "PAGE.SET", key, make_page(page_number, write_id), "IFVERSION", version
        reply = self._connection.execute_command(*arguments, expected_errors=expected_errors)
        self._record_writes([page_number], write_id, reply)
        if isinstance(reply, int) and reply <= version:
            self._recorder.violations.append(f"{key} went from version {version} to {reply}")

    def run_pipeline(self, shared_page, private_page, expected_errors=()):
        """Each read of the private page must return the write directly before it."""
        write_ids = [next(self._write_ids) for _ in range(2)]
        pages = shared_page, private_page
        commands = []
        for write_id in write_ids:
            commands += [("SET", make_key(page), make_page(page, write_id)) for page in pages]
            commands.append(("GET", make_key(private_page)))
        replies = iter(self._connection.execute_pipeline(commands, expected_errors))
        for write_id in write_ids:
            shared_reply, private_reply, page = itertools.islice(replies, 3)
            self._record_writes([shared_page], write_id, shared_reply)
            self._record_writes([private_page], write_id, private_reply)
            read_ids = self._record_reads([private_page], [page])
            if private_reply == b"OK" and read_ids not in ([], [write_id]):
                self._recorder.violations.append(f"pipeline wrote {write_id} and read {read_ids}")

    def _record_reads(self, page_numbers, pages):
        request = self._connection.last_request
        write_ids = []
        for page_number, page in zip(page_numbers, pages, strict=True):
            if isinstance(page, Exception):
                self._recorder.requests.append(request._replace(error=page))
                continue
            try:
                write_ids.append(parse_write_id(page_number, page))
            except InvalidPageError as error:
                self._recorder.violations.append(f"{request.command}: {error}")
                continue
            self._recorder.operations.append(
                Operation(page_number, write_ids[-1], False, request.start_time, request.end_time)
            )
        return write_ids

    def _record_writes(self, page_numbers, write_id, reply):
        request = self._connection.last_request
        is_acknowledged = not isinstance(reply, Exception)
        if is_acknowledged:
            end_time = request.end_time
        elif isinstance(reply, redis.ConnectionError):
            end_time = time.monotonic()  # The server answers again, so recovery has decided.
        else:
            end_time = math.inf
        self._recorder.operations.extend(
            Operation(page_number, write_id, True, request.start_time, end_time, is_acknowledged)
            for page_number in page_numbers
        )


class _MixedWorkload(BackgroundLoop):
    """One client. Half of its requests go to the hot pages, which all clients write."""

    def __init__(self, load, client_index, interval_s, write_errors):
        super().__init__(self._send_request, interval_s)
        self._load = load
        self._client = load.create_client()
        self._random = random.Random(client_index)
        self._write_errors = write_errors
        self._private_page = load.shared_page_count + client_index * (_GROUP_PAGE_COUNT + 1)
        self._group = range(self._private_page + 1, self._private_page + 1 + _GROUP_PAGE_COUNT)

    def _choose_pages(self, count):
        page_count = self._random.choice([HOT_PAGE_COUNT, self._load.shared_page_count])
        return self._random.sample(range(page_count), count)

    def _send_request(self):
        draw = self._random.random()
        if draw < 0.6:
            self._client.read_pages(self._choose_pages(1 if draw < 0.4 else 8))
        elif draw < 0.85:
            pages = self._choose_pages(1 if draw < 0.8 else 4)
            self._client.write_pages(pages, self._write_errors)
        elif draw < 0.88:
            [shared_page] = self._choose_pages(1)
            self._client.run_pipeline(shared_page, self._private_page, self._write_errors)
        elif draw < 0.93:
            self._client.update_private_page(self._private_page, self._write_errors)
        else:
            self._client.write_pages(self._group, self._write_errors)
            if len(set(write_ids := self._client.read_pages(self._group))) > 1:
                self._load.recorder.violations.append(f"partial MSET of {self._group}: {write_ids}")


class VerifiedLoad:
    """Runs clients and a status poller inside a `with` block, on a volume of unwritten pages.

    Entering writes each of `page_count` pages; the default exceeds a minimum-size pool. Leaving
    reads each of them and asserts that the whole record satisfies P1 to P4. `write_errors` are
    the prefixes of error replies that a write may get.
    """

    def __init__(self, server, page_count=10240, client_count=8, interval_s=0.01, write_errors=()):
        self.server = server
        self.page_count = page_count
        self.shared_page_count = page_count - client_count * (_GROUP_PAGE_COUNT + 1)
        self.recorder = Recorder()
        self._status_connection = self.connect()
        self._loops = [BackgroundLoop(self._poll_status, interval_s=0.02)] + [
            _MixedWorkload(self, index, interval_s, write_errors) for index in range(client_count)
        ]
        self._probes = [HostProbe(server.log_path.parent, syncs) for syncs in (False, True)]
        self._exit_stack = contextlib.ExitStack()

    def __enter__(self):
        self.write_all_pages()
        for loop in self._probes + self._loops:
            self._exit_stack.enter_context(loop)
        return self

    def __exit__(self, error_type, error, traceback):
        if error_type:
            self._exit_stack.__exit__(error_type, error, traceback)
            print(self._format_report(self.recorder.violations))
            return
        with self._exit_stack:
            self.wait_for_progress()
            self.read_all_pages()
        violations = self.recorder.list_violations()
        if violations:
            raise AssertionError(self._format_report(violations))
        print(self._format_report(violations))

    def connect(self):
        return RecordedConnection(self.server, self.recorder)

    def create_client(self):
        return PageClient(self.server, self.recorder)

    def write_all_pages(self):
        """Writes every page that is not private to one client."""
        client = self.create_client()
        for batch in split_batches(range(self.shared_page_count)):
            client.write_pages(batch)

    def read_all_pages(self):
        client = self.create_client()
        for batch in split_batches(range(self.page_count)):
            client.read_pages(batch)

    def wait_for_progress(self):
        """Waits until every client has sent a new request and received its reply."""
        for loop in self._loops:
            loop.wait_for_steps(1)

    @contextlib.contextmanager
    def expect_outage(self, allows_disconnect=True, allows_io_errors=False):
        """Time inside this block does not count as a request's delay."""
        exemption = Exemption(allows_disconnect, time.monotonic(), math.inf, allows_io_errors)
        self.recorder.exemptions.append(exemption)
        yield
        exemption.end_time = time.monotonic()

    def _poll_status(self):
        reply = self._status_connection.execute_command("POOL.STATUS")
        if not isinstance(reply, Exception):
            self._status_connection.record_size(json.loads(reply))

    def _format_report(self, violations):
        requests = list(self.recorder.requests)
        summary = (
            f"violation_count={len(violations)} request_count={len(requests)} "
            f"page_operation_count={len(self.recorder.operations)} "
            f"max_request_s={max(map(self.recorder.get_duration_s, requests)):.3f} "
            f"host_scheduling_gap_s={self._probes[0].max_gap_s:.2f} "
            f"host_sync_gap_s={self._probes[1].max_gap_s:.2f}"
        )
        return "\n".join([summary, *violations[:10]])
