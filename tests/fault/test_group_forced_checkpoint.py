"""A forced promotion serves although the member's checkpoints fail or its disk is full."""

import errno

import pytest

from harness.group import Group
from harness.loop_device import mount_image
from harness.open_bugs import BugAssertionError, mark_bug_assertion
from harness.pages import make_page, read_write_ids, write_pages
from harness.small_disk import MKFS_OPTIONS, SmallDisk


def start_members(create_member, standby_directory):
    primary = create_member(init=True, volume="main=16MiB").start()
    standby = create_member(data_dir=standby_directory / "data").start()
    Group([primary, standby]).wait_until_in_sync()
    primary.run_cli("promote")
    return primary, standby


@pytest.mark.parametrize(
    "may_lack_writes",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                raises=BugAssertionError, strict=True, reason="new versions need a checkpoint"
            ),
        ),
    ],
)
def test_forced_promotion_serves_while_checkpoints_fail(
    create_member, file_system, may_lack_writes
):
    primary, standby = start_members(create_member, file_system.mount_directory)
    file_system.add_rule("write", "*.pages", "fail", errno.EIO, count=None)
    write_pages(primary.connect(), range(10))
    old_version = primary.execute_command("PAGE.SET", "main:1", make_page(1))
    primary.kill()
    if may_lack_writes:
        standby.restart(kill=True)
    result = standby.run_cli("promote", "--force", expected_exit_code=None)
    assert " is lost" in result.stdout + result.stderr
    with mark_bug_assertion():
        assert result.returncode == 0
    assert standby.execute_command("PAGE.SET", "main:1", make_page(1, 2)) > old_version


def test_forced_promotion_needs_no_disk_space(create_member, tmp_path_factory):
    directory = tmp_path_factory.mktemp("disk")
    with mount_image(
        directory / "image", "200M", directory / "mount", options=MKFS_OPTIONS["ext4"]
    ):
        primary, standby = start_members(create_member, directory / "mount")
        write_pages(primary.connect(), range(100))
        primary.kill()
        standby.restart(kill=True)
        SmallDisk(directory / "mount").fill_space()
        standby.run_cli("promote", "--force")
        write_pages(standby.connect(), [0], 2)
        assert read_write_ids(standby.connect(), [0, 99]) == [2, 1]
        standby.kill()
