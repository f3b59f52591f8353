"""A RESP connection that sends and reads separately, and never reconnects."""

import contextlib
import socket

from fault.recorded_connection import encode_command, read_reply


class RawConnection(contextlib.AbstractContextManager):
    def __init__(self, server, transport="tcp"):
        self.socket = socket.socket(socket.AF_INET if transport == "tcp" else socket.AF_UNIX)
        self.socket.connect(
            ("127.0.0.1", server.port) if transport == "tcp" else str(server.socket_path)
        )
        self.socket.settimeout(60)
        self._stream = self.socket.makefile("rb")

    def send_commands(self, *commands):
        self.socket.sendall(b"".join(map(encode_command, commands)))

    def read_reply(self):
        return read_reply(self._stream)

    def execute_pipeline(self, *commands):
        self.send_commands(*commands)
        return [self.read_reply() for _ in commands]

    def execute_command(self, *arguments):
        return self.execute_pipeline(arguments)[0]

    def close(self):
        self._stream.close()
        self.socket.close()

    def __exit__(self, *exception):
        self.close()
