"""With majority commits, a write is on two disks, and one of them loses data."""

import contextlib
import tempfile
import time
from pathlib import Path

import pytest
import redis

from harness.pages import make_key, make_page, read_write_ids, write_pages
from harness.server_log import wait_for_log
from history_check.cluster import Cluster
from history_check.links import ETCD

# An election begins 1 s after a start, so a wrong one ends well within this time.
OBSERVATION_DURATION_S = 3


@pytest.fixture
def create_cluster(monkeypatch):
    monkeypatch.setenv("PAGEPOOL_TEST_FEATURES", "majority")
    with (
        tempfile.TemporaryDirectory(dir="/dev/shm") as name,
        contextlib.closing(Cluster(Path(name), is_group=True)) as cluster,
    ):

        def add_nodes(count, **options):
            for _ in range(count):
                cluster.add_node(volume="main=8MiB", pool_size="64MiB", workers=1, **options)
            return cluster

        yield add_nodes
        for node in cluster.nodes:
            print(node.name, node.read_log()[-6000:], sep="\n")


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(3)
    cluster.start_nodes()
    return cluster


def read_page_0(nodes):
    """Returns the write_ids that the running nodes serve."""
    write_ids = []
    for node in nodes:
        if node.is_running():
            with contextlib.suppress(redis.ReadOnlyError):
                write_ids += read_write_ids(node.connect(), [0])
    return write_ids


def assert_no_stale_read(cluster):
    end_time = time.monotonic() + OBSERVATION_DURATION_S
    while time.monotonic() < end_time:
        assert set(read_page_0(cluster.nodes)) <= {2}
        time.sleep(0.02)


def write_to_quorum(cluster, primary, standby, outdated):
    """Stops all nodes once write_id 2 is acknowledged, before `standby` learns of its commit."""
    write_pages(primary.connect(), [0], write_id=1)
    outdated.cut_power(seed=0)
    with cluster.network.delay_links([(primary, standby)], 0.2):
        write_pages(primary.connect(), [0], write_id=2)
        standby.cut_power(seed=0)
        time.sleep(0.15)  # The primary stores its committed LSN.
        primary.cut_power(seed=0)
        cluster.network.reset_connections()
    for node in cluster.nodes:
        node.discard_memory()


def assert_write_is_kept(cluster):
    for node in cluster.nodes:
        if not node.is_running():
            node.start()
    assert cluster.wait_for_service(lambda: read_page_0(cluster.nodes), "a primary") == [2]
    cluster.wait_until_in_sync()


@pytest.mark.parametrize("loss", ["writes", "writes and witness", "disk", "terms", "wal_commit"])
def test_standby_that_lost_data_elects_no_outdated_member(cluster, loss):
    _, standby, _ = cluster.wait_until_in_sync()
    standby.cut_power(seed=0)
    standby.save_snapshot()
    standby.start()
    primary, *others = cluster.wait_until_in_sync()
    [outdated] = set(others) - {standby}
    write_to_quorum(cluster, primary, standby, outdated)
    if loss in ("terms", "wal_commit"):
        standby.remove_file(loss)
    else:
        standby.replace_disk(uses_snapshot=loss != "disk")
    if "witness" in loss:
        standby.remove_state_directory()
    standby.start()
    outdated.start()
    assert_no_stale_read(cluster)
    assert_write_is_kept(cluster)


@pytest.mark.parametrize("role", ["primary", "standby"])
def test_missing_term_history_discards_no_acknowledged_write(cluster, role):
    """The standby must keep the write until it has the new primary's log."""
    primary, standby, outdated = cluster.wait_until_in_sync()
    write_to_quorum(cluster, primary, standby, outdated)
    (primary if role == "primary" else standby).remove_file("terms")
    with cluster.network.delay_links([(primary, standby)], 0.1):
        log_size = len(standby.read_log())
        primary.start()
        standby.start()
        cluster.wait_for_service(
            lambda: "discarding" in standby.read_log()[log_size:] or read_page_0(cluster.nodes),
            "a truncation or a primary",
        )
        primary.kill()
        cluster.network.reset_connections()
    outdated.start()
    assert_no_stale_read(cluster)
    assert_write_is_kept(cluster)


def test_copy_that_is_no_voter_does_not_serve_at_the_address_of_the_only_voter(create_cluster):
    cluster = create_cluster(2, min_copies=1)
    voter, copy = cluster.nodes
    voter.options["init"] = True
    voter.start()
    cluster.wait_for_service(lambda: read_page_0([voter]), "a primary")
    write_pages(voter.connect(), [0], write_id=1)
    with cluster.network.delay_links([(voter, ETCD)]):  # So it cannot add a voter.
        copy.start()
        wait_for_log(copy, "the copy from the primary is complete")
        copy.stop()
        write_pages(voter.connect(), [0], write_id=2)
        voter.stop()
        cluster.network.reset_connections()
    copy.options["advertise"] = voter.options["advertise"]
    copy.start()
    assert_no_stale_read(cluster)


def test_pair_serves_after_a_standby_with_a_longer_log_loses_its_commit_file(create_cluster):
    cluster = create_cluster(2)
    cluster.start_nodes()
    primary, standby = cluster.wait_until_in_sync()
    write_pages(primary.connect(), [0], write_id=2)
    time.sleep(0.2)  # Both store the commit.
    rule = primary.file_system.add_rule("write", "*/wal", "delay", 60_000, count=None)
    connection = primary.connect().connection
    connection.send_command(
        "MSET", *(word for n in range(1, 9) for word in (make_key(n), make_page(n)))
    )
    time.sleep(0.15)
    standby.cut_power(seed=0)
    primary.file_system.cut_power(0)
    rule.remove()
    primary.cut_power(seed=0)
    standby.remove_file("wal_commit")
    assert_write_is_kept(cluster)
