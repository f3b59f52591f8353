"""Resizes a pool in the background and checks each outcome against P2 and P5."""

import collections
import json

import redis

from harness.background import BackgroundLoop
from harness.pages import MIB

RESIZE_ERRORS = ("REFUSED", "ROLLEDBACK", "BUSY")


class Resizer(BackgroundLoop):
    """Alternates between two sizes. Nothing else may resize the pool meanwhile.

    With requires_commit=True, a refusal or a rollback is a violation.
    """

    def __init__(
        self,
        load,
        sizes_bytes=(64 * MIB, 128 * MIB),
        interval_s=0.1,
        requires_commit=True,
        arguments=(),
    ):
        super().__init__(self.resize_pool, interval_s)
        self.commit_count = 0
        self.error_counts = collections.Counter()
        self._recorder = load.recorder
        self._connection = load.connect()
        self._sizes_bytes = sizes_bytes
        self._expected_errors = () if requires_commit else RESIZE_ERRORS
        self._arguments = arguments

    def resize_pool(self):
        try:
            self._resize_and_check()
        except redis.RedisError:
            pass  # The recorder has it.
        except AssertionError as error:
            self._recorder.violations.append(str(error))

    def _execute_command(self, *arguments):
        reply = self._connection.execute_command(*arguments, expected_errors=self._expected_errors)
        if isinstance(reply, Exception):
            raise reply
        return json.loads(reply)

    def _get_size(self, *arguments):
        document = self._execute_command(*arguments)
        self._connection.record_size(document)
        return document["generation"], document["pool_bytes"]

    def _resize_and_check(self):
        generation, pool_bytes = expected = self._get_size("POOL.STATUS")
        target_bytes = next(size for size in self._sizes_bytes if size != pool_bytes)
        try:
            outcome = self._get_size("POOL.RESIZE", target_bytes, *self._arguments)
        except redis.ResponseError as error:
            self.error_counts[" ".join(str(error).split()[:2])] += 1
        else:
            self.commit_count += 1
            expected = generation + 1, target_bytes
            assert outcome == expected, f"resize committed {outcome}, expected {expected}"
            for process in self._execute_command("POOL.PROCESSES"):
                assert process["generation"] == generation + 1, f"{process} is not on {expected}"
        actual = self._get_size("POOL.STATUS")
        assert actual == expected, f"status after a resize is {actual}, expected {expected}"
