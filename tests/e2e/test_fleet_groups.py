"""`fleet up` and `fleet autoscale` with groups that are started a second time."""

import concurrent.futures
import shutil
import signal

import psutil

from e2e.local_fleet import start_fleet
from harness.binaries import BUILD_DIRECTORY, query_json, run_cli
from harness.failpoints import Action
from harness.pages import read_write_ids, write_pages
from harness.processes import pause_processes, start_process
from harness.wait import wait_until


def connect_to_primary(fleet):
    clients = map(fleet.connect_client, range(len(fleet.addresses)))
    return next(client for client in clients if client.execute_command("ROLE")[0] == b"master")


def test_second_fleet_up_serves_the_pages_of_its_group(tmp_path_factory):
    directory = tmp_path_factory.mktemp("fleet")
    with start_fleet(directory, 1, "--copies", 2, keep_data=True) as first:
        write_pages(connect_to_primary(first), [0])
        # While a client keeps its connection open, bind() gives that port to no other test.
        clients = [first.connect_client(index) for index in range(2)]
        assert all(client.ping() for client in clients)
    arguments = ("--count", 1, "--copies", 2, "--data-dir", directory, "--first-port", 1024)
    assert "must keep port" in run_cli("fleet", "up", *arguments, expected_exit_code=1).stderr
    with start_fleet(directory, 1, "--copies", 2) as second:
        assert second.addresses == first.addresses
        assert read_write_ids(connect_to_primary(second), [0]) == [1]


def test_autoscaler_reports_a_group_that_was_recreated_empty(start_group, etcd, tmp_path):
    group = start_group(copies=2, volume="main=8MiB", wal_size="33MiB", pool_size="64MiB")
    primary, standby = group.wait_until_in_sync()
    write_pages(primary.connect(), range(500))
    hosts_path, events_path = tmp_path / "hosts.txt", tmp_path / "events"
    hosts_path.write_text(f"{primary.address}\n{standby.address}\n")
    arguments = ("fleet", "autoscale", "--hosts", hosts_path, "--interval=100ms", "--json")
    with (
        events_path.open("w") as events,
        start_process(BUILD_DIRECTORY / "pagepool", *arguments, stdout=events),
    ):
        wait_until(lambda: primary.address in events_path.read_text(), "the first poll")
        for member in group.members:
            member.stop()
            shutil.rmtree(member.data_directory)
        etcd.erase_data()
        etcd.start()
        assert "regression" not in events_path.read_text()
        for member in group.members:
            member.start()
        wait_until(lambda: "regression" in events_path.read_text(), "the regression event")


def test_fleet_restart_ends_at_a_member_that_does_not_rejoin(start_group, etcd, tmp_path):
    primary, *standbys = start_group(failpoints=True).wait_until_in_sync()
    hosts_path = tmp_path / "hosts.txt"
    hosts_path.write_text("".join(f"{member.address}\n" for member in [*standbys, primary]))
    rule = standbys[0].failpoints.arm("restart.after_exec", Action.STOP)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        command = "fleet", "restart", "--hosts", hosts_path
        report = executor.submit(query_json, *command, expected_exit_code=1)
        rule.wait_until_fired()
        supervisor = psutil.Process(standbys[0].process.pid)
        wait_until(lambda: supervisor.status() == psutil.STATUS_STOPPED, "the failpoint")
        with pause_processes([etcd.process.pid]):
            supervisor.send_signal(signal.SIGCONT)
            hosts = report.result()["hosts"]
    assert [host["outcome"] for host in hosts] == ["error", "skipped", "skipped"]
    assert "has not rejoined" in hosts[0]["message"]
