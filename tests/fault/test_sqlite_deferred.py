"""SQLite with commit=deferred while applications, the instance, the log and the power fail."""

import contextlib
import itertools
import json
import random
import signal
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from fault.disk_faults import restart_after_power_loss
from fault.process_faults import signal_role
from fault.sqlite_chain import (
    CLIENT_KINDS,
    append_link,
    check_chain,
    create_chain,
    run_chain_client,
)
from harness.wait import wait_until
from library.sqlite_client import (
    assert_integrity,
    create_rows,
    get_revisions,
    kill_child,
    make_uri,
    open_database,
    open_uri,
    start_child,
)

DEFERRED = "&commit=deferred"
LOSS_FAULTS = ["power loss", "log failure"]


@pytest.fixture
def server(create_fuse_server):
    """The clients outlive the simulated power loss, so the files that they lock must be durable."""
    server = create_fuse_server().start()
    for name in "test", "other":
        with open_database(server, name) as connection:
            connection.execute("PRAGMA user_version = 1")
    server.execute_command("POOL.CHECKPOINT")
    return server


@pytest.fixture
def connect(server):
    def open_connection(parameters=DEFERRED, synchronous="NORMAL", name="test", settings=""):
        connection = stack.enter_context(open_uri(make_uri(server, name) + parameters, 5))
        connection.executescript(f"{settings}; PRAGMA synchronous = {synchronous}")
        return connection

    with contextlib.ExitStack() as stack:
        yield open_connection


def create_table(connection):
    connection.execute("PRAGMA journal_mode = wal")
    create_rows(connection, 40)
    connection.executescript("PRAGMA wal_checkpoint(TRUNCATE); UPDATE items SET revision = 1")


@pytest.fixture
def writer(connect):
    connection = connect()
    create_table(connection)
    return connection


def set_revision(connection, revision):
    connection.execute(f"UPDATE items SET revision = {revision}")


def begin_without_waiting(connection, table):
    """The transaction takes over the snapshot of an autocommit read, which need not be durable."""
    cursor = connection.execute(f"SELECT * FROM {table}")
    connection.execute("BEGIN")
    cursor.fetchall()


def stall_log(file_system):
    return file_system.add_rule("write", "*/wal", "delay", 60_000, count=None)


@contextlib.contextmanager
def lose_writes(file_system, server, fault):
    """The writes of the block never become durable. It must end within 300 ms."""
    rule = file_system.add_rule("write", "*/wal", "fail_slowly", 300, count=None)
    yield
    if fault == "power loss":
        file_system.cut_power(0)
        rule.remove()
        restart_after_power_loss(server, file_system)
    else:
        wait_until(lambda: server.get_status()["write_error"], "the failure of the log")
        rule.remove()
        wait_until(lambda: not server.get_status()["write_error"], "writes to resume")


def assert_stored_revision(server, connections, revision):
    """Checks the open connections, and the database after all of them have closed."""
    for connection in connections:
        assert get_revisions(connection) == {revision: 40}
        connection.close()
    server.restart(kill=True)
    with open_database(server) as connection:
        assert get_revisions(connection) == {revision: 40}
        assert_integrity(connection)


def test_unknown_commit_mode_is_refused(connect):
    with pytest.raises(sqlite3.OperationalError, match="unable to open"):
        connect("&commit=later")


@pytest.mark.parametrize(
    ("parameters", "synchronous", "statement"),
    [
        ("", "OFF", "UPDATE items SET revision = 3"),
        ("&commit=durable", "NORMAL", "SELECT * FROM items"),
        (DEFERRED, "FULL", "UPDATE items SET revision = 3"),
        (DEFERRED, "OFF", "PRAGMA wal_checkpoint"),
    ],
)
def test_only_deferred_commits_and_their_readers_skip_the_wait(
    file_system, connect, writer, parameters, synchronous, statement
):
    reader, other = connect(), connect(parameters, synchronous)
    with ThreadPoolExecutor() as executor:
        rule = stall_log(file_system)
        try:
            executor.submit(set_revision, writer, 2).result(timeout=20)
            assert executor.submit(get_revisions, reader).result(timeout=20) == {2: 40}
            future = executor.submit(lambda: other.execute(statement).fetchall())
            assert not wait([future], timeout=0.3).done
        finally:
            rule.remove()
        future.result()


