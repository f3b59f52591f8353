"""No command sends a password unencrypted beyond loopback unless it is told to."""

import subprocess

import pytest

from e2e.test_fleet_tls import create_certificate
from harness.binaries import query_json
from harness.server_log import wait_for_log

HOST = "192.0.2.1"  # Assigned to the server, in a network namespace without a route to any other.
BENCH_OPTIONS = (
    "--data-size 1MiB --read-rate 100 --write-rate 10 --processes 1 --warmup 0 --duration 100ms"
)


@pytest.fixture
def server(create_server, tmp_path):
    (tmp_path / "password").write_text("secret")
    (tmp_path / "hosts").write_text(f"{HOST}:7480\n")
    script = f'ip link set lo up; ip address add {HOST}/32 dev lo; exec "$@"'
    server = create_server(
        command_prefix=["unshare", "--net", "sh", "-ec", script, "sh"],
        listen="[::]:7480",
        password_file=tmp_path / "password",
        tls_listen=f"{HOST}:7482",
        tls_certificate_file=create_certificate(tmp_path / "server.pem", f"IP:{HOST}"),
        tls_key_file=tmp_path / "server.key",
    )
    server.launch()
    wait_for_log(server, "ready on")
    return server


@pytest.fixture
def run_with_password(server, tmp_path):
    def run_command(arguments, expected_exit_code=0):
        command = ["nsenter", "--net", f"--target={server.process.pid}", server.binary]
        command += [*arguments.split(), "--password-file=password"]
        result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=60)
        assert result.returncode == expected_exit_code, result.stdout + result.stderr
        return result.stderr

    return run_command


@pytest.mark.parametrize(
    "arguments",
    [
        f"status --server {HOST}:7480",
        f"status --server [::ffff:{HOST}]:7480",
        f"resize 64MiB --server {HOST}:7480",
        f"backup copy --server {HOST}:7480",
        f"bench --server {HOST}:7480 {BENCH_OPTIONS}",
        "fleet status --hosts hosts",
        "fleet autoscale --hosts hosts --duration 100ms",
        f"fleet soak --hosts hosts --output-dir soak-{{}} -- {BENCH_OPTIONS}",
    ],
)
def test_plaintext_password_requires_the_flag(run_with_password, arguments):
    error = run_with_password(arguments.format(1), expected_exit_code=1)
    assert "pass --allow-plaintext-password" in error
    run_with_password(arguments.format(2) + " --allow-plaintext-password")


def test_tls_loopback_and_unix_sockets_need_no_flag(server, run_with_password):
    run_with_password(f"status --server {HOST}:7482 --tls-ca-file server.pem")
    for address in ["127.0.0.1:7480", "[::1]:7480", "localhost:7480", server.socket_path]:
        run_with_password(f"status --server {address}")


def test_fleet_with_one_unencrypted_host_changes_none(server, run_with_password, tmp_path):
    (tmp_path / "hosts").write_text(f"127.0.0.1:7480\n{HOST}:7480\n")
    assert HOST in run_with_password("fleet resize 64MiB --hosts hosts", expected_exit_code=1)
    assert query_json("status", "--server", server.socket_path)["generation"] == 1
