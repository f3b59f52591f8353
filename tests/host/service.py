"""Installs the package and controls pagepool.service in the guest."""

import json
import shutil
import subprocess
from pathlib import Path

from harness.binaries import REPOSITORY_DIRECTORY
from harness.server import SYSTEM_STATE_DIRECTORY, Server
from installation.consumer_project import run_command

CGROUP_DIRECTORY = Path("/sys/fs/cgroup/system.slice/pagepool.service")
CONFIG_PATH = Path("/etc/pagepool/pagepool.conf")
DATA_DIRECTORY = Path("/srv/pagepool/data")
OVERRIDE_PATH = Path("/etc/systemd/system/pagepool.service.d/override.conf")
STATE_DIRECTORY = Path("/var/lib/pagepool")


def install_package(name):
    run_command("dpkg", "--install", "--force-confold", REPOSITORY_DIRECTORY / f"{name}.deb")


def read_counters(path):
    """Parses a file with a name and a number on each line."""
    rows = (line.split() for line in Path(path).read_text().splitlines())
    return {row[0].rstrip(":"): int(row[1]) * (1024 if row[-1] == "kB" else 1) for row in rows}


def read_meminfo_bytes(name):
    return read_counters("/proc/meminfo")[name]


def count_oom_kills():
    return read_counters("/proc/vmstat")["oom_kill"]


def find_failed_host_checks(pool_size, command_prefix=()):
    """Returns the message of each check of `pagepool check-host` that fails, by name."""
    options = ["--json", "--pool-size", pool_size, "--data-dir", DATA_DIRECTORY]
    command = [*command_prefix, "pagepool", "check-host", *options]
    report = json.loads(subprocess.run(command, stdout=subprocess.PIPE, user="pagepool").stdout)
    return {name: row["message"] for name, row in report.items() if row["outcome"] == "failed"}


class Service(Server):
    """The packaged unit with an empty data directory, and the queries of Server."""

    def __init__(self):
        self.port = 7480
        self.address = f"127.0.0.1:{self.port}"
        self.socket_path = Path("/run/pagepool/pagepool.sock")
        self.password = None
        last_record = run_command("journalctl", "--lines=1", "--output=json").stdout
        self._journal_cursor = json.loads(last_record)["__CURSOR"]
        owner = ["--owner=pagepool", "--group=pagepool", "--mode=700"]
        run_command("install", "--directory", *owner, DATA_DIRECTORY, STATE_DIRECTORY)

    def write_configuration(self, *unit_settings, **options):
        """Keyword options replace or extend the lines of the packaged config file."""
        defaults = {"pool_size": "128MiB", "wal_size": "64MiB", "volume": "main=256MiB"}
        values = {name.replace("_", "-"): value for name, value in (defaults | options).items()}
        lines = Path("/usr/share/pagepool/pagepool.conf").read_text().splitlines()
        lines = [line for line in lines if line.split(" = ")[0] not in values]
        CONFIG_PATH.write_text("\n".join(lines + [f"{key} = {values[key]}" for key in values]))
        OVERRIDE_PATH.parent.mkdir(exist_ok=True)
        OVERRIDE_PATH.write_text("\n".join(["[Service]", *unit_settings]))
        run_command("systemctl", "daemon-reload")

    def start_new_instance(self, *unit_settings, **options):
        self.write_configuration(*unit_settings, init="true", **options)
        self.start()

    def run_systemctl(self, verb, *arguments):
        return run_command("systemctl", verb, "pagepool.service", *arguments).stdout.strip()

    def get_property(self, name):
        return self.run_systemctl("show", "--value", f"--property={name}")

    def start(self):
        self.run_systemctl("start")
        self.wait_until_ready()

    def stop(self):
        self.run_systemctl("stop")
        assert self.get_property("Result") == "success"

    def is_running(self):
        return True  # systemd restarts the server, so wait_until_ready() waits for its timeout.

    def read_log(self):
        """Returns the kernel's and systemd's records too."""
        return run_command("journalctl", f"--after-cursor={self._journal_cursor}").stdout

    def close(self):
        self.run_systemctl("stop")
        self.run_systemctl("revert", "--no-reload")
        run_command("systemctl", "reset-failed")
        for directory in (DATA_DIRECTORY, STATE_DIRECTORY):
            shutil.rmtree(directory)
        shutil.rmtree(SYSTEM_STATE_DIRECTORY, ignore_errors=True)
