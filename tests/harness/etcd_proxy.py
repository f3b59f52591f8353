"""An HTTP proxy for etcd that has no /metrics, and can refuse changes."""

import contextlib
import http.client
import http.server
import math
import threading


class _RequestHandler(http.server.BaseHTTPRequestHandler):
    """Without do_GET, a request for /metrics gets an error and closes the connection."""

    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_POST(self):  # noqa: N802
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if b"request_put" in body:
            self.server.remaining_change_count -= 1
            if self.server.remaining_change_count < 0:
                self.send_error(429, "database space exceeded")
                return
        connection = http.client.HTTPConnection("127.0.0.1", self.server.etcd_port)
        with contextlib.closing(connection):
            connection.request("POST", self.path, body)
            response = connection.getresponse()
            reply = response.read()
        self.send_response(response.status)
        self.send_header("Content-Length", len(reply))
        self.end_headers()
        self.wfile.write(reply)

    def log_message(self, *_):
        pass


class EtcdProxy(http.server.ThreadingHTTPServer):
    """Serves `url` inside a `with` block."""

    def __init__(self, etcd):
        super().__init__(("127.0.0.1", 0), _RequestHandler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.etcd_port = etcd.port
        self.remaining_change_count = math.inf

    def __enter__(self):
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()
        return self

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()
