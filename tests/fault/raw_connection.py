"""A RESP connection that sends and reads separately, and never reconnects."""

import contextlib
import socket
import ssl

from fault.recorded_connection import encode_command, read_reply
from harness.server_log import get_logged_port


class RawConnection(contextlib.AbstractContextManager):
    def __init__(self, server, transport="tcp"):
        self.socket = socket.socket(socket.AF_UNIX if transport == "unix" else socket.AF_INET)
        if transport == "tls":
            self.socket.connect(("127.0.0.1", get_logged_port(server, "TLS")))
            context = ssl.create_default_context(cafile=server.options["tls_certificate_file"])
            self.socket = context.wrap_socket(self.socket, server_hostname="127.0.0.1")
        else:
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

    def shut_down_output(self):
        socket.socket.shutdown(self.socket, socket.SHUT_WR)  # SSLSocket's would end TLS.

    def close(self):
        self._stream.close()
        self.socket.close()

    def __exit__(self, *exception):
        self.close()
