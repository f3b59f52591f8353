"""The TLS client of `fleet`, against Python's TLS server in front of a real instance."""

import contextlib
import select
import socket
import socketserver
import ssl
import subprocess
import threading

import pytest

from e2e.local_fleet import query_json, start_fleet


def create_certificate(path, subject_alternative_name):
    """Writes a self-signed certificate to `path`, and its key beside it."""
    command = [
        "openssl",
        "req",
        "-x509",
        "-newkey",
        "ed25519",
        "-noenc",
        "-subj",
        "/CN=test",
        "-addext",
    ]
    command += [
        f"subjectAltName={subject_alternative_name}",
        "-out",
        path,
        "-keyout",
        path.with_suffix(".key"),
    ]
    subprocess.run(command, check=True, capture_output=True)
    return path


@contextlib.contextmanager
def start_tls_proxy(certificate_path, socket_path):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate_path, certificate_path.with_suffix(".key"))

    def relay_connection(connection, *_):
        with (
            contextlib.suppress(OSError),
            context.wrap_socket(connection, server_side=True) as client,
            socket.socket(socket.AF_UNIX) as instance,
        ):
            instance.connect(str(socket_path))
            peers = {client: instance, instance: client}
            while data := (source := select.select(peers, [], [])[0][0]).recv(65536):
                peers[source].sendall(data)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), relay_connection) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield server.server_address[1]
        finally:
            server.shutdown()


@pytest.mark.parametrize(
    ("host", "certified_name", "ca_name", "expected_error"),
    [
        ("127.0.0.1", "IP:127.0.0.1", "server.pem", None),
        ("localhost", "DNS:localhost", "server.pem", None),
        ("127.0.0.1", "IP:127.0.0.1", "other.pem", "certificate is not trusted"),
        ("127.0.0.1", "IP:127.0.0.2", "server.pem", "IP address mismatch"),
        ("localhost", "DNS:other.test", "server.pem", "hostname mismatch"),
    ],
)
def test_resize_requires_a_trusted_certificate_for_the_host(
    tmp_path, host, certified_name, ca_name, expected_error
):
    certificate_path = create_certificate(tmp_path / "server.pem", certified_name)
    create_certificate(tmp_path / "other.pem", certified_name)
    with (
        start_fleet(tmp_path, 1) as fleet,
        start_tls_proxy(certificate_path, tmp_path / "host-0/pagepool.sock") as port,
    ):
        (tmp_path / "tls.txt").write_text(f"{host}:{port}")
        options = ["--hosts", tmp_path / "tls.txt", "--tls-ca-file", tmp_path / ca_name]
        report = query_json(
            "fleet", "resize", "128M", *options, expected_exit_code=1 if expected_error else 0
        )
        assert (expected_error or "to 128 MiB") in report["hosts"][0]["message"]
        assert fleet.get_pool_sizes_mib() == [64 if expected_error else 128]
