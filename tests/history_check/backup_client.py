"""A client that takes backups of one node, whatever its role, and records their pages."""

import shutil
from pathlib import Path

from harness.binaries import run_cli
from harness.pages import PAGE_SIZE_BYTES
from history_check.record import Outcome
from history_check.workload import PAGE_COUNT, add_read


class BackupClient:
    """A fault may fail a backup, but a complete one must be intact and current."""

    interval_s = 3

    def __init__(self, writer, _generator, _client_index, socket_path, directory):
        self._writer = writer
        self._socket_path = socket_path
        self._directory = Path(directory)

    def run_step(self):
        request = self._writer.begin_request("backup", reads=[])
        directory = self._directory / str(request.request_id)
        shutil.rmtree(self._directory, ignore_errors=True)
        directory.mkdir(parents=True)
        backup_directory, volume_path = directory / "backup", directory / "main"
        arguments = "backup", backup_directory, "--server", self._socket_path
        result = run_cli(*arguments, expected_exit_code=None, timeout_s=None)
        if not (backup_directory / "backup_manifest").exists():
            self._writer.end_request(request, Outcome.REJECTED, f"REFUSED {result.stderr}")
            return
        arguments = "volume", "export", "main", volume_path, "--data-dir", backup_directory
        export_result = run_cli(*arguments, expected_exit_code=None, timeout_s=None)
        if export_result.returncode != 0:
            self._writer.report_violation(f"backups: {result.stderr} {export_result.stderr}")
            return
        with volume_path.open("rb") as file:
            for page_number in range(PAGE_COUNT):
                add_read(self._writer, request, page_number, file.read(PAGE_SIZE_BYTES))
        self._writer.end_request(request)
        shutil.rmtree(directory)
