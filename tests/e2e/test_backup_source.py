"""A backup reads the running server's own files, and can be repeated after an interruption."""

import os
import shutil
import signal
import subprocess

import pytest

from harness.binaries import run_cli
from harness.pages import write_pages
from harness.wait import wait_until

OPTIONS = {"volume": "main=32MiB", "wal_size": "33MiB", "pool_size": "64MiB", "workers": 1}
BIND_SCRIPT = 'mount --bind "$0" "$1" && shift && exec "$@"'

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="mount namespaces need root")


@pytest.fixture
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("source")
    yield directory
    shutil.rmtree(directory)


@pytest.fixture
def server(start_server, directory):
    return start_server(**OPTIONS, data_dir=directory / "data", wal_dir=directory / "log")


def restart_on_private_copy(server, path):
    """Afterwards this process sees an outdated copy at `path`."""
    server.stop()
    private_path = server.log_path.parent / "data"
    shutil.copytree(path, private_path)
    server.command_prefix = ("unshare", "--mount", "sh", "-c", BIND_SCRIPT, private_path, path)
    write_pages(server.start().connect(), [0])
    server.run_cli("checkpoint")


@requires_root
@pytest.mark.parametrize("name", [".", "data", "data/volumes"])
def test_backup_refuses_a_copy_at_the_path_of_the_server(server, directory, tmp_path, name):
    restart_on_private_copy(server, directory / name)
    result = server.run_cli("backup", tmp_path / "backup", expected_exit_code=1)
    assert "the running server does not use" in result.stderr
    assert not (tmp_path / "backup").exists()
    namespace = ("nsenter", "--mount", "--target", str(server.process.pid))
    arguments = ("backup", tmp_path / "backup", "--server", server.address)
    subprocess.run([*namespace, server.binary, *arguments], check=True)


@requires_root
def test_backup_refuses_a_running_copy_with_the_same_epoch(
    server, start_server, directory, tmp_path
):
    restart_on_private_copy(server, directory)
    server.remove_host_witness()
    other = start_server(**OPTIONS, data_dir=directory / "data", wal_dir=directory / "log")
    assert other.get_status()["start_epoch"] == server.get_status()["start_epoch"]
    result = server.run_cli("backup", tmp_path / "backup", expected_exit_code=1)
    assert "the running server does not use" in result.stderr


@requires_root
@pytest.mark.parametrize("name", ["log", "data/volumes", "data/catalog.0"])
def test_backup_by_path_refuses_a_copy_from_the_same_start(server, directory, name):
    subprocess.run(["cp", "-a", directory / name, directory / "copy"], check=True)
    write_pages(server.connect(), [0])
    prefix = ("unshare", "--mount", "sh", "-c", BIND_SCRIPT, directory / "copy", directory / name)
    arguments = ("backup", directory / "backup", "--data-dir", server.data_directory)
    result = subprocess.run(
        [*prefix, server.binary, *arguments], capture_output=True, text=True, check=False
    )
    assert result.returncode == 1
    assert f"does not use the '{directory / name}'" in result.stderr


def test_backup_refuses_a_server_whose_volume_files_were_replaced(server, directory):
    shutil.copytree(directory / "data/volumes", directory / "copy")
    write_pages(server.connect(), [0])
    server.run_cli("checkpoint")
    for path in (directory / "copy").iterdir():
        path.rename(directory / "data/volumes" / path.name)
    wait_until(lambda: server.get_status()["write_error"], "write_error")
    result = server.run_cli("backup", directory / "backup", expected_exit_code=1)
    assert "was replaced" in result.stderr


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGINT, signal.SIGKILL])
def test_interrupted_backup_can_be_repeated(server, directory, signal_number):
    target = directory / "backup"
    write_pages(server.connect(), range(4096))
    server.run_cli("checkpoint")
    arguments = ("backup", target, "--server", server.address)
    with subprocess.Popen([server.binary, *arguments, "--max-rate", "64KiB"]) as backup:
        try:
            wait_until(lambda: list(target.glob("volumes/*.pages")), "a pages file")
            assert "another backup" in run_cli(*arguments, expected_exit_code=1).stderr
        finally:
            backup.send_signal(signal_number)
    assert backup.returncode != 0
    assert any(target.iterdir()) == (signal_number == signal.SIGKILL)

    (target / "notes.txt").touch()
    assert "not empty" in run_cli(*arguments, expected_exit_code=1).stderr
    (target / "notes.txt").unlink()
    run_cli(*arguments)
    assert "page_count=4096 damaged_page_count=0" in run_cli("verify", "--data-dir", target).stdout
