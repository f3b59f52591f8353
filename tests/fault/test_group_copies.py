"""A member's copy neither spreads damage nor stops at it, and leaves usable files."""

import contextlib
import errno
import shutil
import time

import pytest
import redis

from harness.binaries import run_cli
from harness.forwarder import Forwarder
from harness.group import Group, get_replication, pause_member, wait_until_confirmed
from harness.loop_device import mount_image
from harness.open_bugs import BugAssertionError, mark_bug_assertion
from harness.pages import make_key, make_page, read_write_ids, write_pages
from harness.wait import wait_until

OPTIONS = {"volume": "main=8MiB", "wal_size": "33MiB", "pool_size": "64MiB", "workers": 1}
BLOCK_PAGES = range(512, 768)  # Their records are the third block of the checksum file.


def overwrite_checksum_block(member):
    (path,) = member.data_directory.glob("volumes/*.checksums")
    with path.open("r+b") as file:
        file.seek(2 * 4096)
        file.write(b"\xff" * 4096)


def damage_checksum_block(member):
    member.execute_command("POOL.CHECKPOINT")
    member.stop()
    overwrite_checksum_block(member)
    member.start()


def read_operation_sequence(member):
    """Returns that of the first catalog entry."""
    return int.from_bytes((member.data_directory / "catalog.0").read_bytes()[28:32], "little")


def try_backup(member, directory):
    shutil.rmtree(directory, ignore_errors=True)
    return member.run_cli("backup", directory, expected_exit_code=None).returncode == 0


def overwrite_log(primary):
    for _ in range(18):
        write_pages(primary.connect(), range(256))


def wait_until_standby(member):
    def is_following():
        status = get_replication(member)
        has_primary = status["primary_address"] not in (None, status["address"])
        return has_primary and status["role"] == "standby" and status["waiting_for"] is None

    wait_until(is_following, "the member to follow a serving primary")


def promote_member(group, member):
    if group.wait_until_in_sync()[0] is not member:
        member.run_cli("promote")


@pytest.fixture
def forwarded_members(request, create_member, tmp_path):
    """Returns a primary with its log in `tmp_path`, its standbys, and their forwarders."""
    options = OPTIONS | {"init": True, "wal_dir": tmp_path / "log"}
    if "file_system" in request.fixturenames:
        options["data_dir"] = request.getfixturevalue("file_system").mount_directory / "data"
    with contextlib.ExitStack() as stack:
        forwarders = [stack.enter_context(Forwarder()) for _ in range(3)]
        members = []
        for forwarder, member_options in zip(forwarders, [options, OPTIONS, OPTIONS], strict=True):
            members.append(create_member(advertise=forwarder.address, **member_options))
            forwarder.target_port = members[-1].port
            stack.callback(members[-1].start().kill)
        for standby in members[1:]:
            wait_until_standby(standby)
        yield Group(members[:1]).wait_for_primary(), members[1:], forwarders
    shutil.rmtree(tmp_path)


@contextlib.contextmanager
def depose_during_command(forwarded_members, *command, batch_bytes, rule=None):
    """Only the primary logs `command`, whose batch contains `batch_bytes`. Yields its successor,
    which reaches it again once the block has ended and `rule` has fired."""
    primary, standbys, forwarders = forwarded_members
    client = primary.connect()

    def has_sent_batch():
        if client.connection.can_read():
            with pytest.raises(redis.ReadOnlyError):  # The command had no effect.
                client.connection.read_response()
            client.connection.send_command(*command)
        return all(forwarder.has_blocked for forwarder in forwarders[1:])

    for forwarder in forwarders[1:]:
        forwarder.blocked_bytes = batch_bytes  # The heartbeats pass, so the lease lasts.
    client.connection.send_command(*command)
    wait_until(has_sent_batch, "the batch of the command")
    with pause_member(primary):
        forwarders[0].target_port = None
        for forwarder in forwarders:
            forwarder.blocked_bytes = None
        yield Group(standbys).wait_for_primary()
    if rule:
        rule.wait_until_fired()
    forwarders[0].target_port = primary.port
    wait_until(lambda: "copying the pages that differ" in primary.read_log(), "the copy")


