"""tools/isolate.sh gives a command private resources, and leaves none behind."""

import os
import signal
from pathlib import Path

import pytest

from harness.binaries import REPOSITORY_DIRECTORY
from harness.processes import start_process

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="namespaces need root")
PRIVATE_DIRECTORIES = "/tmp", "/var/tmp", "/var/lib/pagepool-state"


def start_isolated(storage, script):
    command = "tools/isolate.sh", storage, "bash", "-ec", script
    return start_process(*command, cwd=REPOSITORY_DIRECTORY, start_new_session=True)


@pytest.mark.parametrize("storage", ["disk", "tmpfs"])
def test_command_has_its_own_namespaces_and_one_file_system(storage):
    namespaces = [f"/proc/self/ns/{name}" for name in ("ipc", "mnt", "net", "pid")]
    marker_paths = [f"{path}/isolated-{storage}" for path in (*PRIVATE_DIRECTORIES, "/dev/shm")]
    script = f"""readlink {" ".join(namespaces)}
        stat --format %d {" ".join(PRIVATE_DIRECTORIES)}
        touch {" ".join(marker_paths)}
        exit 3"""
    with start_isolated(storage, script) as process:
        lines = process.stdout.read().split()
        assert process.wait() == 3

    assert set(lines[: len(namespaces)]).isdisjoint(map(os.readlink, namespaces))
    [device] = set(map(int, lines[len(namespaces) :]))
    assert (device == os.stat("/var/tmp").st_dev) == (storage == "disk")
    assert not any(map(os.path.exists, marker_paths))


def test_sigterm_ends_a_daemon_and_removes_the_files():
    script = "setsid sh -c 'echo $PAGEPOOL_TEST_RUN_ID; exec sleep infinity' & wait"
    with start_isolated("disk", script) as process:
        run_directory = Path(f"/var/tmp/pagepool-test-run.{process.stdout.readline().strip()}")
        assert (run_directory / "tmp").exists()

        os.killpg(process.pid, signal.SIGTERM)

        assert process.stdout.read() == ""  # The daemon has this pipe open while it lives.
        assert process.wait() == -signal.SIGTERM
    assert not run_directory.exists()