def assert_only_last_script_waits(file_system, *steps):
    """Runs each (connection, script) of `steps` while the log is stalled."""
    *first_steps, (last_connection, last_script) = steps
    with ThreadPoolExecutor() as executor:
        rule = stall_log(file_system)
        try:
            for connection, script in first_steps:
                executor.submit(connection.executescript, script).result(timeout=20)
            future = executor.submit(last_connection.executescript, last_script)
            assert not wait([future], timeout=0.3).done
        finally:
            rule.remove()
        future.result()


def test_shared_cache_keeps_the_commit_mode_of_each_connection(file_system, connect):
    deferred, durable = connect(f"{DEFERRED}&cache=shared"), connect("&cache=shared")
    create_table(deferred)
    statement = "UPDATE items SET revision = revision + 1"
    assert_only_last_script_waits(file_system, (deferred, statement), (durable, statement))
    assert get_revisions(deferred) == {3: 40}


def test_only_a_commit_that_changes_two_databases_waits(file_system, server, writer):
    writer.executescript(
        f"""ATTACH '{make_uri(server, "other")}{DEFERRED}' AS other;
            PRAGMA other.journal_mode = wal; PRAGMA other.synchronous = NORMAL;
            CREATE TABLE other.copies (revision)"""
    )
    update = "BEGIN IMMEDIATE; UPDATE items SET revision = revision + 1"
    assert_only_last_script_waits(
        file_system,
        (writer, f"{update}; COMMIT"),
        (writer, f"{update}; INSERT INTO copies VALUES (1); COMMIT"),
    )
    assert_only_last_script_waits(
        file_system, (writer, f"PRAGMA synchronous = FULL; {update}; COMMIT")
    )
    assert_stored_revision(server, [writer], 4)


def test_only_a_schema_change_makes_a_commit_of_the_first_page_wait(file_system, writer):
    assert_only_last_script_waits(
        file_system,
        (writer, "PRAGMA user_version = 7; INSERT INTO items VALUES (1, zeroblob(9000))"),
        (writer, "CREATE TABLE scratch (revision, payload)"),
    )


@pytest.mark.parametrize(
    "script",
    ["PRAGMA wal_checkpoint", "PRAGMA synchronous = FULL; UPDATE items SET revision = 2"],
    ids=["checkpoint", "full_commit"],
)
def test_barrier_that_stores_no_page_waits_for_earlier_commits(
    file_system, connect, writer, script
):
    connect("").executescript("BEGIN; SELECT * FROM items")
    writer.executescript("PRAGMA wal_checkpoint")
    update = writer, "UPDATE items SET revision = 2"
    assert_only_last_script_waits(file_system, update, update, (writer, script))


@pytest.mark.parametrize(
    ("parameters", "journal_mode"), [(DEFERRED, "wal"), ("", "wal"), ("", "delete")]
)
def test_commit_fails_if_it_has_read_a_lost_commit_of_another_database(
    file_system, server, writer, parameters, journal_mode
):
    writer.executescript(
        f"""ATTACH '{make_uri(server, "other")}{parameters}' AS other;
            PRAGMA other.journal_mode = {journal_mode}; PRAGMA other.synchronous = NORMAL;
            CREATE TABLE other.copies (revision)"""
    )
    statement = "INSERT INTO copies SELECT revision FROM items"
    with lose_writes(file_system, server, "log failure"):
        writer.executescript(f"UPDATE items SET revision = 2; BEGIN; {statement}")
    with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
        writer.commit()
    writer.execute(statement)
    assert get_revisions(writer, "copies") == {1: 40}


@pytest.mark.parametrize(
    "source", ["own commit", "exclusive commit", "open cursor", "other connection"]
)
def test_ordinary_file_gets_no_row_of_a_commit_that_is_then_lost(
    file_system, server, connect, writer, tmp_path, source
):
    copier = connect() if source == "other connection" else writer
    if source == "exclusive commit":
        copier.execute("PRAGMA locking_mode = exclusive")
    copier.executescript(
        f"ATTACH 'file:{tmp_path}/copy.db?vfs=unix' AS other; CREATE TABLE other.copies (revision)"
    )
    cursor = copier.execute("SELECT * FROM items" if source == "open cursor" else "")
    with (
        lose_writes(file_system, server, "log failure"),
        contextlib.suppress(sqlite3.OperationalError),
    ):
        set_revision(writer, 2)
        copier.execute("INSERT INTO copies SELECT revision FROM items")
    cursor.close()
    assert get_revisions(copier, "copies") in ({}, {1: 40})


