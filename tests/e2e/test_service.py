"""What `pagepool serve` does with signals, a service manager and its OOM score."""

import os
import signal
import socket
from pathlib import Path

import pytest

from harness.pages import read_write_ids, write_pages
from harness.server_log import wait_for_log


def test_signals_that_report_no_fault_are_logged_and_end_no_process(create_server):
    server = create_server().start(start_new_session=True)
    client = server.connect()
    pids = server.get_pids()
    for name in ["HUP", "USR1", "USR2", "ALRM", "VTALRM", "IO", "PWR", "XCPU", "RTMIN", "RTMAX"]:
        number = signal.Signals["SIG" + name].value
        os.killpg(server.process.pid, number)
        wait_for_log(server, rf"received signal {number} \(.*\) from pid {os.getpid()}: ignored")
    write_pages(client, [1])
    assert read_write_ids(client, [1]) == [1]
    assert server.get_pids() == pids
    server.stop()
    assert f"(Terminated) from pid {os.getpid()}: stopping" in server.read_log()


def test_file_size_limit_gives_an_error_message(create_server):
    server = create_server(command_prefix=["prlimit", "--fsize=1000000"])
    server.launch()
    assert server.process.wait(60) == 1
    assert "File too large" in server.read_log()


@pytest.mark.parametrize("prefix", ["", "@"])
def test_service_manager_is_notified_once_the_server_serves(create_server, prefix):
    server = create_server(init=False)
    name = f"{prefix}{server.log_path.parent}/notify"
    environment = os.environ | {"NOTIFY_SOCKET": name}
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind(name.replace("@", "\0"))
        server.launch(env=environment)
        assert server.process.wait(60) == 1
        with pytest.raises(BlockingIOError):
            manager.recv(1024, socket.MSG_DONTWAIT)

        server.options["init"] = True
        server.launch(env=environment)
        manager.settimeout(60)
        assert manager.recv(1024) == b"READY=1"
        assert [process.name() for process in server.list_process_tree()].count("pp:worker") == 4
        server.stop()
        assert manager.recv(1024) == b"STOPPING=1"


def test_missing_notify_socket_is_logged(create_server, tmp_path):
    server = create_server().start(env=os.environ | {"NOTIFY_SOCKET": str(tmp_path / "absent")})
    wait_for_log(server, "cannot send READY=1")


def test_children_keep_an_oom_score_adjustment_that_gives_no_protection(start_server):
    server = start_server(command_prefix=["choom", "-n", 500, "--"])
    paths = [Path(f"/proc/{pid}/oom_score_adj") for pid in server.get_pids()]
    assert {int(path.read_text()) for path in paths} == {500}
