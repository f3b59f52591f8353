"""Clients that use RESP. None sends a request twice."""

import json
import time

import redis

from harness.pages import MIB, PAGE_SIZE_BYTES, make_key, split_batches
from history_check.record import Outcome
from history_check.workload import (
    ATOMIC_SETS,
    COLD_PAGES,
    HOT_PAGES,
    PAGE_COUNT,
    SHARED_PAGES,
    add_read,
    choose_shared_pages,
    get_private_pages,
    make_page,
)

_DISCONNECT_ERRORS = redis.ConnectionError, redis.TimeoutError
_EXPECTED_ERRORS = "CONFLICT", "REFUSED", "ROLLEDBACK", "BUSY"


def classify_reply(reply):
    """Returns the outcome and the error."""
    if not isinstance(reply, Exception):
        return Outcome.OK, None
    if isinstance(reply, _DISCONNECT_ERRORS):
        return Outcome.UNKNOWN, f"DISCONNECT {reply}"
    if isinstance(reply, redis.ReadOnlyError):
        return Outcome.REJECTED, f"READONLY {reply}"
    if isinstance(reply, redis.exceptions.ExecAbortError):
        return Outcome.REJECTED, f"EXECABORT {reply}"
    return Outcome.UNKNOWN if str(reply).startswith("UNKNOWN") else Outcome.REJECTED, str(reply)


def build_write_command(request, volume="main"):
    command = ["MSET"]
    for page_number in request.written_pages:
        command += [make_key(page_number, volume), make_page(page_number, request.request_id)]
    return command


class RespClient:
    """Uses the first of `ports` that serves, and fences its old connection after each failure."""

    interval_s = 0.004

    def __init__(self, writer, generator, client_index, ports, timeout_s):
        self.writer = writer
        self.random = generator
        self.private_pages = get_private_pages(client_index)
        self._ports = ports
        self._timeout_s = timeout_s
        self._connection = None

    def run_step(self):
        """Returns whether it has sent its requests without a failure."""
        if self._connection is None and not self.connect():
            time.sleep(0.02)
            return False
        self.send_requests()
        return self._connection is not None

    def connect(self):
        self._connection = redis.Connection(
            "127.0.0.1", self.random.choice(self._ports), socket_timeout=self._timeout_s
        )
        fence = self.writer.begin_request("fence")
        name = self.writer.client
        # A member that does not serve also replies to CLIENT KILL, so GET must succeed too.
        commands = [
            ("CLIENT", "SETNAME", name),
            ("CLIENT", "KILL", "NAME", name),
            ("GET", "main:0"),
        ]
        if self.execute_request(fence, commands):
            self.read_pages(self.private_pages)
        return self._connection is not None

    def disconnect(self):
        if self._connection:
            self._connection.disconnect()
        self._connection = None

    def execute_commands(self, commands):
        """Returns a reply or an exception per command."""
        replies = []
        try:
            if self._connection is None:
                raise redis.ConnectionError("an earlier request has failed")
            self._connection.send_packed_command(self._connection.pack_commands(commands), False)
            for _ in commands:
                try:
                    replies.append(self._connection.read_response())
                except redis.ResponseError as error:
                    replies.append(error)
        except _DISCONNECT_ERRORS as error:
            replies += [error] * (len(commands) - len(replies))
        errors = [reply for reply in replies if isinstance(reply, Exception)]
        if not all(str(error).startswith(_EXPECTED_ERRORS) for error in errors):
            self.disconnect()
        return replies

    def execute_request(self, request, commands, parse_reply=lambda reply: None):
        """Records `commands` as one request with the last reply, and returns whether it is OK."""
        if self._connection is None:
            self.writer.end_request(request, Outcome.REJECTED, "DISCONNECT before the request")
            return False
        replies = self.execute_commands(commands)
        reply = replies[-1]
        if request.operation == "fence" or isinstance(reply, redis.exceptions.ExecAbortError):
            reply = next((entry for entry in replies if isinstance(entry, Exception)), reply)
        elif isinstance(reply, list):
            reply = next((entry for entry in reply if isinstance(entry, Exception)), reply)
        outcome, error = classify_reply(reply)
        if outcome == Outcome.OK:
            parse_reply(reply)
        self.writer.end_request(request, outcome, error)
        return outcome == Outcome.OK

    def read_pages(self, page_numbers, command=None):
        request = self.writer.begin_request("read", reads=[])

        def parse_pages(pages):
            for page_number, page in zip(page_numbers, pages, strict=True):
                add_read(self.writer, request, page_number, page)

        command = command or ["MGET", *map(make_key, page_numbers)]
        return self.execute_request(request, [command], parse_pages)

    def write_pages(self, page_numbers):
        request = self.writer.begin_request("write", written_pages=page_numbers)
        return self.execute_request(request, [build_write_command(request)])

    def send_requests(self):
        raise NotImplementedError


