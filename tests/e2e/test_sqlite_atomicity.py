"""A killed writer's transaction is present completely or not at all, in every configuration."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

from harness.processes import pause_processes
from harness.wait import wait_until
from library.scenario import SERVER_OPTIONS
from library.sqlite_client import (
    advance_commit_until,
    create_rows,
    get_revisions,
    kill_child,
    make_uri,
    open_database,
    run_script_and_pause,
    start_child,
)


def make_change_detector(server, key):
    """Returns a function that tells whether the page `key` has changed since this call."""
    page = server.execute_command("GET", key)
    return lambda: server.execute_command("GET", key) != page


def test_recovery_waits_for_the_super_journal_deletion_in_another_instance(start_server):
    first, second = (start_server(**SERVER_OPTIONS, stall_timeout="60s") for _ in range(2))
    [checkpointer_pid] = first.get_pids("checkpointer")
    script = f"""ATTACH '{make_uri(second)}' AS other; BEGIN;
                 UPDATE main.items SET revision = 1; UPDATE other.items SET revision = 1; COMMIT"""
    with (
        open_database(first) as first_reader,
        open_database(second) as second_reader,
        ThreadPoolExecutor() as executor,
    ):
        for connection in first_reader, second_reader:
            create_rows(connection, 10)
        is_first_stored = make_change_detector(first, "sqlite.test:1")
        is_second_stored = make_change_detector(second, "sqlite.test:1")
        with pause_processes([checkpointer_pid]):
            writer = start_child(run_script_and_pause, first, script)
            advance_commit_until(is_first_stored, first, checkpointer_pid)
            wait_until(is_second_stored)
            time.sleep(0.3)  # Lets the writer submit the deletion, which is the commit point.
            kill_child(writer)
            query = executor.submit(get_revisions, second_reader)
            wait([query], timeout=0.3)
        assert query.result() == get_revisions(first_reader)
