"""SQLite clients that record their transactions in a file, and the check of that record."""

import contextlib
import itertools
import json
import multiprocessing
import random
import sqlite3
import time

from harness.wait import wait_until
from library.sqlite_client import (
    assert_integrity,
    create_rows,
    make_uri,
    open_database,
    query_value,
)

ROW_COUNT = 600
CHECKPOINT_MODES = ("PASSIVE", "FULL", "RESTART", "TRUNCATE")


class SqliteLedger:
    """A transaction increments some rows of each database, and appends their sum to a table."""

    def __init__(self, server, name, journal_mode, schemas=("main",)):
        self.record_path = server.log_path.parent / f"{name}.jsonl"
        self._server = server
        self._name = name
        self._schemas = schemas
        self._acknowledged_sequence = multiprocessing.RawValue("q")  # A lower bound.
        with self.connect() as connection:
            connection.execute(f"PRAGMA journal_mode = {journal_mode}")
            for schema in schemas:
                create_rows(connection, ROW_COUNT, f"{schema}.items")
                connection.executescript(
                    f"""CREATE TABLE {schema}.ledger (sequence INTEGER PRIMARY KEY, write_id, sum);
                        INSERT INTO {schema}.ledger VALUES (0, 0, 0)"""
                )

    @contextlib.contextmanager
    def connect(self):
        with open_database(self._server, self._name) as connection:
            for schema in self._schemas[1:]:
                connection.execute(f"ATTACH ? AS {schema}", [make_uri(self._server, schema)])
            yield connection

    def run_client(self, seed):
        """Connections are short, so that the last one often closes and the first one recovers."""
        generator = random.Random(seed)
        write_ids = itertools.count(seed << 32)
        # With OFF, SQLite writes no super-journal, and so commits each database by itself.
        sync_levels = ["OFF" if len(self._schemas) == 1 else "EXTRA", "NORMAL", "FULL"]
        while True:
            time.sleep(generator.uniform(0, 0.1))
            start_time = time.monotonic()
            try:
                with self.connect() as connection:
                    connection.execute(f"PRAGMA synchronous = {generator.choice(sync_levels)}")
                    connection.execute(f"PRAGMA cache_size = {generator.choice([5, 2000])}")
                    for _ in range(generator.randint(1, 4)):
                        self.append_entry(connection, generator, next(write_ids))
                        if generator.random() < 0.2:
                            mode = generator.choice(CHECKPOINT_MODES)
                            connection.execute(f"PRAGMA wal_checkpoint({mode})").fetchall()
                        self.read_last_entry(connection, "BEGIN")
                        connection.execute("COMMIT")
            except sqlite3.OperationalError as error:
                self._record_event("failed", start_time, time.monotonic(), error.sqlite_errorname)

    def read_last_entry(self, connection, begin_statement):
        min_sequence = self._acknowledged_sequence.value
        connection.execute(begin_statement)
        entries = set()
        for schema in self._schemas:
            [entry] = connection.execute(f"SELECT * FROM {schema}.ledger ORDER BY 1 DESC LIMIT 1")
            revision_sum = query_value(connection, f"SELECT sum(revision) FROM {schema}.items")
            entries |= {entry, (*entry[:2], revision_sum)}
        assert len(entries) == 1, f"a transaction is partly applied: {entries}"
        assert entry[0] >= min_sequence, f"stale entry {entry} after sequence={min_sequence}"
        self._record_event("read", *entry[:2])
        return entry

    def append_entry(self, connection, generator, write_id):
        sequence, _, revision_sum = self.read_last_entry(connection, "BEGIN IMMEDIATE")
        row_count = generator.choice([1, 10, 100, ROW_COUNT])
        first_row = generator.randint(1, ROW_COUNT - row_count + 1)
        entry = sequence + 1, write_id, revision_sum + 2 * row_count
        for schema in self._schemas:
            update = (
                f"UPDATE {schema}.items SET revision = revision + 1 WHERE rowid BETWEEN ? AND ?"
            )
            # With a small cache, the second update overwrites WAL frames of the first.
            connection.executemany(update, [(first_row, first_row + row_count - 1)] * 2)
            connection.execute(f"INSERT INTO {schema}.ledger VALUES (?, ?, ?)", entry)
        if write_id % 8 == 7:
            connection.execute("ROLLBACK")
            return
        self._record_event("sent", *entry[:2])
        connection.execute("COMMIT")
        self._record_event("acknowledged", *entry[:2])
        self._acknowledged_sequence.value = entry[0]

    def check_record(self, has_disk_fault):
        """Returns the number of events of each kind. `has_disk_fault` takes an interval."""
        events = {kind: [] for kind in ("sent", "acknowledged", "read", "failed")}
        for kind, *values in map(json.loads, self.record_path.read_text().splitlines()):
            events[kind].append(tuple(values))
        with self.connect() as connection:
            self.read_last_entry(connection, "BEGIN")
            entries = set(connection.execute("SELECT sequence, write_id FROM main.ledger"))
            assert_integrity(connection)
        assert not {*events["acknowledged"], *events["read"]} - entries, "a commit was lost"
        assert entries - set(events["sent"]) == {(0, 0)}, "an entry had no COMMIT"
        assert [event for event in events["failed"] if not has_disk_fault(*event[:2])] == []
        return {kind: len(rows) for kind, rows in events.items()}

    def wait_for_commit(self):
        sequence = self._acknowledged_sequence.value
        wait_until(
            lambda: self._acknowledged_sequence.value > sequence, f"a commit in {self._name}"
        )

    def _record_event(self, *values):
        """A line never crosses a page boundary, so SIGKILL cannot interrupt its write."""
        with self.record_path.open("a") as file:
            file.write(json.dumps(values).ljust(127) + "\n")
