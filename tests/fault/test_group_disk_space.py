"""A volume that does not fit on a standby fails without an effect on other requests."""

import errno
import time

import pytest
import redis

from harness.group import Group, wait_until_confirmed
from harness.loop_device import mount_image
from harness.pages import make_page
from harness.small_disk import MKFS_OPTIONS
from harness.wait import wait_until


def start_primary(create_member, standby_directory):
    primary = create_member(init=True, volume="main=1MiB").start()
    standby = create_member(data_dir=standby_directory / "data").start()
    Group([primary, standby]).wait_until_in_sync()
    primary.run_cli("promote")
    return primary


def test_volume_that_does_not_fit_on_a_needed_standby_is_refused(create_member, tmp_path):
    with mount_image(tmp_path / "image", "200M", tmp_path / "disk", options=MKFS_OPTIONS["ext4"]):
        client = start_primary(create_member, tmp_path / "disk").connect(socket_timeout=20)
        client.execute_command("VOLUME.CREATE", "first", "64MiB")
        with pytest.raises(redis.ResponseError, match="on member .* No space left"):
            client.execute_command("VOLUME.CREATE", "second", "64MiB")
        client.execute_command("VOLUME.DELETE", "first")
        client.execute_command("VOLUME.CREATE", "second", "64MiB")
        assert client.set("second:1", make_page(1))


@pytest.mark.parametrize("command", [("VOLUME.CREATE", "large"), ("VOLUME.RESIZE", "main")])
def test_failed_allocation_on_a_needed_standby_blocks_no_write(create_member, file_system, command):
    primary = start_primary(create_member, file_system.mount_directory)
    rule = file_system.add_rule("allocate", "*/volumes/*", "fail", errno.EDQUOT, count=None)
    client = primary.connect(socket_timeout=20)
    with pytest.raises(redis.ResponseError, match="on member .* quota exceeded"):
        client.execute_command(*command, "8MiB")
    assert primary.connect(socket_timeout=3).set("main:1", make_page(1))
    rule.remove()
    client.execute_command(*command, "8MiB")
    assert client.set(f"{command[1]}:1000", make_page(1000))


def test_standby_frees_its_allocation_if_another_one_fails(create_member, file_system):
    options = {"min_copies": 3, "volume": "main=1MiB"}
    primary = create_member(init=True, **options).start()
    healthy = create_member(**options).start()
    failing = create_member(data_dir=file_system.mount_directory / "data", **options).start()
    Group([primary, healthy, failing]).wait_until_in_sync()
    primary.run_cli("promote")
    (path,) = healthy.data_directory.glob("volumes/*.pages")
    delay = file_system.add_rule("allocate", "*.pages", "delay", 60_000)
    file_system.add_rule("allocate", "*.checksums", "fail", errno.EDQUOT, count=None)
    client = primary.connect()
    client.connection.send_command("VOLUME.RESIZE", "main", "8MiB")
    delay.wait_until_fired()
    wait_until(lambda: path.stat().st_size == 8 << 20, "the allocation")
    assert primary.connect().set("main:1", make_page(1))
    delay.remove()
    with pytest.raises(redis.ResponseError, match=f"on member {failing.address}"):
        client.connection.read_response()
    wait_until(lambda: path.stat().st_size == 1 << 20, "the release of the allocation")


@pytest.mark.parametrize("deleted_name", ["first", "second"])
def test_standby_rejoins_once_a_deletion_makes_the_volumes_fit(
    start_group, create_member, tmp_path, deleted_name
):
    with mount_image(tmp_path / "image", "200M", tmp_path / "disk", options=MKFS_OPTIONS["ext4"]):
        group = start_group(copies=2, volume="main=1MiB")
        small = create_member(data_dir=tmp_path / "disk/data").start()
        Group([*group.members, small]).wait_until_in_sync()
        primary = group.members[0]
        primary.run_cli("promote")
        for name in "first", "second":
            # The other standby is removed if it applies a creation later than `small`.
            wait_until_confirmed(group.members[1], time.monotonic())
            primary.execute_command("VOLUME.CREATE", name, "64MiB")
        wait_until(lambda: "cannot apply a volume" in small.read_log(), "the failed allocation")
        primary.execute_command("VOLUME.DELETE", deleted_name)
        wait_until_confirmed(small, time.monotonic())
        small.kill()
