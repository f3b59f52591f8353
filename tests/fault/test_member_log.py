"""With majority commits, a member keeps an uncommitted batch unpublished until its group commits
or discards it, whichever step is interrupted."""

import contextlib
import os
import shutil

import pytest
import redis

from harness.failpoints import Action, discover_failpoint_names
from harness.group import get_replication
from harness.pages import make_key, make_page, read_write_ids, write_pages
from harness.server import ServerExitedError
from harness.wait import wait_until

PAGE_NUMBERS = range(4)
DETACHMENT_NAME = "member.during_detachment"
PUBLICATION_NAMES = [
    "member.before_confirmation",
    "member.during_tail_publication",
    "member.before_tail_publication",
]
TRUNCATION_NAMES = [
    "member.before_truncation",
    "member.after_lowering",
    "member.after_epoch_lowering",
    "member.after_erasure",
]
START_NAMES = ["member.after_start_record", "member.after_start_witness"]


@pytest.fixture(autouse=True)
def majority_commits(monkeypatch):
    features = filter(None, [os.environ.get("PAGEPOOL_TEST_FEATURES"), "majority"])
    monkeypatch.setenv("PAGEPOOL_TEST_FEATURES", ",".join(features))


@pytest.fixture
def group(start_group):
    return start_group(failpoints=True)


def get_published_lsn(member):
    return member.get_status()["durable_lsn"]


def wait_until_log_is_idle(group):
    """Writes the id 1, and waits until all have the empty batch that follows the last write."""
    primary, *standbys = members = group.wait_until_in_sync()
    write_pages(primary.connect(), PAGE_NUMBERS, 1)
    version = primary.execute_command("PAGE.SET", make_key(0), make_page(0, 1))
    blocks_per_page = len(make_page(0)) // 4096
    wait_until(lambda: min(map(get_published_lsn, members)) > version + blocks_per_page)
    return primary, standbys


def log_on_primary_only(group, *command, detachment_action=None):
    """Both standbys crash before they log the command. Returns the former primary and those."""
    primary, standbys = wait_until_log_is_idle(group)
    published_lsn = get_published_lsn(primary)
    for standby in standbys:
        standby.failpoints.arm("wal_writer.before_record", Action.KILL_INSTANCE)
    rule = detachment_action and primary.failpoints.arm(DETACHMENT_NAME, detachment_action)
    with pytest.raises(redis.ResponseError, match="^UNKNOWN"):
        primary.execute_command(*command)
    assert not rule or rule.fire_count == 1
    assert get_published_lsn(primary) == published_lsn
    wait_until(lambda: not any(standby.is_running() for standby in standbys), "the crashes")
    return primary, standbys


def make_write_command(write_id):
    pairs = [(make_key(number), make_page(number, write_id)) for number in PAGE_NUMBERS]
    return ["MSET", *[argument for pair in pairs for argument in pair]]


def elect_without(group, former_primary, standbys):
    """The standbys replace the first page, in a term that lacks the former primary's tail."""
    former_primary.kill()
    for standby in standbys:
        standby.start()
    write_pages(group.wait_for_primary().connect(), [0], 3)


def promote_member(group, member):
    if group.wait_until_in_sync()[0] is not member:
        member.run_cli("promote")
    assert group.wait_for_primary() is member
    return member.connect()


def crash_and_start(member, rule):
    """The start that fires `rule` may end before it answers."""
    if not member.is_running():
        with contextlib.suppress(ServerExitedError):
            member.start()
    rule.wait_until_fired()
    wait_until(lambda: not member.is_running(), "the crash")
    member.start()


def test_each_failpoint_of_a_member_is_tested():
    names = [DETACHMENT_NAME, *PUBLICATION_NAMES, *TRUNCATION_NAMES, *START_NAMES]
    assert sorted(names) == [n for n in discover_failpoint_names() if n.startswith("member.")]


@pytest.mark.parametrize("action", [Action.KILL, Action.STOP])
def test_successors_of_the_wal_writer_publish_a_committed_tail(group, action):
    command = make_write_command(2)
    member, standbys = log_on_primary_only(group, *command, detachment_action=action)
    rules = [member.failpoints.arm(name, action) for name in PUBLICATION_NAMES]
    standbys[0].start()  # Only the member with the tail can win now.
    for rule in rules:
        rule.wait_until_fired()
    assert read_write_ids(promote_member(group, member), PAGE_NUMBERS) == [2] * 4


