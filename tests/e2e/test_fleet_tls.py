"""The certificate checks of `fleet` with --tls-ca-file."""

import socket
import subprocess

import pytest

from e2e.local_fleet import start_fleet
from harness.binaries import query_json
from harness.pages import MIB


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


def find_free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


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
    port = find_free_port()
    (tmp_path / "password").write_text("secret")
    serve_options = [
        f"--tls-listen=127.0.0.1:{port}",
        f"--tls-certificate-file={certificate_path}",
        f"--tls-key-file={tmp_path}/server.key",
        f"--control-password-file={tmp_path}/password",
    ]
    with start_fleet(tmp_path, 1, "--", *serve_options):
        (tmp_path / "tls.txt").write_text(f"{host}:{port}")
        options = ["--hosts", tmp_path / "tls.txt", "--tls-ca-file", tmp_path / ca_name]
        options += ["--password-file", tmp_path / "password"]
        report = query_json(
            "fleet", "resize", "128M", *options, expected_exit_code=1 if expected_error else 0
        )
        assert (expected_error or "to 128 MiB") in report["hosts"][0]["message"]
        status = query_json("status", "--server", tmp_path / "host-0/pagepool.sock")
        assert status["pool_bytes"] == (64 if expected_error else 128) * MIB