def run_read_only_transaction(connection):
    connection.execute("BEGIN")
    revisions = get_revisions(connection)
    connection.commit()
    return revisions


@pytest.mark.parametrize("fault", LOSS_FAULTS)
@pytest.mark.parametrize("source", ["own commit", "cached commit", "new commit"])
def test_connection_with_its_own_trace_callback_never_returns_a_commit_that_is_then_lost(
    file_system, server, connect, writer, fault, source
):
    reader = writer if source == "own commit" else connect()
    assert get_revisions(reader) == {1: 40}
    with ThreadPoolExecutor() as executor, lose_writes(file_system, server, fault):
        set_revision(writer, 2)
        if source == "cached commit":
            assert get_revisions(reader) == {2: 40}
        reader.set_trace_callback(len)
        transaction = executor.submit(run_read_only_transaction, reader)
        assert not wait([transaction], timeout=0.1).done
    if error := transaction.exception():
        assert error.sqlite_errorname.startswith("SQLITE_IOERR")
        reader.rollback()
    else:
        assert transaction.result() == {1: 40}
    assert run_read_only_transaction(reader) == {1: 40}


@pytest.mark.parametrize(
    "begin_script", ["BEGIN", "SAVEPOINT first", "BEGIN; CREATE TEMP TABLE scratch (revision)"]
)
def test_no_read_waits_in_a_transaction(file_system, connect, writer, begin_script):
    update, select = "UPDATE items SET revision = revision + 1", "SELECT * FROM items"
    assert_only_last_script_waits(
        file_system,
        (writer, f"{update}; {select}"),
        (writer, f"BEGIN IMMEDIATE; {select}; {update}; COMMIT"),
        (writer, f"BEGIN; {update}; {select}; COMMIT"),
        (connect(), f"BEGIN; {update}; {select}; COMMIT"),
        (writer, f"{select}; {begin_script}; {select}; COMMIT"),
        (writer, f"BEGIN; {select}; {update} RETURNING revision; COMMIT"),
        (connect(""), select),
    )
    assert get_revisions(writer) == {6: 40}


@pytest.mark.parametrize("main", ["memory", "durable", "own trace callback", "exclusive"])
def test_commits_are_deferred_only_with_the_trace_callback_of_the_extension(
    file_system, server, writer, main
):
    writer.close()
    main_uri = make_uri(server, "other") if main == "durable" else ":memory:"
    with open_uri(main_uri) as connection:
        statements = []
        if main in ("own trace callback", "exclusive"):
            connection.set_trace_callback(statements.append)
        connection.executescript(
            f"""PRAGMA locking_mode = {"exclusive" if main == "exclusive" else "normal"};
                ATTACH '{make_uri(server)}{DEFERRED}' AS test; PRAGMA test.synchronous = NORMAL;
                UPDATE items SET revision = 2"""
        )
        steps = [(connection, "UPDATE items SET revision = 3")]
        if main == "memory":
            steps.append((connection, "PRAGMA test.wal_checkpoint"))
        assert_only_last_script_waits(file_system, *steps)
        assert bool(statements) == (main in ("own trace callback", "exclusive"))


def test_read_only_transaction_waits_for_no_commit_after_its_snapshot(file_system, connect, writer):
    reader = connect()
    reader.executescript("BEGIN; SELECT * FROM sqlite_master")
    with ThreadPoolExecutor() as executor:
        rule = stall_log(file_system)
        try:
            executor.submit(writer.execute, "PRAGMA user_version = 7").result(timeout=20)
            assert executor.submit(get_revisions, reader).result(timeout=20) == {1: 40}
            executor.submit(reader.commit).result(timeout=20)
        finally:
            rule.remove()


@pytest.mark.parametrize(
    ("journal_mode", "begin_script"),
    [
        (None, "BEGIN IMMEDIATE"),
        (None, "BEGIN; DELETE FROM items WHERE revision = 0"),
        ("wal", "BEGIN; DELETE FROM copies WHERE revision = 0"),
        ("delete", "BEGIN; DELETE FROM copies WHERE revision = 0"),
    ],
)
def test_commit_without_changes_fails_if_it_has_read_a_lost_commit(
    file_system, server, writer, journal_mode, begin_script
):
    if journal_mode:
        writer.executescript(
            f"""ATTACH '{make_uri(server, "other")}' AS other;
                PRAGMA other.journal_mode = {journal_mode}; CREATE TABLE other.copies (revision)"""
        )
    with lose_writes(file_system, server, "log failure"):
        set_revision(writer, 2)
        writer.executescript(begin_script)
        assert get_revisions(writer) == {2: 40}
    with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
        writer.commit()
    assert get_revisions(writer) == {1: 40}