@pytest.mark.parametrize("source", ["third member", "returning member"])
def test_damaged_records_of_the_primary_are_repaired_by_a_copy(start_group, source):
    group = start_group(copies=3 if source == "third member" else 2, min_copies=1, **OPTIONS)
    primary, member, *_ = group.wait_until_in_sync()
    write_pages(primary.connect(), BLOCK_PAGES[:250])
    damage_checksum_block(primary)
    promote_member(group, primary)
    write_pages(group.wait_until_in_sync()[0].connect(), [0])
    member.stop()
    if source == "third member":
        shutil.rmtree(member.data_directory)
    else:
        overwrite_log(primary)
    member.start()
    group.wait_until_in_sync()
    member.stop()
    run_cli("verify", "--data-dir", member.data_directory)
    promote_member(group, member.start())
    assert read_write_ids(member.connect(), BLOCK_PAGES) == [1] * 250 + [0] * 6


@pytest.fixture
def late_member(request, start_group):
    """A primary that missed a write to page 512, after which its predecessor lost BLOCK_PAGES.
    With the parameter True, that one's disk has also dropped the write."""
    group = start_group(copies=2, min_copies=1, **OPTIONS)
    primary, member = group.wait_until_in_sync()
    write_pages(primary.connect(), [512, 513], 1)
    wait_until_confirmed(member, time.monotonic())
    member.stop()
    write_pages(primary.connect(), [512], 2)
    overwrite_log(primary)
    if getattr(request, "param", False):
        primary.execute_command("POOL.CHECKPOINT")
        (path,) = primary.data_directory.glob("volumes/*.pages")
        with path.open("r+b") as file:
            file.seek(512 * 8192)
            file.write(make_page(512, 1))
    damage_checksum_block(primary)
    promote_member(group, member.start())
    return member


@pytest.mark.parametrize("late_member", [False, True], indirect=True)
def test_returning_member_keeps_no_page_that_may_be_stale(late_member):
    assert "CORRUPT" in str(read_write_ids(late_member.connect(), [512])[0])


def test_returning_member_keeps_a_page_that_has_not_changed(late_member):
    assert read_write_ids(late_member.connect(), [513, 514]) == [1, 0]


@pytest.mark.parametrize("change", ["truncation", "logged truncation", "outdated list"])
def test_returning_member_keeps_no_page_whose_change_set_no_bit(start_group, change):
    group = start_group(copies=2, min_copies=1, **OPTIONS)
    primary, member = group.wait_until_in_sync()
    write_pages(primary.connect(), [512, 700])
    wait_until_confirmed(member, time.monotonic())
    member.stop()
    overwrite_log(primary)
    primary.execute_command("POOL.CHECKPOINT")
    path = primary.data_directory / "changed_pages"
    outdated_list = path.read_bytes()
    if change == "outdated list":
        write_pages(primary.connect(), [700], 2)
    else:
        for page_count in 600, 1024:
            primary.execute_command("VOLUME.RESIZE", "main", page_count * 8192)
    if change != "logged truncation":
        primary.execute_command("POOL.CHECKPOINT")
    else:
        wait_until(lambda: read_operation_sequence(primary) == 4, "the catalog's update")
    primary.kill_and_discard_pool()
    if change == "outdated list":
        path.write_bytes(outdated_list)
    overwrite_checksum_block(primary)
    primary.start()
    promote_member(group, member.start())
    unchanged_id, changed_id = read_write_ids(member.connect(), [512, 700])
    assert changed_id == 0 or "CORRUPT" in str(changed_id)
    assert unchanged_id == 1 or change == "outdated list"


def test_former_primary_keeps_only_the_pages_of_the_common_log(forwarded_members):
    member, standbys, _ = forwarded_members
    write_pages(member.connect(), [512, 513, 514])
    for standby in standbys:
        wait_until_confirmed(standby, time.monotonic())
    for standby in standbys:
        standby.execute_command("POOL.CHECKPOINT")
    command = ("SET", make_key(513), make_page(513, 2))
    with depose_during_command(
        forwarded_members, *command, batch_bytes=make_page(513, 2)[:64]
    ) as successor:
        write_pages(successor.connect(), [514], 3)
        for standby in standbys:
            standby.execute_command("POOL.CHECKPOINT")
        for standby in standbys:
            standby.kill_and_discard_pool()
        for standby in standbys:
            overwrite_checksum_block(standby)
            standby.start()
    wait_until_standby(member)
    member.run_cli("promote")
    unchanged_id, *other_ids = read_write_ids(member.connect(), [512, 513, 514])
    assert unchanged_id == 1
    assert all("CORRUPT" in str(write_id) for write_id in other_ids)


