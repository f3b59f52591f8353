"""Attached processes whose operations enter the history of a VerifiedLoad."""

import itertools
import json
import random
import subprocess
import sys

from harness.binaries import REPOSITORY_DIRECTORY
from harness.history import Operation


class AttachedProcess(subprocess.Popen):
    """Runs attached_agent.py inside a `with` block."""

    _first_write_ids = itertools.count(1 << 32, 1 << 32)

    def __init__(self, load):
        super().__init__(
            [sys.executable, "-m", "fault.attached_agent", load.server.socket_path],
            cwd=REPOSITORY_DIRECTORY / "tests",
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        self.child_count = 0
        self.operation_count = 0
        self._load = load
        self._random = random.Random(1)

    def __exit__(self, *error):
        self.kill()
        super().__exit__(*error)

    def call_agent(self, *arguments):
        print(json.dumps(arguments), file=self.stdin, flush=True)
        return json.loads(self.stdout.readline())

    def fork_and_kill_child(self):
        self.child_count += 1
        lifetime_s = self._random.uniform(0, 0.02)
        arguments = next(self._first_write_ids), self._load.shared_page_count, lifetime_s
        operations = {}  # The record of a write's result replaces the record of its start.
        for record in self.call_agent("run_child", *arguments):
            if isinstance(record, dict):
                self._load.recorder.violations.append(f"attached process: {record}")
            else:
                operation = Operation(*record)
                operations[operation.start_time] = operation
        self.operation_count += len(operations)
        self._load.recorder.operations.extend(operations.values())
