"""Records what clients send and receive, and checks the record against P1 to P4."""

import dataclasses
import math
import time
from typing import NamedTuple

import redis

from harness.history import find_violations
from harness.wait import wait_until

MAX_REQUEST_DURATION_S = 2.0  # P4
IO_ERRORS = ("IOERR", "UNKNOWN")
# The duration of these commands depends on the amount of data.
_UNBOUNDED_COMMANDS = ("POOL.RESIZE", "POOL.CHECKPOINT", "PAGE.SCAN")


class Request(NamedTuple):
    command: str
    connect_time: float
    start_time: float
    end_time: float
    error: Exception | None


class SizeObservation(NamedTuple):
    generation: int
    pool_bytes: int
    start_time: float
    end_time: float


@dataclasses.dataclass
class Exemption:
    """An interval in which a test has stopped the instance or its disk, so P4 does not apply."""

    allows_disconnect: bool
    start_time: float
    end_time: float = math.inf
    # A server outlives a simulated power loss of its disk for a moment.
    allows_io_errors: bool = False

    def excuses_error(self, request):
        if isinstance(request.error, redis.ConnectionError):
            return (
                self.allows_disconnect
                and self.get_overlap_s(request.connect_time, request.end_time) > 0
            )
        return (
            self.allows_io_errors
            and str(request.error).startswith(IO_ERRORS)
            and self.get_overlap_s(request.start_time, request.end_time) > 0
        )

    def get_overlap_s(self, start_time, end_time):
        return max(0.0, min(end_time, self.end_time) - max(start_time, self.start_time))


class Recorder:
    def __init__(self):
        self.operations = []
        self.requests = []
        self.size_observations = []
        self.exemptions = []
        self.violations = []  # Messages about replies that are wrong by themselves.

    def list_violations(self):
        return [
            *self.violations,
            *find_violations(self.operations),
            *self._find_generation_violations(),
            *self._find_request_violations(),
        ]

    def get_duration_s(self, request):
        """Returns the request's duration outside of exemptions."""
        times = request.start_time, request.end_time
        exempt_s = sum(exemption.get_overlap_s(*times) for exemption in self.exemptions)
        return request.end_time - request.start_time - exempt_s

    def _find_request_violations(self):
        for request in self.requests:
            if request.error and not any(entry.excuses_error(request) for entry in self.exemptions):
                yield f"request failed: {request}"
            if request.command in _UNBOUNDED_COMMANDS:
                continue
            if (duration_s := self.get_duration_s(request)) > MAX_REQUEST_DURATION_S:
                start_time = time.gmtime(request.start_time + time.time() - time.monotonic())
                yield (
                    f"slow request: {request.command} took {duration_s:.2f} s "
                    f"from {time.strftime('%T', start_time)} UTC"
                )

    def _find_generation_violations(self):
        first_observations = {}
        last_start_times = {}
        for observation in sorted(self.size_observations, key=lambda entry: entry.end_time):
            generation = observation.generation
            first = first_observations.setdefault(generation, observation)
            if observation.pool_bytes != first.pool_bytes:
                yield f"one generation has two sizes: {first} and {observation}"
            last_start_times[generation] = max(
                observation.start_time, last_start_times.get(generation, -math.inf)
            )
        older_start_time = -math.inf
        for generation, first in sorted(first_observations.items()):
            if first.end_time < older_start_time:
                yield f"the generation decreased after {first}"
            older_start_time = max(older_start_time, last_start_times[generation])


class RecordedConnection:
    """One connection that records each request. It never sends a request twice."""

    def __init__(self, server, recorder):
        self.last_request = None
        self._recorder = recorder
        self._connection = redis.Connection(
            "127.0.0.1", server.port, password=server.password, socket_timeout=90
        )
        self._connect_time = None
        self._connect()

    def execute_command(self, *arguments, expected_errors=()):
        """Returns the reply or the exception. `expected_errors` are prefixes of error replies that
        are not failures. After a disconnect, it returns once the server answers again."""
        [reply] = self.execute_pipeline([arguments], expected_errors)
        return reply

    def execute_pipeline(self, commands, expected_errors=()):
        """Like execute_command, with one reply per command. All are sent before any is read."""
        start_time = time.monotonic()
        replies = []
        try:
            self._connection.send_packed_command(self._connection.pack_commands(commands))
            for _ in commands:
                replies.append(self._read_reply())
        except redis.RedisError as error:
            replies += [error] * (len(commands) - len(replies))
        name = commands[0][0]
        self.last_request = Request(name, self._connect_time, start_time, time.monotonic(), None)
        if name not in _UNBOUNDED_COMMANDS:
            self._recorder.requests.append(self.last_request)
        for reply in replies:
            if isinstance(reply, Exception) and not str(reply).startswith(expected_errors):
                self._recorder.requests.append(self.last_request._replace(error=reply))
        if isinstance(replies[-1], redis.ConnectionError | redis.TimeoutError):
            self._connect()
        return replies

    def record_size(self, document):
        """Records the generation and size in `document`, which is the last reply."""
        times = self.last_request.start_time, self.last_request.end_time
        self._recorder.size_observations.append(
            SizeObservation(document["generation"], document["pool_bytes"], *times)
        )

    def _read_reply(self):
        try:
            return self._connection.read_response()
        except redis.ResponseError as error:
            return error

    def _connect(self):
        def try_connect():
            self._connect_time = time.monotonic()
            try:
                self._connection.send_command("PING")
                return self._connection.read_response()
            except redis.ConnectionError:
                return None

        wait_until(try_connect, "a connection to the server", timeout_s=90, interval_s=0.02)
