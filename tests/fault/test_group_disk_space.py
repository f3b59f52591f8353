"""A volume that does not fit on a standby fails without an effect on other requests."""

import errno

import pytest
import redis

from harness.group import Group
from harness.loop_device import mount_image
from harness.open_bugs import BugAssertionError, mark_bug_assertion
from harness.pages import make_page
from harness.small_disk import MKFS_OPTIONS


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


@pytest.mark.xfail(
    raises=BugAssertionError,
    strict=True,
    reason="a standby allocates only after the record is logged",
)
def test_failed_allocation_on_a_needed_standby_blocks_no_write(create_member, file_system):
    primary = start_primary(create_member, file_system.mount_directory)
    rule = file_system.add_rule("allocate", "*/volumes/*", "fail", errno.EDQUOT, count=None)
    client = primary.connect()
    client.connection.send_command("VOLUME.CREATE", "large", "8MiB")
    rule.wait_until_fired()
    with mark_bug_assertion(redis.TimeoutError):
        primary.connect(socket_timeout=3).set("main:1", make_page(1))