@pytest.mark.parametrize("action", [Action.KILL, Action.STOP])
def test_successors_of_the_wal_writer_discard_a_divergent_tail(group, action):
    member, standbys = log_on_primary_only(group, *make_write_command(2))
    elect_without(group, member, standbys)
    rules = [member.failpoints.arm(name, action) for name in TRUNCATION_NAMES]
    member.start()
    for rule in rules:
        rule.wait_until_fired()
    assert read_write_ids(promote_member(group, member), PAGE_NUMBERS) == [3, 1, 1, 1]
    member.restart(kill=True)
    assert read_write_ids(promote_member(group, member), PAGE_NUMBERS) == [3, 1, 1, 1]
    assert "copying the pages" not in member.read_log().partition("discarding the uncommitted")[2]


@pytest.mark.parametrize("name", PUBLICATION_NAMES[1:] + START_NAMES)
def test_tail_is_committed_after_a_crash(group, name):
    member, standbys = log_on_primary_only(group, *make_write_command(2))
    member.kill_and_discard_pool()
    rule = member.failpoints.arm(name, Action.KILL_INSTANCE)
    standbys[0].start()
    crash_and_start(member, rule)
    assert read_write_ids(promote_member(group, member), PAGE_NUMBERS) == [2] * 4
    assert "is no voter" not in member.read_log()


@pytest.mark.parametrize("name", TRUNCATION_NAMES)
def test_tail_is_discarded_after_a_crash(group, name):
    member, standbys = log_on_primary_only(group, *make_write_command(2))
    elect_without(group, member, standbys)
    crash_and_start(member, member.failpoints.arm(name, Action.KILL_INSTANCE))
    assert read_write_ids(promote_member(group, member), PAGE_NUMBERS) == [3, 1, 1, 1]
    assert "is no voter" not in member.read_log()
    assert "older or damaged copy" not in member.read_log()


@pytest.mark.parametrize("is_committed", [False, True])
def test_uncommitted_truncation_of_a_volume_removes_no_page(group, is_committed):
    page_size_bytes = len(make_page(0))
    member, standbys = log_on_primary_only(group, "VOLUME.RESIZE", "main", 2 * page_size_bytes)
    if is_committed:
        member.restart(kill=True)
        standbys[0].start()
    else:
        elect_without(group, member, standbys)
        member.start()
    client = promote_member(group, member)
    client.execute_command("VOLUME.RESIZE", "main", 4 * page_size_bytes)
    assert read_write_ids(client, PAGE_NUMBERS) == ([1, 1, 0, 0] if is_committed else [3, 1, 1, 1])


def test_shrink_does_not_wait_for_a_commit(start_group):
    group = start_group(failpoints=True, pool_size="128MiB")
    member, _ = log_on_primary_only(group, *make_write_command(2))
    member.run_cli("resize", "64MiB")
    assert member.get_status()["pool_bytes"] == 64 << 20


def test_older_disk_votes_by_its_witness(group, tmp_path):
    primary, (restored, lagging) = wait_until_log_is_idle(group)
    lagging.stop()
    restored.stop()
    shutil.copytree(
        restored.data_directory, tmp_path / "copy", ignore=shutil.ignore_patterns("*.sock")
    )
    restored.start()
    group.wait_until_in_sync()
    write_pages(primary.connect(), PAGE_NUMBERS, 2)
    primary.kill()
    restored.kill_and_discard_pool()
    shutil.copytree(tmp_path / "copy", restored.data_directory, dirs_exist_ok=True)

    survivors = [restored.start(), lagging.start()]
    assert "older or damaged copy" in restored.read_log()
    with pytest.raises(TimeoutError):  # Three times the grace period.
        wait_until(lambda: "primary" in [get_replication(m)["role"] for m in survivors], "", 3)
    primary.start()
    assert read_write_ids(promote_member(group, restored), PAGE_NUMBERS) == [2] * 4


@pytest.mark.parametrize("is_committed", [False, True])
def test_move_of_the_log_keeps_the_id_the_rank_and_the_tail(group, tmp_path, is_committed):
    member, standbys = log_on_primary_only(group, *make_write_command(2))
    if is_committed:
        member.stop()
        standbys[0].start()  # It lacks the write, and can only vote for the member.
    else:
        elect_without(group, member, standbys)
    member.options["wal_dir"] = tmp_path / "log"
    member.start()
    client = promote_member(group, member)
    assert read_write_ids(client, PAGE_NUMBERS) == ([2] * 4 if is_committed else [3, 1, 1, 1])
    assert "is no voter" not in member.read_log()


@pytest.mark.parametrize("name", ["log_replacement.before_commit", "log_replacement.after_commit"])
def test_interrupted_move_of_the_log_keeps_the_tail(group, tmp_path, name):
    member, standbys = log_on_primary_only(group, *make_write_command(2))
    member.stop()
    member.options["wal_dir"] = tmp_path / "log"
    crash_and_start(member, member.failpoints.arm(name, Action.KILL_INSTANCE))
    standbys[0].start()
    assert read_write_ids(promote_member(group, member), PAGE_NUMBERS) == [2] * 4
