"""A volume loses its checksum file, and keeps its pages file."""

import os

import pytest

from harness.binaries import run_cli
from harness.pages import PAGE_SIZE_BYTES, make_page, read_write_ids, write_pages
from harness.server import ServerExitedError
from harness.server_log import wait_for_log
from harness.spills import SPILLING_OPTIONS, wait_for_runs
from harness.wait import wait_until

PAGE_COUNT = 1024
STORED_PAGES = range(600)
SPILLED_PAGES = range(700, 900, 10)
LOGGED_PAGES = [3, 1000]
EXPECTED_WRITE_IDS = [
    3 if number in LOGGED_PAGES else 2 if number in SPILLED_PAGES else int(number in STORED_PAGES)
    for number in range(PAGE_COUNT)
]


@pytest.fixture
def server(start_server):
    """Has pages in the volume file, in a sorted run and in the log."""
    server = start_server(volume="main=8MiB", wal_size="33MiB", workers=1, **SPILLING_OPTIONS)
    write_pages(server.connect(), STORED_PAGES)
    server.run_cli("checkpoint")
    write_pages(server.connect(), SPILLED_PAGES, write_id=2)
    wait_for_runs(server)
    server.options["checkpoint_start_percent"] = 30
    server.restart()
    write_pages(server.connect(), LOGGED_PAGES, write_id=3)
    return server


@pytest.fixture
def checksums_path(server):
    (path,) = server.data_directory.glob("volumes/*.checksums")
    return path


def check_all_pages(server):
    assert read_write_ids(server.connect(), range(PAGE_COUNT)) == EXPECTED_WRITE_IDS


def wait_for_repair(server):
    wait_for_log(server, "restored '.*checksums'")
    wait_until(lambda: server.get_status()["file_error"] is None, "the end of file_error")


@pytest.mark.parametrize("is_renamed", [False, True])
def test_server_rebuilds_a_missing_file_and_resumes_writes(
    server, checksums_path, tmp_path, is_renamed
):
    if is_renamed:
        checksums_path.rename(server.data_directory.parent / "moved")
    else:
        checksums_path.unlink()
    wait_for_log(server, "writes have stopped: .*checksums' was removed or renamed")
    wait_for_repair(server)
    assert checksums_path.stat().st_mode & 0o777 == 0o644
    write_pages(server.connect(), LOGGED_PAGES, write_id=3)
    assert "damaged_page_count=0" in server.run_cli("backup", tmp_path / "backup").stdout
    server.restart(kill=True)
    check_all_pages(server)
    server.run_cli("checkpoint")
    server.restart(kill=True)
    check_all_pages(server)


def test_rebuilt_file_does_not_validate_an_older_page(server, checksums_path):
    with checksums_path.with_suffix(".pages").open("r+b") as file:
        file.seek(7 * PAGE_SIZE_BYTES)
        file.write(bytes(PAGE_SIZE_BYTES))
    checksums_path.unlink()
    wait_for_repair(server)
    server.kill_and_discard_pool()
    server.start()
    assert str(read_write_ids(server.connect(), [7])[0]).startswith("CORRUPT")


def test_server_rebuilds_a_truncated_file_for_the_next_start(server, checksums_path):
    os.truncate(checksums_path, 0)
    wait_for_log(server, "saved the overwritten")
    server.stop()
    assert checksums_path.stat().st_size == 0
    checksums_path.with_suffix(".checksums.saved").rename(checksums_path)
    check_all_pages(server.start())


def test_server_saves_a_replaced_file(server, checksums_path):
    checksums_path.with_name("other").write_bytes(bytes(checksums_path.stat().st_size))
    checksums_path.with_name("other").rename(checksums_path)
    wait_for_log(server, "saved the replaced")
    server.stop()
    checksums_path.with_suffix(".checksums.saved").rename(checksums_path)
    check_all_pages(server.start())


@pytest.mark.parametrize("loss", ["removed", "emptied", "emptied_and_started"])
def test_salvage_keeps_the_pages_only_on_request(server, checksums_path, loss):
    arguments = ("salvage", "--data-dir", server.data_directory)
    old_version = server.execute_command("PAGE.SET", "main:3", make_page(3, 3))
    server.kill()
    checksums_path.unlink()
    with pytest.raises(ServerExitedError, match="salvage --keep-unverified-pages"):
        server.start()
    if loss != "removed":
        checksums_path.touch()
    if loss == "emptied_and_started":
        assert str(read_write_ids(server.start().connect(), [7])[0]).startswith("CORRUPT")
        server.run_cli("checkpoint")
        server.stop()

    refusal = run_cli(*arguments, expected_exit_code=1)
    assert "nothing was changed" in refusal.stderr
    assert checksums_path.exists() == (loss != "removed")
    for output in (refusal.stdout, run_cli(*arguments, "--keep-unverified-pages").stdout):
        assert "unverified pages main:0 to main:2\nunverified pages main:4 to main:699\n" in output
        assert "may be missing" not in output
    assert "needs no salvage" in run_cli(*arguments, expected_exit_code=1).stderr
    check_all_pages(server.start())
    assert server.execute_command("PAGE.SET", "main:7", make_page(7)) > old_version
