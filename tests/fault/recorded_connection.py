"""A RESP connection that records each exchange. Unlike redis-py, it can half-close."""

import dataclasses
import socket
import time

from harness.wait import wait_until


class ErrorReply(str):
    pass


@dataclasses.dataclass(frozen=True)
class Exchange:
    command_name: str
    connect_time: float
    end_time: float
    is_lost: bool


def encode_command(arguments):
    values = [value if isinstance(value, bytes) else str(value).encode() for value in arguments]
    return b"*%d\r\n" % len(values) + b"".join(b"$%d\r\n%s\r\n" % (len(v), v) for v in values)


def read_reply(stream):
    line = stream.readline()
    if not line.endswith(b"\r\n"):
        raise ConnectionError(f"the stream ended after {line!r}")
    kind, text = line[:1], line[1:-2]
    if kind == b"$":
        value = stream.read(int(text) + 2)
        if len(value) < int(text) + 2:
            raise ConnectionError("the stream ended in a bulk string")
        assert value.endswith(b"\r\n")
        return value[:-2]
    if kind == b"*":
        return [read_reply(stream) for _ in range(int(text))]
    if kind == b"%":
        return {read_reply(stream): read_reply(stream) for _ in range(int(text))}
    return {b"+": str, b"-": ErrorReply, b":": int}[kind](text.decode())


class RecordedConnection:
    """Connects on first use and after a loss, and then sends `login_command` first."""

    def __init__(self, port, exchanges, login_command):
        self._address = ("127.0.0.1", port)
        self._exchanges = exchanges
        self._login_command = login_command
        self._socket = None

    def execute_command(self, *arguments):
        """Returns the reply, or None if the connection was lost."""
        return (self.execute_pipeline([arguments]) or [None])[0]

    def execute_pipeline(self, commands, half_close=False):
        """Returns the replies, or None if the connection was lost."""
        login_commands = [] if self._socket else [self._login_command]
        wait_until(self._try_connect, f"a connection to {self._address}", 60)
        try:
            self._socket.sendall(b"".join(map(encode_command, login_commands + commands)))
            if half_close:
                self._socket.shutdown(socket.SHUT_WR)
            replies = [read_reply(self._stream) for _ in login_commands + commands]
            assert not half_close or self._stream.read() == b"", "bytes follow the last reply"
        except TimeoutError:
            raise
        except OSError:
            replies = None
        self._exchanges.append(
            Exchange(commands[0][0], self._connect_time, time.monotonic(), replies is None)
        )
        if half_close or replies is None:
            self._stream.close()
            self._socket.close()
            self._socket = None
        return replies and replies[len(login_commands) :]

    def _try_connect(self):
        if not self._socket:
            self._connect_time = time.monotonic()
            try:
                self._socket = socket.create_connection(self._address, timeout=90)
            except ConnectionError:
                return False
            self._stream = self._socket.makefile("rb")
        return True