@pytest.mark.parametrize(
    ("case", "fault", "commit_statement"),
    [
        *itertools.product(
            ["own commit", "cached commit", "new commit", "shared cache"], LOSS_FAULTS, ["COMMIT"]
        ),
        ("open cursor", "log failure", "COMMIT"),
        ("exclusive lock", "log failure", "COMMIT"),
        ("temporary table", "log failure", "COMMIT"),
        ("unfinished cursor", "power loss", "\ufeff;/*/ ROLLBACK */ -- ROLLBACK\n\tend"),
        ("query only", "power loss", "COMMIT"),
        ("savepoint", "power loss", "RELEASE first"),
    ],
)
def test_read_only_transaction_commits_no_lost_read(
    file_system, server, connect, writer, case, fault, commit_statement
):
    reader = connect() if case in ("cached commit", "new commit") else writer
    if case == "shared cache":
        reader, cache_user = (connect(f"{DEFERRED}&cache=shared") for _ in range(2))
    if case == "exclusive lock":
        writer.executescript("PRAGMA locking_mode = exclusive; UPDATE items SET revision = 1")
    with lose_writes(file_system, server, fault):
        set_revision(writer, 2)
        if case == "cached commit":
            assert get_revisions(reader) == {2: 40}
        if case == "query only":
            reader.execute("PRAGMA query_only = on")
        if case in ("unfinished cursor", "shared cache"):
            cursor = (cache_user if case == "shared cache" else reader).execute(
                "SELECT * FROM items"
            )
        if case == "open cursor":
            begin_without_waiting(reader, "items")
        else:
            reader.execute("SAVEPOINT first" if case == "savepoint" else "BEGIN")
        if case == "temporary table":
            reader.execute("CREATE TEMP TABLE copies AS SELECT revision FROM items")
        assert get_revisions(reader) == {2: 40}
    if case == "savepoint":
        reader.execute("SAVEPOINT second")
        reader.execute("RELEASE second")
    message = "no transaction is active" if case == "query only" else "disk I/O error"
    with pytest.raises(sqlite3.OperationalError, match=message):
        reader.execute(commit_statement)
    assert reader.execute("SELECT * FROM sqlite_temp_master").fetchall() == []
    reader.rollback()  # After any failed RELEASE, SQLite stays in an empty transaction.
    if case in ("unfinished cursor", "shared cache"):
        cursor.close()
    if case != "exclusive lock":
        assert run_read_only_transaction(reader) == {1: 40}


def test_new_connection_inherits_no_snapshot_of_a_shared_cache(
    file_system, server, connect, writer
):
    """The allocator gives it the address of a connection that has left the cache."""
    readers = [connect(f"{DEFERRED}&cache=shared") for _ in range(8)]
    with lose_writes(file_system, server, "log failure"):
        set_revision(writer, 2)
        begin_without_waiting(readers.pop(), "items")
    for reader in readers:
        reader.close()
    for version in range(2, 10):
        connect("", name="other").execute(f"PRAGMA user_version = {version}")


def test_exclusive_lock_extends_an_old_snapshot(file_system, server, connect, writer):
    set_revision(writer, 7)  # Its frames stay at the positions of the lost ones.
    writer.executescript("PRAGMA wal_checkpoint(RESTART); UPDATE items SET revision = 1")
    connection = connect("")
    connection.executescript("BEGIN; SELECT * FROM items")
    with lose_writes(file_system, server, "log failure"):
        set_revision(writer, 2)
    writer.close()
    connection.execute("PRAGMA locking_mode = exclusive")
    with pytest.raises(sqlite3.OperationalError, match="locked"):
        set_revision(connection, 3)
    connection.rollback()
    with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
        get_revisions(connection)


