"""A forced promotion serves although the member's checkpoints fail."""

import errno

import pytest

from harness.group import Group
from harness.open_bugs import BugAssertionError, mark_bug_assertion
from harness.pages import write_pages


@pytest.mark.xfail(
    raises=BugAssertionError, strict=True, reason="a forced promotion waits for a checkpoint"
)
def test_forced_promotion_serves_while_checkpoints_fail(create_member, file_system):
    primary = create_member(init=True, volume="main=16MiB").start()
    standby = create_member(data_dir=file_system.mount_directory / "data").start()
    Group([primary, standby]).wait_until_in_sync()
    primary.run_cli("promote")
    file_system.add_rule("write", "*.pages", "fail", errno.EIO, count=None)
    write_pages(primary.connect(), range(10))
    primary.kill()
    result = standby.run_cli("promote", "--force", expected_exit_code=None)
    assert " is lost" in result.stdout + result.stderr
    with mark_bug_assertion():
        assert result.returncode == 0
