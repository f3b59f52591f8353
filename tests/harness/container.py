"""A mount namespace with its own /dev/shm, /var/lib and /var/tmp, as a container has."""

import shlex
import shutil
import subprocess
from pathlib import Path

from harness.binaries import BUILD_DIRECTORY
from harness.log_file import SMALL_LOG_OPTIONS

STATE_VARIABLES = ("STATE_DIRECTORY", "XDG_STATE_HOME", "HOME")


class Container:
    """Each command gets a new namespace with the current `mounts`, `environment` and `user_id`."""

    def __init__(self, directory):
        self.directory = directory
        self.mounts = {}  # The source of each target.
        self.read_only_paths = []
        self.environment = {}
        self.user_id = 0
        for target, mode in ("/dev/shm", 0o1777), ("/var/lib", 0o755), ("/var/tmp", 0o1777):
            self.mounts[target] = directory / target.lstrip("/")
            self.mounts[target].mkdir(parents=True)
            self.mounts[target].chmod(mode)
        # Another user may be unable to reach the repository.
        self.binary = shutil.copy(BUILD_DIRECTORY / "pagepool", directory)

    def __iter__(self):
        """Yields the command prefix."""
        commands = [["mount", "--bind", source, target] for target, source in self.mounts.items()]
        commands += [["mount", "-o", "remount,bind,ro", path] for path in self.read_only_paths]
        script = "".join(f"{shlex.join(map(str, command))} && " for command in commands)
        yield from ["unshare", "--mount", "sh", "-c", script + 'exec "$@"', "sh", "env"]
        yield from (f"--unset={name}" for name in STATE_VARIABLES)
        yield from (f"{name}={value}" for name, value in self.environment.items())
        if self.user_id != 0:
            yield from ["setpriv", f"--reuid={self.user_id}", f"--regid={self.user_id}"]
            yield "--clear-groups"

    def create_server(self, create_server, **options):
        """`create_server` is that fixture, or create_member."""
        server = create_server(command_prefix=self, **SMALL_LOG_OPTIONS | options)
        server.binary = self.binary
        return server

    def run_cli(self, *arguments, expected_exit_code=0):
        command = [*self, self.binary, *map(str, arguments)]
        result = subprocess.run(command, capture_output=True, text=True, timeout=60, cwd="/")
        assert result.returncode == expected_exit_code, result.stdout + result.stderr
        return result

    def list_witness_files(self, path):
        """`path` is a directory in the container. The results are paths of the host."""
        for target, source in self.mounts.items():
            if str(path).startswith(str(target)):
                path = source / str(path).removeprefix(str(target)).lstrip("/")
                break
        return sorted(Path(path).glob("pagepool-witness-*-????????"))

    def clear_shared_memory(self):
        """As a reboot does."""
        for path in self.list_witness_files("/dev/shm"):
            path.unlink()