def test_no_connection_keeps_a_lost_schema(file_system, server, connect, writer):
    with (
        lose_writes(file_system, server, "log failure"),
        contextlib.suppress(sqlite3.OperationalError),
    ):
        create_rows(writer, 1, "scratch")
    other = connect("")
    create_rows(other, 2, "payments")  # It gets the same schema cookie and root page.
    with pytest.raises(sqlite3.OperationalError, match="no such table"):
        writer.execute("DELETE FROM scratch")
    assert get_revisions(other, "payments") == {0: 2}


@pytest.mark.parametrize("keeps_index", [False, True])
def test_killed_application_loses_no_commit(file_system, server, connect, writer, keeps_index):
    def commit_and_exit():
        connection = connect()
        for revision in range(2, 6):
            set_revision(connection, revision)
        signal.raise_signal(signal.SIGKILL)

    def create_wal():
        connect().execute("UPDATE items SET payload = randomblob(1000)")
        signal.raise_signal(signal.SIGKILL)

    if not keeps_index:
        writer.close()
        start_child(create_wal).join()
    server.execute_command("POOL.CHECKPOINT")
    rule = stall_log(file_system)
    child = start_child(commit_and_exit)
    child.join(20)
    rule.remove()
    assert child.exitcode == -signal.SIGKILL
    assert_stored_revision(server, [connect()], 5)


@pytest.mark.parametrize("fault", LOSS_FAULTS)
@pytest.mark.parametrize("first_index", range(3))
def test_idle_connections_continue_from_the_prefix(
    file_system, server, connect, writer, fault, first_index
):
    connections = [writer, connect(), connect("")]
    assert get_revisions(connections[2]) == {1: 40}
    with lose_writes(file_system, server, fault):
        set_revision(writer, 2)
        assert get_revisions(connections[1]) == {2: 40}
    connections[first_index].execute("UPDATE items SET revision = revision + 10")
    assert_stored_revision(server, connections, 11)


@pytest.mark.parametrize("fault", LOSS_FAULTS)
def test_only_transactions_that_depend_on_a_lost_commit_fail(
    file_system, server, connect, writer, fault
):
    durable_reader, reader, other_writer = connect(""), connect(), connect(name="other")
    create_table(other_writer)
    durable_reader.executescript("BEGIN; SELECT * FROM items")
    with lose_writes(file_system, server, fault):
        set_revision(writer, 2)
        begin_without_waiting(reader, "items")
        writer.executescript("BEGIN; UPDATE items SET revision = revision + 1")
    set_revision(other_writer, 5)  # It shares the thread's handle.
    with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
        writer.commit()
    writer.executescript("UPDATE items SET revision = revision + 10; PRAGMA wal_checkpoint")
    for connection in reader, durable_reader:
        connection.execute("PRAGMA shrink_memory")
    with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
        get_revisions(reader)
    assert get_revisions(durable_reader) == {1: 40}
    for connection in reader, durable_reader:
        connection.rollback()
    assert_stored_revision(server, [writer, reader, durable_reader], 11)


@pytest.mark.parametrize("fault", LOSS_FAULTS)
@pytest.mark.parametrize("synchronous", ["OFF", "NORMAL"])
@pytest.mark.parametrize(
    "settings",
    [
        "",
        "PRAGMA locking_mode = exclusive",
        "PRAGMA journal_mode = wal; PRAGMA user_version; PRAGMA locking_mode = exclusive",
    ],
    ids=["normal", "private_index", "exclusive_shared_index"],
)
def test_closing_after_a_loss_keeps_the_prefix(
    file_system, server, connect, fault, synchronous, settings
):
    connection = connect(synchronous=synchronous, settings=settings)
    create_table(connection)
    with lose_writes(file_system, server, fault):
        set_revision(connection, 2)
    if settings:
        with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
            set_revision(connection, 3)
    connection.close()
    assert_stored_revision(server, [], 1)


def test_reader_never_gets_the_older_frame_at_a_lost_position(file_system, server, connect, writer):
    create_rows(writer, 1, "single_page")
    for revision in range(10):
        writer.execute(f"UPDATE single_page SET revision = {revision}")
    writer.executescript("PRAGMA wal_checkpoint(RESTART); UPDATE single_page SET revision = 10")
    reader = connect()
    with lose_writes(file_system, server, "power loss"):
        writer.execute("UPDATE single_page SET revision = 11")
        begin_without_waiting(reader, "sqlite_master")
    with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
        get_revisions(reader, "single_page")
    reader.rollback()
    assert get_revisions(reader, "single_page") == {10: 1}