def test_unreadable_page_delays_only_its_own_copy(create_member, file_system):
    directory = file_system.mount_directory / "data"
    primary = create_member(init=True, data_dir=directory, group=None, etcd=None, **OPTIONS).start()
    write_pages(primary.connect(), range(10))
    primary.execute_command("POOL.CHECKPOINT")
    primary.kill_and_discard_pool()
    rule = file_system.add_rule("read", "*.pages", "fail_at", 5 * 8192, count=None)
    member = create_member(**OPTIONS)
    primary.options |= {name: member.options[name] for name in ("group", "etcd")}
    group = Group([primary.start(), member.start()])
    group.wait_until_in_sync()
    write_pages(primary.connect(), [10])
    rule.remove()
    wait_until(lambda: "repairing" in primary.read_log(), "the repetition of the read")
    write_pages(primary.connect(), [10])
    promote_member(group, member)
    assert read_write_ids(member.connect(), range(11)) == [1] * 11


def test_restore_does_not_roll_forward_across_a_copy(forwarded_members, tmp_path):
    member, standbys, _ = forwarded_members
    member.run_cli("backup", tmp_path / "backup")
    # The write is longer than the gap at the start of the next term.
    pages = [part for page in range(1, 200) for part in (make_key(page), make_page(page))]
    with depose_during_command(
        forwarded_members, "MSET", *pages, batch_bytes=make_page(1)[:64]
    ) as successor:
        write_pages(successor.connect(), [0], 2)
    wait_until_standby(member)
    for server in member, *standbys:
        server.kill()
    shutil.rmtree(member.data_directory)
    paths = ("--data-dir", member.data_directory, "--wal-dir", tmp_path / "log")
    result = run_cli("restore", tmp_path / "backup", *paths, expected_exit_code=None)
    assert "both lack the writes" in result.stderr


def test_former_primary_uses_the_new_files_of_an_undone_deletion(forwarded_members):
    member = forwarded_members[0]
    client = member.connect()
    client.execute_command("VOLUME.CREATE", "table", "8KiB")
    client.execute_command("VOLUME.RESIZE", "main", "160MiB")
    write_pages(client, [0], 1, "table")
    write_pages(client, range(20000))  # Evicts table:0, so that a read opens its file.
    client.execute_command("POOL.CHECKPOINT")
    assert read_write_ids(client, [0], "table") == [1]
    with depose_during_command(
        forwarded_members, "VOLUME.DELETE", "table", batch_bytes=b"table"
    ) as successor:
        write_pages(successor.connect(), [0], 2)
    wait_until_standby(member)
    member.run_cli("promote")
    assert read_write_ids(member.connect(), [0], "table") == [1]
    overwrite_log(member)
    assert member.get_status()["file_error"] is None


def test_catalog_update_in_flight_hides_no_record_of_a_copy(file_system, forwarded_members):
    member = forwarded_members[0]
    member.execute_command("VOLUME.RESIZE", "main", "8200KiB")  # The first one syncs the catalog.
    member.execute_command("POOL.CHECKPOINT")
    delay = file_system.add_rule("sync", "*/catalog*", "delay", 60_000)
    with depose_during_command(
        forwarded_members, "VOLUME.RESIZE", "main", "9MiB", batch_bytes=b"main", rule=delay
    ) as successor:
        successor.execute_command("VOLUME.RESIZE", "main", "10MiB")
    (path,) = member.data_directory.glob("volumes/*.pages")
    wait_until(lambda: path.stat().st_size == 10 << 20, "the copy's extension")
    time.sleep(0.2)  # For the copy's second record. A shorter time can only hide the bug.
    delay.remove()
    wait_until_standby(member)
    member.restart()
    wait_until_standby(member)
    member.run_cli("promote")
    assert read_write_ids(member.connect(), [1279]) == [0]


