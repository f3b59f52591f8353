"""The programs in examples/ and docs/integration.md."""

import contextlib
import json
import random
import re
import signal
import socket
import subprocess
from pathlib import Path

import pytest

from harness.binaries import BUILD_DIRECTORY, REPOSITORY_DIRECTORY
from harness.pages import PAGE_SIZE_BYTES
from harness.processes import start_process
from harness.server import send_signal
from harness.wait import wait_until
from library.scenario import SERVER_OPTIONS, finish_process, repeat_in_background, resize_repeatedly

EXAMPLE_DIRECTORY = BUILD_DIRECTORY / "examples"
BACKEND_COUNT = 12
EXPECTED_TOTAL = 1024 * 1000


class Bank:
    def __init__(self, process, socket_path):
        self.process = process
        self.socket_path = socket_path
        wait_until(lambda: len(self.get_backend_pids()) == BACKEND_COUNT)

    def get_backend_pids(self):
        pid = self.process.pid
        return [int(word) for word in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]

    def send_request(self, request):
        """Repeats the request if its backend is killed."""
        with socket.socket(socket.AF_UNIX) as connection, contextlib.suppress(ConnectionError):
            connection.connect(bytes(self.socket_path))
            connection.sendall(f"{request}\r\n".encode())
            if reply := connection.makefile().readline():
                return reply.strip()
        return self.send_request(request)

    def start_workload(self, duration_seconds, **options):
        command = [EXAMPLE_DIRECTORY / "bank_workload", self.socket_path, duration_seconds]
        return start_process(*command, **options)


@pytest.fixture
def server(start_server):
    return start_server(**SERVER_OPTIONS)


@pytest.fixture
def bank(server, tmp_path):
    socket_path = tmp_path / "bank.sock"
    command = [EXAMPLE_DIRECTORY / "bank_server", server.socket_path, socket_path, BACKEND_COUNT]
    with start_process(*command) as process:
        yield Bank(process, socket_path)


def test_example_of_the_integration_guide_compiles_and_counts(server, tmp_path):
    guide = (REPOSITORY_DIRECTORY / "docs/integration.md").read_text()
    (tmp_path / "counter.c").write_text(re.search(r"```c\n(.*?)```", guide, re.DOTALL)[1])
    flags = ["-std=c99", "-Wall", "-Wextra", "-Wpedantic", "-Werror"]
    paths = [
        f"-I{REPOSITORY_DIRECTORY}/include",
        f"-L{BUILD_DIRECTORY}",
        f"-Wl,-R{BUILD_DIRECTORY}",
    ]
    command = ["cc", *flags, *paths, "counter.c", "-lpagepool", "-o", "counter"]
    subprocess.run(command, cwd=tmp_path, check=True)
    with contextlib.ExitStack() as stack:
        command = [tmp_path / "counter", server.socket_path]
        processes = [stack.enter_context(start_process(*command)) for _ in range(20)]
        assert sorted(int(finish_process(process)) for process in processes) == [*range(1, 21)]


def test_bank_keeps_its_total_through_resizes_kills_and_a_crash(server, bank):
    generator = random.Random(1)

    def kill_backend():
        send_signal(generator.choice(bank.get_backend_pids()), signal.SIGKILL)

    with contextlib.ExitStack() as stack, repeat_in_background(kill_backend, 0.02):
        workloads = [stack.enter_context(bank.start_workload(6)) for _ in range(8)]
        resize_repeatedly(server, 4)
        server.restart(kill=True)
        while workloads[0].poll() is None:
            resize_repeatedly(server, 2)
        reports = [json.loads(finish_process(workload)) for workload in workloads]
    acknowledged_count = sum(report["acknowledged_count"] for report in reports)
    unknown_count = sum(report["unknown_count"] for report in reports)
    total, transfer_count = map(int, bank.send_request("TOTAL").split())
    print(f"{acknowledged_count=} {unknown_count=} generation={server.get_status()['generation']}")
    assert total == EXPECTED_TOTAL
    assert unknown_count > 0
    assert 0 < acknowledged_count <= transfer_count <= acknowledged_count + unknown_count


def test_bank_refuses_invalid_transfers(bank):
    for arguments in ["1 1 5", "1 1024 5", "1 2 -5", "1 2", "1 2 5x"]:
        assert bank.send_request(f"TRANSFER {arguments}").startswith("ERROR expected")
    assert bank.send_request("TRANSFER 1 2 1001") == "INSUFFICIENT_FUNDS"
    assert bank.send_request("TRANSFER 1 65 1000") == "OK"
    assert bank.send_request("TOTAL") == f"{EXPECTED_TOTAL} 1"


def test_workload_detects_a_changed_total(server, bank):
    server.execute_command("SET", "bank:0", b"\x01".ljust(PAGE_SIZE_BYTES, b"\0"))
    with bank.start_workload(1, stderr=subprocess.STDOUT) as workload:
        assert f"total={EXPECTED_TOTAL + 1}" in workload.communicate()[0]
        assert workload.returncode == 1
