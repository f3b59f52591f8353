"""The package and its unit under systemd."""

import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

import psutil
import pytest

from harness.binaries import REPOSITORY_DIRECTORY
from harness.pages import MIB, read_write_ids, write_pages
from harness.processes import start_process
from harness.server import SYSTEM_STATE_DIRECTORY
from harness.wait import wait_until
from host.service import (
    CONFIG_PATH,
    DATA_DIRECTORY,
    STATE_DIRECTORY,
    install_package,
    read_meminfo_bytes,
)
from installation.consumer_project import run_command
from library.binding import Handle

PAGE_NUMBERS = range(256)


def assert_pages_are_intact(service):
    assert set(read_write_ids(service.connect(), PAGE_NUMBERS)) == {1}


def test_first_start_serves_when_systemctl_returns(service):
    service.write_configuration(pool_size="1GiB")
    command = ["pagepool", "serve", "--config", CONFIG_PATH, "--init"]
    with start_process(*command, user="pagepool", group="pagepool", exit_signal=signal.SIGINT):
        wait_until(lambda: service.run_cli("status", expected_exit_code=None).returncode == 0)

    service.run_systemctl("start")

    # PING would not show an early return: it waits in the listen queue during the allocation.
    children = psutil.Process(int(service.get_property("MainPID"))).children()
    assert [child.name() for child in children].count("pp:worker") == os.cpu_count()
    write_pages(service.connect(), PAGE_NUMBERS)
    service.restart()
    assert_pages_are_intact(service)
    assert "] WARNING" not in service.read_log()


def test_oom_killer_prefers_other_processes_and_takes_the_supervisor_last(service):
    service.start_new_instance()
    for process in service.get_processes():
        adjustment = int(Path(f"/proc/{process['pid']}/oom_score_adj").read_text())
        assert adjustment == (-999 if process["role"] == "supervisor" else -900), process


def test_sighup_and_a_refused_reload_end_no_process(service):
    service.start_new_instance()
    client = service.connect()
    pids = service.get_pids()
    service.write_configuration(workers="many")
    assert subprocess.run(["systemctl", "reload", "pagepool.service"]).returncode != 0
    service.run_systemctl("kill", "--signal=HUP")
    write_pages(client, PAGE_NUMBERS)
    assert service.get_pids() == pids


def test_reload_and_package_upgrade_keep_the_pid_the_clients_and_the_cache(service):
    service.start_new_instance(stall_timeout="10s")  # The emulated guest is slow.
    client = service.connect()
    client_id = client.client_id()
    main_pid = service.get_property("MainPID")
    with Handle(service.socket_path) as handle:
        handle.write_pages([1000], sequence=1)
        service.write_configuration(stall_timeout="10s", workers=3)

        service.run_systemctl("reload")
        assert service.get_status()["worker_count"] == 3
        start_epoch = service.get_status()["start_epoch"]
        install_package("current")

        assert handle.read_pages([1000]).has_sequence(1)
        status = service.get_status()
        assert (status["start_epoch"], status["miss_count"]) == (start_epoch + 1, 0)
    assert Path(f"/proc/{main_pid}/exe").samefile("/usr/bin/pagepool")
    assert (service.get_property("MainPID"), client.client_id()) == (main_pid, client_id)
    assert service.get_property("ActiveState") == "active"


def test_systemd_restarts_a_killed_supervisor(service):
    service.start_new_instance()
    write_pages(service.connect(), PAGE_NUMBERS)
    service.run_systemctl("kill", "--signal=KILL", "--kill-whom=main")
    wait_until(lambda: service.get_property("NRestarts") == "1", "a restart")
    service.wait_until_ready()
    assert_pages_are_intact(service)


def test_stop_frees_the_pool_while_a_process_is_attached(service):
    initial_bytes = read_meminfo_bytes("Shmem")
    service.start_new_instance(pool_size="512MiB")
    with Handle(service.socket_path) as handle:
        handle.write_pages(PAGE_NUMBERS, sequence=1)
        assert read_meminfo_bytes("Shmem") >= initial_bytes + 500 * MIB
        service.stop()
        assert read_meminfo_bytes("Shmem") <= initial_bytes + 32 * MIB


def test_loopback_admits_only_members_of_the_group(service):
    service.start_new_instance()
    run_command("useradd", "--groups=pagepool", "member")
    run_command("runuser", "--user=member", "pagepool", "status")
    command = ["runuser", "--user=nobody", "pagepool", "status"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode != 0
    assert "DENIED" in result.stderr


def test_upgrade_from_the_previous_release_keeps_the_pid_the_clients_and_the_data(service):
    install_package("previous")
    try:
        service.start_new_instance()
        client = service.connect()
        client_id, main_pid = client.client_id(), service.get_property("MainPID")
        previous_version = service.get_status()["version"]
        generation = service.resize_pool("192MiB")["generation"]
    finally:
        install_package("current")
    write_pages(client, PAGE_NUMBERS)
    assert (service.get_property("MainPID"), client.client_id()) == (main_pid, client_id)
    assert service.get_status()["version"] != previous_version

    service.restart()

    status = service.get_status()
    assert (status["generation"], status["pool_bytes"]) == (generation, 192 * MIB)
    assert Path(f"/proc/{service.get_property('MainPID')}/exe").samefile("/usr/bin/pagepool")
    assert_pages_are_intact(service)


@pytest.mark.parametrize("first_package", ["current", "previous"])
def test_host_witness_outlasts_an_upgrade_and_restarts_with_private_tmp(service, first_package):
    install_package(first_package)
    snapshot = DATA_DIRECTORY.with_name("snapshot")
    try:
        service.start_new_instance("PrivateTmp=yes", volume="main=16MiB")
        service.stop()
        run_command("cp", "--archive", DATA_DIRECTORY, snapshot)
        service.start()
    finally:
        install_package("current")
    write_pages(service.connect(), PAGE_NUMBERS)
    assert service.get_status()["host_witness"]["state"] != "failing"
    service.restart()
    environment = psutil.Process(int(service.get_property("MainPID"))).environ()
    assert environment["STATE_DIRECTORY"] == f"{STATE_DIRECTORY}:{SYSTEM_STATE_DIRECTORY}"
    service.stop()
    assert len(list(SYSTEM_STATE_DIRECTORY.glob("pagepool-witness-*"))) == 1
    assert list(STATE_DIRECTORY.rglob("pagepool-witness-*")) == []

    shutil.rmtree(DATA_DIRECTORY)
    snapshot.rename(DATA_DIRECTORY)
    (STATE_DIRECTORY / "witness").unlink()
    assert subprocess.run(["systemctl", "start", "pagepool.service"]).returncode != 0
    wait_until(lambda: "this host has served" in service.read_log(), "the refusal")


def test_documented_downgrade_keeps_the_writes(service):
    manual = Path("/usr/share/doc/pagepool/docs/installation.md").read_text()
    script = re.search(r"## Going back.*?```sh\n(.*?)```", manual, re.S)[1]
    service.start_new_instance(volume="main=16MiB")
    write_pages(service.connect(), PAGE_NUMBERS)
    current_version = service.get_status()["version"]
    run_command("install", "--directory", "--owner=pagepool", "/mnt/backups")
    try:
        subprocess.run(["sh", "-ec", script], cwd=REPOSITORY_DIRECTORY, check=True)
        service.wait_until_ready()

        assert service.get_status()["version"] != current_version
        assert_pages_are_intact(service)
    finally:
        install_package("current")
        run_command("rm", "-rf", "/mnt/backups", "/srv/pagepool/data.upgraded")
