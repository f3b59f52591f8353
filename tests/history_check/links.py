"""TCP links between the members of a group and to etcd, which can be cut or delayed one way."""

import collections
import contextlib
import math
import os
import queue
import socket
import socketserver
import struct
import threading
import time

ETCD = "etcd"
_NETLINK_SOCK_DIAG, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST = 4, 20, 1


def _get_peer_inode(connection):
    """Returns the inode of the other socket of a loopback connection, or 0; see sock_diag(7)."""
    ports = struct.pack(">HH", connection.getpeername()[1], connection.getsockname()[1])
    addresses = socket.inet_aton("127.0.0.1").ljust(16, b"\0") * 2
    request = struct.pack("BBxxi", socket.AF_INET, socket.IPPROTO_TCP, -1)
    request += ports + addresses + struct.pack("Iii", 0, -1, -1)
    header = struct.pack("IHHII", 16 + len(request), _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST, 0, 0)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as netlink:
        netlink.send(header + request)
        reply = netlink.recv(4096)
    is_found = struct.unpack_from("H", reply, 4)[0] == _SOCK_DIAG_BY_FAMILY
    return struct.unpack_from("I", reply, 16 + 68)[0] if is_found else 0


def _has_socket(pid, inode):
    with contextlib.suppress(OSError):
        for name in os.listdir(f"/proc/{pid}/fd"):
            with contextlib.suppress(OSError):
                if os.readlink(f"/proc/{pid}/fd/{name}") == f"socket:[{inode}]":
                    return True
    return False


class _Listener(socketserver.ThreadingTCPServer):
    daemon_threads = True
    request_queue_size = 128


class Network:
    """An endpoint is a Server or ETCD. A direction is a pair of a sender and a receiver. With an
    infinite delay, data arrives only once the delay is removed, as over TCP."""

    def __init__(self, members):
        self._delays_s = collections.defaultdict(float)
        self._members = members
        self._last_sender_pids = {}
        self._listeners = []
        self._connections = set()

    def add_listener(self, receiver, target_port, sender=None):
        """Returns an address that leads to `target_port`, for `sender` or for all members."""
        listener = _Listener(("127.0.0.1", 0), None)
        listener.finish_request = lambda source, _: self._forward_connection(
            source, sender, receiver, target_port
        )
        threading.Thread(target=listener.serve_forever, args=(0.05,), daemon=True).start()
        self._listeners.append(listener)
        return f"127.0.0.1:{listener.server_address[1]}"

    @contextlib.contextmanager
    def delay_links(self, directions, delay_s=math.inf):
        self._delays_s.update(dict.fromkeys(directions, delay_s))
        try:
            yield
        finally:
            self._delays_s.update(dict.fromkeys(directions, 0.0))

    def get_round_trip_delay_s(self, first, second):
        return self._delays_s[first, second] + self._delays_s[second, first]

    def reset_connections(self):
        """Discards the data that is under way."""
        for connection in list(self._connections):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def close(self):
        self._delays_s.clear()
        self.reset_connections()
        for listener in self._listeners:
            listener.shutdown()
            listener.server_close()

    def _find_sender(self, source):
        if not (inode := _get_peer_inode(source)):
            return None
        for member, pid in list(self._last_sender_pids.items()):
            if _has_socket(pid, inode):
                return member
        for member in self._members:
            for process in member.list_process_tree():
                if _has_socket(process.pid, inode):
                    self._last_sender_pids[member] = process.pid
                    return member
        return None

    def _forward_connection(self, source, sender, receiver, target_port):
        with (
            contextlib.suppress(OSError),
            socket.create_connection(("127.0.0.1", target_port)) as target,
        ):
            if (sender := sender or self._find_sender(source)) is None:
                return
            self._connections |= {source, target}
            replies = threading.Thread(
                target=self._copy_stream, args=(target, source, (receiver, sender)), daemon=True
            )
            replies.start()
            self._copy_stream(source, target, (sender, receiver))
            replies.join()
            self._connections -= {source, target}

    def _copy_stream(self, source, target, direction):
        chunks = queue.Queue(maxsize=256)

        def send_chunks():
            while True:
                receive_time, data = chunks.get()
                while (wait_s := receive_time + self._delays_s[direction] - time.monotonic()) > 0:
                    time.sleep(min(wait_s, 0.05))
                if not data:
                    break
                with contextlib.suppress(OSError):
                    target.sendall(data)
            with contextlib.suppress(OSError):
                target.shutdown(socket.SHUT_RDWR)

        sender = threading.Thread(target=send_chunks, daemon=True)
        sender.start()
        with contextlib.suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 18):
                chunks.put((time.monotonic(), data))
        chunks.put((time.monotonic(), b""))
        sender.join()