def test_unpublished_page_of_a_copy_does_not_outlast_its_truncation(
    file_system, start_group, create_member
):
    group = start_group(copies=2, **OPTIONS)
    primary = group.wait_for_primary()
    write_pages(primary.connect(), [900])
    delay = file_system.add_rule("write", "*.pages", "delay", 60_000)
    with Forwarder() as forwarder:
        directory = file_system.mount_directory / "data"
        member = create_member(data_dir=directory, advertise=forwarder.address, **OPTIONS).start()
        forwarder.target_port = member.port
        delay.wait_until_fired()
        forwarder.target_port = None
        wait_until(lambda: f"{forwarder.address} ended" in primary.read_log(), "the session's end")
        for size in "4MiB", "8MiB":
            primary.execute_command("VOLUME.RESIZE", "main", size)
        delay.remove()
        overwrite_log(primary)
        forwarder.target_port = member.port
        wait_until_standby(member)
        member.restart()
        wait_until_standby(member)
        member.run_cli("promote")
        assert read_write_ids(member.connect(), [900]) == [0]


def test_new_member_gets_a_free_entry_beyond_its_catalog(start_group, create_member):
    group = start_group(copies=2, **OPTIONS)
    client = group.wait_for_primary().connect()
    for index in range(16):  # With `main`, the last one is in the second block of the catalog.
        client.execute_command("VOLUME.CREATE", f"table{index}", "8KiB")
    client.execute_command("VOLUME.DELETE", "table15")
    member = create_member(**OPTIONS).start()
    Group([*group.members, member]).wait_until_in_sync()
    member.restart()


def test_copy_truncates_before_it_extends(start_group, create_member, tmp_path_factory):
    directory = tmp_path_factory.mktemp("disk")
    with mount_image(directory / "image", "200M", directory / "mount", options=["-m0", "-b4096"]):
        group = start_group(copies=2, **OPTIONS)
        primary = group.wait_for_primary()
        primary.execute_command("VOLUME.CREATE", "shrinking", "90MiB")
        member = create_member(data_dir=directory / "mount/data", **OPTIONS).start()
        group = Group([*group.members, member])
        group.wait_until_in_sync()
        member.stop()
        primary.execute_command("VOLUME.RESIZE", "shrinking", "1MiB")
        primary.execute_command("VOLUME.RESIZE", "main", "90MiB")
        overwrite_log(primary)
        member.start()
        group.wait_until_in_sync()
        member.kill()


def test_copy_never_stores_a_second_checksum_block_without_a_guard(start_group, create_member):
    """After a crash, a version in the first block that a checkpoint has guarded needs it."""
    group = start_group(copies=2, **OPTIONS)
    write_pages(group.wait_for_primary().connect(), [300])
    member = create_member(**OPTIONS).start()
    Group([*group.members, member]).wait_until_in_sync()
    member.kill()
    (path,) = member.data_directory.glob("volumes/*.checksums")
    guard_digits = [tag >> 4 for tag in path.read_bytes()[4096 + 7 :: 16][:16]]
    assert any(guard_digits)


def test_warm_up_reads_no_page_during_a_copy(file_system, start_group, create_member):
    group = start_group(copies=2, **OPTIONS)
    member = create_member(data_dir=file_system.mount_directory / "data", **OPTIONS).start()
    wait_until_standby(member)
    primary = group.wait_for_primary()
    write_pages(primary.connect(), range(256))
    wait_until((member.data_directory / "hot_pages").exists, "the hot page list")
    member.execute_command("POOL.CHECKPOINT")
    member.kill_and_discard_pool()
    overwrite_log(primary)
    write_pages(primary.connect(), range(256), 2)
    list_delay = file_system.add_rule("read", "*/hot_pages", "delay", 60_000)
    copy_delay = file_system.add_rule("sync", "*.pages", "delay", 60_000)
    member.start()
    copy_delay.wait_until_fired()
    list_delay.remove()
    time.sleep(0.5)  # A shorter time can only hide the bug.
    copy_delay.remove()
    wait_until(lambda: "warm-up loaded" in member.read_log(), "the end of the warm-up")
    assert "does not match its checksum" not in member.read_log()
    wait_until_standby(member)
    member.run_cli("promote")
    assert read_write_ids(member.connect(), range(256)) == [2] * 256