class MixedClient(RespClient):
    def send_requests(self):
        draw = self.random.random()
        if draw < 0.3:
            self.read_pages(choose_shared_pages(self.random, self.random.choice([1, 1, 8])))
        elif draw < 0.5:
            self.write_pages(choose_shared_pages(self.random, self.random.choice([1, 1, 6])))
        elif draw < 0.65:
            self._update_page(*choose_shared_pages(self.random, 1))
        elif draw < 0.7:
            self._update_page(self.random.choice(self.private_pages))
        elif draw < 0.78:
            self.write_pages(self.random.choice(ATOMIC_SETS))
        elif draw < 0.93:
            self._run_transaction(self.random.choice(ATOMIC_SETS), has_writes=draw < 0.83)
        else:
            self._run_pipeline()

    def _update_page(self, page_number):
        key = make_key(page_number)
        read = self.writer.begin_request("read", reads=[])
        self.execute_request(
            read,
            [("PAGE.GET", key)],
            lambda reply: add_read(self.writer, read, page_number, *reply),
        )
        if not read.reads:
            return
        version = read.reads[0][2]
        write = self.writer.begin_request(
            "write", written_pages=[page_number], expected_versions=[version], written_versions=[]
        )
        command = "PAGE.SET", key, make_page(page_number, write.request_id), "IFVERSION", version
        self.execute_request(write, [command], write.written_versions.append)

    def _run_transaction(self, page_numbers, has_writes):
        request = self.writer.begin_request(
            "transaction", written_pages=page_numbers * has_writes, reads=[], written_versions=[]
        )
        commands = [("PAGE.GET", make_key(page_number)) for page_number in page_numbers]
        commands += [
            ("PAGE.SET", make_key(page_number), make_page(page_number, request.request_id))
            for page_number in request.written_pages
        ]

        def parse_replies(replies):
            for page_number, reply in zip(page_numbers, replies, strict=False):
                add_read(self.writer, request, page_number, *reply)
            request.written_versions = replies[len(page_numbers) :]
            request.expected_versions = [
                reply[1] for reply in replies[: len(request.written_pages)]
            ]

        self.execute_request(request, [("MULTI",), *commands, ("EXEC",)], parse_replies)

    def _run_pipeline(self):
        sequence_id = self.writer.allocate_id()
        requests = [
            self.writer.begin_request("write", written_pages=[page], sequence_id=sequence_id)
            for page in self.private_pages
        ]
        replies = self.execute_commands(list(map(build_write_command, requests)))
        for request, reply in zip(requests, replies, strict=True):
            if isinstance(reply, redis.ResponseError):
                request.sequence_id = None  # Each command fails by itself.
            self.writer.end_request(request, *classify_reply(reply))


class BulkClient(RespClient):
    """Wraps the log, and makes checkpoints necessary."""

    interval_s = 0.025

    def send_requests(self):
        draw = self.random.random()
        first_page = self.random.randrange(len(SHARED_PAGES) - 1024)
        if draw < 0.02:
            self.write_pages(self.random.sample(COLD_PAGES, 32))
        elif draw < 0.5:
            self.write_pages(self.random.sample(SHARED_PAGES, self.random.randint(1, 160)))
        elif draw < 0.7:
            page_count = self.random.randint(1, 1024 if draw < 0.52 else 100)
            self.write_pages(list(range(first_page, first_page + page_count)))
        elif draw < 0.85:
            self.read_pages(self.random.sample(range(PAGE_COUNT), 64))
        elif draw < 0.995:
            command = "PAGE.SCAN", "main", first_page, 100
            self.read_pages(range(first_page, first_page + 100), command)
        else:
            self.execute_request(self.writer.begin_request("checkpoint"), [("POOL.CHECKPOINT",)])


class ReadingClient(RespClient):
    """No write blocks it, so it keeps reading from a primary that is cut off."""

    def send_requests(self):
        self.read_pages([self.random.choice(HOT_PAGES)])


class AuditClient(RespClient):
    """Reads every page between two faults, before later writes can hide a loss."""

    def send_requests(self):
        self.write_pages(self.private_pages)

    def read_all_pages(self):
        return self.run_step() and all(map(self.read_pages, split_batches(range(PAGE_COUNT), 512)))


