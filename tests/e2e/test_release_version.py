"""The version of this release, and the moment at which it changes an older on-disk format."""

import re
import shutil
import struct

import pytest

from harness.binaries import REPOSITORY_DIRECTORY, run_cli
from harness.failpoints import Action
from harness.server import ServerExitedError


def test_version_is_the_newest_of_the_changelog():
    versions = re.findall(r"^## (.*)", (REPOSITORY_DIRECTORY / "CHANGELOG.md").read_text(), re.M)
    assert run_cli("--version").stdout == f"pagepool {versions[0]}\n"
    assert len(set(versions)) == len(versions)


def read_format_versions(directory):
    """Returns those of both copies of the instance record and of the log identity."""
    blocks = (directory / "manifest").read_bytes()[:8192] + (directory / "wal").read_bytes()[-8192:]
    return {version for (version,) in struct.iter_unpack("<12xI4080x", blocks)}


def break_witness_path(server):
    server.options["witness_file"] = server.data_directory.parent / "missing/witness"


def occupy_socket_path(server):
    server.socket_path.mkdir()


def crash_worker(server):
    server.failpoints.arm("process.after_fork", Action.SLEEP, role="worker", sleep_duration_ms=30)
    server.failpoints.arm("participant.before_join", Action.SEGFAULT, role="worker")


@pytest.mark.parametrize("wal_size", [None, "40MiB"])
@pytest.mark.parametrize("break_start", [break_witness_path, occupy_socket_path, crash_worker])
def test_only_a_start_that_succeeds_changes_the_format(create_server, break_start, wal_size):
    server = create_server(wal_size=wal_size, volume="new=1MiB", workers=1, failpoints=True)
    directory = server.data_directory
    shutil.unpack_archive(REPOSITORY_DIRECTORY / "tests/fixtures/format_2/data.tar.xz", directory)
    break_start(server)
    with pytest.raises(ServerExitedError):
        server.start()
    assert read_format_versions(directory) == {2}
    assert not re.search(rb"PPLB.{4}\x03", (directory / "wal").read_bytes(), re.S)
    for path in directory.glob("volumes/*.checksums"):
        assert set(path.read_bytes()[7::16]) == {1}

    server.options["witness_file"] = None
    shutil.rmtree(server.socket_path, ignore_errors=True)
    server.start()
    assert read_format_versions(directory) == {3}