def test_watch_of_an_unwritten_page_notices_a_write_that_a_copy_hides(start_group):
    group = start_group(**OPTIONS)
    member, *others = group.wait_until_in_sync()
    client = member.connect()
    client.execute_command("WATCH", "main:900")
    with pause_member(member):
        successor = Group(others).wait_for_primary()
        write_pages(successor.connect(), [900])
        for size in "4MiB", "8MiB":
            successor.execute_command("VOLUME.RESIZE", "main", size)
        overwrite_log(successor)
    wait_until_standby(member)
    member.run_cli("promote")
    client.execute_command("MULTI")
    client.execute_command("SET", "main:900", make_page(900))
    assert client.execute_command("EXEC") is None


@pytest.mark.xfail(
    raises=BugAssertionError, strict=True, reason="over 2,048 read errors count as a device outage"
)
def test_many_unreadable_pages_do_not_block_a_copy(create_member, file_system):
    options = OPTIONS | {"volume": "main=20MiB"}
    directory = file_system.mount_directory / "data"
    primary = create_member(init=True, data_dir=directory, min_copies=1, **options).start()
    write_pages(Group([primary]).wait_for_primary().connect(), range(2100))
    primary.execute_command("POOL.CHECKPOINT")
    primary.kill_and_discard_pool()
    file_system.add_rule("read", "*.pages", "fail", errno.EIO, count=None)
    primary.start()
    member = create_member(min_copies=1, **options).start()

    def has_failed():
        return "ended: cannot read" in primary.read_log()

    wait_until(lambda: has_failed() or get_replication(member)["role"] == "standby")
    with mark_bug_assertion():
        assert not has_failed()


@pytest.mark.parametrize("is_promoted", [False, True])
def test_lost_versions_are_repaired_without_a_read(start_group, tmp_path, is_promoted):
    group = start_group(copies=2, **OPTIONS)
    other, member = group.wait_until_in_sync()
    write_pages(other.connect(), BLOCK_PAGES)
    other.kill_and_discard_pool()  # A standby reads the pages that its primary caches.
    (other.data_directory / "hot_pages").unlink(missing_ok=True)
    damage_checksum_block(member)
    other.start()
    primary = member if is_promoted else other
    promote_member(group, primary)
    wait_until(lambda: try_backup(member, tmp_path / "backup"), "the repairs")
    other.kill()
    wait_until(lambda: get_replication(member)["waiting_for"], "the end of the lease")
    member.run_cli("promote", "--force")
    assert read_write_ids(member.connect(), BLOCK_PAGES) == [1] * len(BLOCK_PAGES)


def test_lost_records_of_unwritten_pages_are_repaired_on_a_standby(start_group, tmp_path):
    group = start_group(copies=2, min_copies=1, **OPTIONS)
    primary, member = group.wait_until_in_sync()
    write_pages(primary.connect(), [512])
    damage_checksum_block(member)
    wait_until(lambda: try_backup(member, tmp_path / "backup"), "the repairs")
    promote_member(group, member)
    assert read_write_ids(member.connect(), [512, 513]) == [1, 0]


@pytest.mark.xfail(
    raises=BugAssertionError,
    strict=False,  # A checkpoint can come first.
    reason="a successor counts each page in its log as changed since its predecessor left",
)
def test_former_primary_keeps_a_page_that_it_wrote_shortly_before_it_left(start_group):
    group = start_group(copies=2, min_copies=1, **OPTIONS)
    former, successor = group.wait_until_in_sync()
    write_pages(former.connect(), [512])
    wait_until_confirmed(successor, time.monotonic())
    former.kill()
    overwrite_log(Group([successor]).wait_for_primary())
    damage_checksum_block(successor)
    promote_member(group, former.start())
    write_ids = read_write_ids(former.connect(), [512])
    with mark_bug_assertion():
        assert write_ids == [1]