class VolumeClient(RespClient):
    """Changes one volume of its own, which has one of two names, and observes each result."""

    interval_s = 0.03
    _NAMES = "scratch-a", "scratch-b"

    def send_requests(self):
        volume = self._observe_volume()
        if volume is None:
            return
        name, page_count = volume.get("name"), self.random.choice([1, 7, 40, 300])
        draw = self.random.random()
        if not volume:
            name = self.random.choice(self._NAMES)
            command = "VOLUME.CREATE", name, page_count * PAGE_SIZE_BYTES
            self._change_volume(command, name=name, page_count=page_count)
        elif draw < 0.65:
            page_numbers = self.random.choices(range(volume["page_count"]), k=12)
            request = self.writer.begin_request(
                "change_volume", details={"command": "MSET", "pages": sorted(set(page_numbers))}
            )
            pages = {number: make_page(number, request.request_id) for number in page_numbers}
            arguments = [word for n, page in pages.items() for word in (make_key(n, name), page)]
            self.execute_request(request, [["MSET", *arguments]])
        elif draw < 0.88:
            command = "VOLUME.RESIZE", name, page_count * PAGE_SIZE_BYTES
            self._change_volume(command, page_count=page_count)
        elif draw < 0.95:
            [new_name] = set(self._NAMES) - {name}
            self._change_volume(("VOLUME.RENAME", name, new_name), name=new_name)
        else:
            self._change_volume(("VOLUME.DELETE", name))

    def _change_volume(self, command, **details):
        details["command"] = command[0]
        self.execute_request(self.writer.begin_request("change_volume", details=details), [command])

    def _observe_volume(self):
        """Returns the volume's row of VOLUME.LIST, {} if it has none, and None after a failure."""
        listing = self.writer.begin_request("list_volumes")

        def parse_rows(reply):
            listing.details = {"rows": [row for row in json.loads(reply) if row["name"] != "main"]}

        if not self.execute_request(listing, [("VOLUME.LIST",)], parse_rows):
            return None
        if not listing.details["rows"]:
            return {}
        volume = listing.details["rows"][0]
        scan = self.writer.begin_request("scan_volume", reads=[])

        def parse_pages(pages):
            for page_number, page in enumerate(pages):
                add_read(self.writer, scan, page_number, page)
            scan.details, scan.reads = {"write_ids": [read[1] for read in scan.reads]}, ()

        command = "PAGE.SCAN", volume["name"], 0, volume["page_count"]
        return volume if self.execute_request(scan, [command], parse_pages) else None


class ResizeClient(RespClient):
    """Resizes the pool of one node, whatever its role. Nobody else requests resizes there."""

    interval_s = 0.25

    def connect(self):
        self._connection = redis.Connection("127.0.0.1", self._ports[0], socket_timeout=120)
        return True

    def send_requests(self):
        before = self._get_status()
        if before is None or before["is_resizing"]:
            return
        target_bytes = self.random.choice([64, 64, 128, 192, 384, 512]) * MIB
        details = {"before": before, "target_bytes": target_bytes}
        request = self.writer.begin_request("resize", details=details)
        command = "POOL.RESIZE", target_bytes, "ID", request.request_id
        command += "IFGENERATION", before["generation"]
        command += "TIMEOUT", self.random.choice([5, 30, 10_000, 10_000])

        def parse_outcome(reply):
            details["committed"] = [
                json.loads(reply)[name] for name in ("generation", "pool_bytes")
            ]

        self.execute_request(request, [command], parse_outcome)
        after = self._get_status()
        if after is None:
            return
        processes, history = self.execute_commands([("POOL.PROCESSES",), ("POOL.HISTORY",)])
        if self._connection is None:
            return
        details["after"] = after
        details["process_generations"] = sorted(
            {row["generation"] for row in json.loads(processes)}
        )
        details["has_automatic_resize"] = after["has_automatic_resize"] or any(
            row.get("cause") and row["generation"] > before["generation"]
            for row in json.loads(history)
        )
        self.writer.end_request(request, request.outcome, request.error)

    def _get_status(self):
        request = self.writer.begin_request("get_size")

        def parse_status(reply):
            status = json.loads(reply)
            names = "generation", "pool_bytes", "start_token"
            request.details = {name: status[name] for name in names} | {
                "port": self._ports[0],
                "is_resizing": status["resize"] is not None,
                "has_automatic_resize": bool((status["resize"] or {}).get("cause")),
            }

        self.execute_request(request, [("POOL.STATUS",)], parse_status)
        return request.details