def test_checkpoint_without_a_sync_stores_no_lost_commit(file_system, server, connect, writer):
    writer.executescript(
        """PRAGMA synchronous = OFF; PRAGMA wal_checkpoint(TRUNCATE);
           UPDATE items SET payload = randomblob(1000) WHERE rowid = 1"""
    )
    with ThreadPoolExecutor() as executor:
        with lose_writes(file_system, server, "power loss"):
            set_revision(writer, 2)
            checkpoint = executor.submit(writer.executescript, "PRAGMA wal_checkpoint")
            assert not wait([checkpoint], timeout=0.1).done
        assert "disk I/O error" in str(checkpoint.exception())
    assert_stored_revision(server, [writer], 1)


def test_loss_never_restores_the_index_header_of_an_older_state(
    file_system, server, connect, writer
):
    writer.close()
    reader, writer = connect(""), connect(synchronous="OFF")
    assert get_revisions(reader) == {1: 40}  # With an empty WAL.
    writer.executescript("UPDATE items SET revision = 2; PRAGMA wal_checkpoint(TRUNCATE)")
    with (
        lose_writes(file_system, server, "log failure"),
        contextlib.suppress(sqlite3.OperationalError),
    ):
        set_revision(writer, 3)
    assert_stored_revision(server, [writer, reader], 2)


@pytest.mark.parametrize("fault", ["process kill", "instance kill", *LOSS_FAULTS])
def test_chain_of_commits_survives_random_faults(
    file_system, server, tmp_path, request, fault_seed, fault
):
    generator = random.Random(fault_seed)
    uri, record_path = make_uri(server), tmp_path / "record"
    seeds = itertools.count(1)

    def start_client(kind_index):
        arguments = uri, record_path, kind_index, next(seeds), fault in LOSS_FAULTS
        return start_child(run_chain_client, *arguments, fault == "power loss")

    def wait_for_progress():
        start_time = time.monotonic()

        def has_new_events():
            assert [client.exitcode for client in clients] == [None] * len(clients)
            events = map(json.loads, record_path.read_text().splitlines()[-200:])
            return {"durable", "deferred"} <= {kind for kind, _, at in events if at > start_time}

        wait_until(has_new_events, "transactions of both kinds")

    def inject_fault():
        if fault == "process kill":
            signal_role(server, "wal_writer", signal.SIGKILL)
        elif fault == "instance kill":
            server.restart(kill=True)
        else:
            with lose_writes(file_system, server, fault):
                time.sleep(generator.uniform(0, 0.03))

    create_chain(uri)
    record_path.touch()
    clients = [start_client(index) for index in range(len(CLIENT_KINDS))]
    try:
        for round_index in range(100 if request.config.getoption("--full-size") else 10):
            server.resize_pool(("64MiB", "128MiB")[round_index % 2])
            wait_for_progress()
            index = generator.randrange(len(clients))
            kill_child(clients[index])
            clients[index] = start_client(index)
            time.sleep(generator.uniform(0.1, 0.2))
            inject_fault()
        wait_for_progress()
        time.sleep(1)
        recovery_time = 0 if fault == "process kill" else time.monotonic()
        time.sleep(1)
        wait_for_progress()
    finally:
        for client in clients:
            client.kill()
            client.join()
    failure_times, loss_times = check_chain(uri, record_path)
    assert all(event_time < recovery_time for event_time in failure_times + loss_times)


@pytest.mark.parametrize(
    ("script", "expected_message"),
    [
        ("UPDATE items SET revision = 9 WHERE rowid = 1", "partly applied"),
        ("DELETE FROM chain WHERE write_id = 1", "no prefix"),
        ("UPDATE chain SET write_id = 3 WHERE write_id = 2", "durable commit was lost"),
    ],
)
def test_chain_check_detects_a_changed_database(start_server, tmp_path, script, expected_message):
    uri, record_path = make_uri(start_server()), tmp_path / "record"
    create_chain(uri)
    record_path.write_text('["durable", 2, 0]\n')
    with open_uri(uri) as connection:
        for write_id in 1, 2:
            append_link(connection, random.Random(1), write_id)
        assert check_chain(uri, record_path) == ([], [])
        connection.executescript(script)
    with pytest.raises(AssertionError, match=expected_message):
        check_chain(uri, record_path)
