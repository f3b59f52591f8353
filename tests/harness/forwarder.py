"""A TCP forwarder, which stands for a floating address or for a link that can be cut."""

import contextlib
import select
import socket
import socketserver
import threading


class Forwarder(socketserver.ThreadingTCPServer):
    """Inside a `with` block, forwards `address` to `target_port`, or to nothing if that is None.
    A change of `target_port` closes the open connections. A connection discards all data from
    the first read that contains `blocked_bytes` on, and sets `has_blocked`."""

    daemon_threads = True

    def __init__(self, target_port=None):
        super().__init__(("127.0.0.1", 0), None)
        self.address = f"127.0.0.1:{self.server_address[1]}"
        self.target_port = target_port
        self.blocked_bytes = None
        self.has_blocked = False

    def __enter__(self):
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()
        return self

    def __exit__(self, *_):
        self.target_port = None
        self.shutdown()
        self.server_close()

    def finish_request(self, source, _):
        port = self.target_port
        if port is None:
            return
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)) as target:
            receivers = {source: target, target: source}
            for connection in receivers:
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            is_blocked = False
            while self.target_port == port:
                for sender in select.select(list(receivers), [], [], 0.05)[0]:
                    data = sender.recv(1 << 20)
                    if not data or self.target_port != port:
                        return
                    blocked_bytes = self.blocked_bytes
                    if blocked_bytes and blocked_bytes in data:
                        is_blocked = self.has_blocked = True
                    if not is_blocked:
                        receivers[sender].sendall(data)
