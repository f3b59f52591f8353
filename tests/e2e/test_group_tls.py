"""The members of a group authenticate each other, and stream through TLS."""

import os
import signal
import subprocess

import pytest

from harness.group import Group, get_replication
from harness.pages import read_write_ids, write_pages
from harness.server import reserve_port
from harness.wait import wait_until


@pytest.fixture
def members(create_member, tmp_path):
    certificate, key = tmp_path / "peer.crt", tmp_path / "peer.key"
    command = "openssl req -x509 -nodes -subj /CN=peer -addext subjectAltName=IP:127.0.0.1"
    arguments = [*command.split(), "-out", certificate, "-keyout", key]
    subprocess.run(arguments, check=True, capture_output=True)
    password_file = tmp_path / "password"
    password_file.touch(mode=0o600)
    password_file.write_text("secret")
    reservations = [reserve_port(), reserve_port()]
    primary, standby = [
        create_member(
            init=index == 0,
            password="secret",
            password_file=password_file,
            tls_listen=f"127.0.0.1:{reservation.getsockname()[1]}",
            tls_certificate_file=certificate,
            tls_key_file=key,
            peer_ca_file=certificate,
        ).start()
        for index, reservation in enumerate(reservations)
    ]
    return primary, standby


def test_members_stream_through_tls(members):
    primary, standby = members
    write_pages(Group([primary]).wait_for_primary().connect(), range(1000))
    wait_until(lambda: get_replication(standby)["role"] == "standby")
    standby.execute_command("POOL.PROMOTE")
    assert set(read_write_ids(Group([standby]).wait_for_primary().connect(), range(1000))) == {1}


def test_stopped_proxy_of_a_standby_fails_no_read_of_the_primary(members):
    primary, standby = members
    wait_until(lambda: get_replication(standby)["role"] == "standby")
    client = Group([primary]).wait_for_primary().connect()
    [pid] = standby.get_pids("tls_proxy")
    os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: client.get("main:0") and "resumed tls_proxy" in standby.read_log())
    assert client.get("main:0")
