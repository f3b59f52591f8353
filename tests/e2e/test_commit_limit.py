"""The server's decisions under vm.overcommit_memory=2, from files that replace those in /proc."""

import json
import subprocess

import pytest
import redis

from harness.binaries import BUILD_DIRECTORY
from harness.pages import MIB
from harness.processes import list_segments
from harness.server import ServerExitedError

MOUNT_SCRIPT = (
    'mount --bind "$0/vm" /proc/sys/vm && mount --bind "$0/meminfo" /proc/meminfo && exec "$@"'
)


class StrictHost:
    """A host with 4 GiB of memory and some swap, as the commands after `command_prefix` see it."""

    def __init__(self, directory):
        self._directory = directory
        (directory / "vm").mkdir()
        (directory / "vm/overcommit_memory").write_text("2\n")
        self.command_prefix = ("unshare", "--mount", "sh", "-c", MOUNT_SCRIPT, directory)

    def set_headroom(self, headroom_mib):
        values_mib = {"MemTotal": 4096, "MemAvailable": 3072, "SwapTotal": 1024}
        values_mib |= {"CommitLimit": 3072, "Committed_AS": 3072 - headroom_mib}
        text = "".join(f"{key}: {value * 1024:9} kB\n" for key, value in values_mib.items())
        (self._directory / "meminfo").touch()
        with (self._directory / "meminfo").open("r+") as file:  # A reader never finds it empty.
            file.write(text)

    def check_host(self, *arguments, command_prefix=()):
        command = [
            *self.command_prefix,
            *command_prefix,
            BUILD_DIRECTORY / "pagepool",
            "check-host",
        ]
        command += ["--json", "--data-dir", self._directory, *arguments]
        return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)


@pytest.fixture
def host(tmp_path):
    return StrictHost(tmp_path)


@pytest.mark.parametrize(("headroom_mib", "outcome"), [(512, "ok"), (256, "failed")])
def test_check_host_agrees_with_the_start(host, create_server, headroom_mib, outcome):
    host.set_headroom(headroom_mib)
    assert host.check_host("--pool-size=128MiB")["shared_memory"]["outcome"] == outcome
    server = create_server(command_prefix=host.command_prefix)
    if outcome == "failed":
        with pytest.raises(ServerExitedError, match="CommitLimit"):
            server.start()
        assert not server.data_directory.exists()
    else:
        server.start()
        assert sum(segment["size"] for segment in list_segments(server.process.pid)) < 256 * MIB


def test_pool_stays_within_the_commit_limit(host, start_server):
    host.set_headroom(1024)
    server = start_server(command_prefix=host.command_prefix)
    assert server.get_status()["available_memory_bytes"] <= 1024 * MIB
    assert server.resize_pool("384MiB")["outcome"] == "committed"
    host.set_headroom(64)
    with pytest.raises(redis.ResponseError, match="^REFUSED .*insufficient_memory.*CommitLimit"):
        server.resize_pool("448MiB")
    host.set_headroom(512)
    server.restart()
    assert server.get_status()["pool_bytes"] == 128 * MIB


def test_pool_that_cannot_be_locked_is_reported_on_a_host_with_swap(host, start_server):
    host.set_headroom(1024)
    assert host.check_host("--pool-size=128MiB")["swap"]["outcome"] == "ok"
    prefix = ("prlimit", f"--memlock={MIB}", "setpriv", "--bounding-set=-ipc_lock")
    report = host.check_host("--pool-size=128MiB", "--huge-pages=off", command_prefix=prefix)
    assert report["swap"]["outcome"] == "warning"
    server = start_server(command_prefix=host.command_prefix + prefix, huge_pages="off")
    assert "the pool can be swapped out" in server.read_log()
