"""The choice of --state-dir, and the host witness through changes and removals of it."""

import os
import shutil
import subprocess

import pytest

from e2e.local_fleet import start_fleet
from e2e.test_directory_copies import copy_tree, directory  # noqa: F401
from harness.container import Container
from harness.group import Group, wait_until_blocked
from harness.pages import read_write_ids, write_pages
from harness.server import SYSTEM_STATE_DIRECTORY, ServerExitedError
from harness.server_log import wait_for_log
from harness.wait import wait_until

# ruff: noqa: F811
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")

REFUSAL = "this host has served"
USER_ID = 65534


@pytest.fixture
def container(directory):
    return Container(directory / "container")


@pytest.fixture
def home(directory):
    (directory / "home").mkdir()
    os.chown(directory / "home", USER_ID, USER_ID)
    return directory / "home"


def wait_for_witness(container, path, file_count=1):
    wait_until(lambda: len(container.list_witness_files(path)) == file_count, f"files in {path}")


def assert_after_write(server, condition):
    """An acknowledged write implies `condition`, unless the log reports the witness's timeout."""
    if not condition():
        wait_for_log(server, "a sync of the host witness takes over")
        wait_until(condition, "the end of that sync")


def has_current_copy(container):
    def read_files(path):
        files = container.list_witness_files(path)
        return [file.read_bytes() for file in files if "configuration" not in file.name]

    return read_files(SYSTEM_STATE_DIRECTORY) == read_files("/dev/shm") != []


def get_witness_state(server):
    return server.get_status()["host_witness"]["state"]


def save_and_write(server):
    """Takes a snapshot of the running server's files, and then a write that it lacks."""
    write_pages(server.connect(), [0], 1)
    ignored = shutil.ignore_patterns("*.sock", "hot_pages*", "segment", "*.new")
    snapshot = server.data_directory.with_name("snapshot")
    shutil.copytree(server.data_directory, snapshot, ignore=ignored)
    owner = server.data_directory.stat().st_uid
    subprocess.run(["chown", "--recursive", str(owner), snapshot], check=True)
    write_pages(server.connect(), [0], 2)


def roll_back(server):
    server.data_directory.rename(server.data_directory.with_name("current"))
    copy_tree(server.data_directory.with_name("snapshot"), server.data_directory)


def check_rollback_is_refused(server):
    roll_back(server)
    server.log_path.write_text("")
    with pytest.raises(ServerExitedError, match=REFUSAL):
        server.start()


@pytest.mark.parametrize(
    ("user_id", "environment", "expected_path"),
    [
        (0, "HOME={0} XDG_STATE_HOME={0}", "/var/lib/pagepool-state"),
        (0, "STATE_DIRECTORY={0}/unit:{0}/other", "{0}/unit"),
        (0, "STATE_DIRECTORY={0}/unit:/var/lib/pagepool-state", "/var/lib/pagepool-state"),
        (0, "STATE_DIRECTORY={0}/data", "/var/lib/pagepool-state"),
        (USER_ID, "HOME={0} XDG_STATE_HOME={0}/xdg", "{0}/xdg/pagepool"),
        (USER_ID, "HOME={0} XDG_STATE_HOME=relative", "{0}/.local/state/pagepool"),
        (USER_ID, "HOME={0} STATE_DIRECTORY=/var/lib", "{0}/.local/state/pagepool"),
        (USER_ID, "HOME={0}/data", "/var/tmp"),
        (USER_ID, "HOME=/nonexistent", "/var/tmp"),
    ],
)
def test_default_is_the_first_usable_directory(
    container, home, create_server, user_id, environment, expected_path
):
    container.user_id = user_id
    container.environment = dict(word.format(home).split("=") for word in environment.split())
    server = container.create_server(create_server, data_dir=home / "data").start()
    wait_for_witness(container, expected_path.format(home))
    save_and_write(server)
    server.stop()
    assert container.list_witness_files("/dev/shm") == []
    check_rollback_is_refused(server)


def test_user_of_the_package_gets_the_system_directory(container, home, create_server):
    path = container.mounts["/var/lib"] / SYSTEM_STATE_DIRECTORY.name
    path.mkdir(mode=0o700)
    os.chown(path, USER_ID, USER_ID)
    container.user_id, container.environment = USER_ID, {"HOME": home}
    container.create_server(create_server, data_dir=home / "data").start()
    wait_for_witness(container, SYSTEM_STATE_DIRECTORY)


@pytest.mark.parametrize(
    ("value", "reason"),
    [
        ("data", "outside --data-dir"),
        ("link/state", "outside --data-dir"),
        ("/dev/shm/", "outlasts a reboot"),
        ("file", "Not a directory"),
        ("file/state", "Not a directory"),
        ("loop", "Too many levels"),
        ("dangling", "No such file"),
        ("/var/lib/state", "Permission denied"),
        pytest.param("x" * 300, "too long", id="long"),
    ],
)
def test_invalid_value_is_refused_and_changes_nothing(
    container, home, create_server, value, reason
):
    (home / "file").touch()
    for name, target in ("link", "data"), ("loop", "loop"), ("dangling", "missing/state"):
        (home / name).symlink_to(target)
    config_path = home / "config"
    config_path.write_text(f"state-dir = {home}/state")
    container.user_id = USER_ID
    server = container.create_server(create_server, data_dir=home / "data", config=config_path)
    client = server.start().connect()
    wait_for_witness(container, home / "state")
    names = sorted(os.listdir(home))
    start_epoch = server.get_status()["start_epoch"]
    path = os.path.join(home, value)
    config_path.write_text(f"state-dir = {path}")

    results = [
        container.run_cli(*command, "--data-dir", home / "data", expected_exit_code=2)
        for command in (
            ["serve", "--state-dir", path],
            ["serve", "--config", config_path],
            ["restore", home / "backup", "--state-dir", path],
        )
    ]
    results.append(server.run_cli("restart", expected_exit_code=3))

    for result in results:
        assert f"invalid --state-dir '{path}'" in result.stdout + result.stderr
        assert reason in result.stdout + result.stderr
    write_pages(client, [0], 1)
    assert server.get_status()["start_epoch"] == start_epoch
    assert sorted(os.listdir(home)) == names


def convert_to_release_0_5_0(container):
    """That release has 16 bytes in each file, and its copies in /var/tmp."""
    for path in container.list_witness_files(SYSTEM_STATE_DIRECTORY):
        path.rename(container.mounts["/var/tmp"] / path.name)
    for path in container.list_witness_files("/var/tmp") + container.list_witness_files("/dev/shm"):
        os.truncate(path, 16)


@pytest.mark.parametrize("is_killed", [False, True])
def test_files_of_release_0_5_0_are_checked_and_taken_over(container, create_server, is_killed):
    server = container.create_server(create_server).start()
    wait_for_witness(container, SYSTEM_STATE_DIRECTORY)
    save_and_write(server)
    if is_killed:
        server.kill_and_discard_pool()
        container.run_cli("verify", "--data-dir", server.data_directory)  # Waits for the exits.
    else:
        server.stop()
    convert_to_release_0_5_0(container)
    check_rollback_is_refused(server)
    shutil.rmtree(server.data_directory)
    server.data_directory.with_name("current").rename(server.data_directory)

    assert read_write_ids(server.start().connect(), [0]) == [2]

    wait_for_witness(container, "/var/tmp", 0)
    server.stop()
    check_rollback_is_refused(server)


@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_member_takes_over_the_files_of_release_0_5_0(container, create_member, is_rolled_back):
    member = container.create_server(create_member, init=True, min_copies=1).start()
    Group([member]).wait_for_primary()
    member.restart()  # The first start has no stored configuration.
    Group([member]).wait_for_primary()
    save_and_write(member)
    wait_until(lambda: has_current_copy(container), "the copy")  # A member's writes do not wait.
    member.stop()
    convert_to_release_0_5_0(container)
    if is_rolled_back:
        container.clear_shared_memory()
        roll_back(member)
        wait_until_blocked(member.start(), "this data directory is older")
    else:
        assert read_write_ids(Group([member.start()]).wait_for_primary().connect(), [0]) == [2]
    wait_for_witness(container, "/var/tmp", 0)
    wait_for_witness(container, SYSTEM_STATE_DIRECTORY, 2)


@pytest.mark.parametrize("is_live", [False, True])
def test_witness_follows_a_changed_directory(container, directory, create_server, is_live):
    config_path = directory / "config"
    config_path.write_text("")
    server = container.create_server(create_server, config=config_path).start()
    save_and_write(server)
    previous_path = SYSTEM_STATE_DIRECTORY
    for path in directory / "first", directory / "second/state":
        config_path.write_text(f"state-dir = {path}")
        server.run_cli("restart") if is_live else server.restart()
        wait_for_witness(container, path)
        wait_for_witness(container, previous_path, 0)
        previous_path = path
    server.stop()
    check_rollback_is_refused(server)


def test_start_with_another_directory_checks_the_previous_one(container, directory, create_server):
    server = container.create_server(create_server, state_dir=directory / "first").start()
    save_and_write(server)
    server.stop()
    server.options["state_dir"] = directory / "second"
    check_rollback_is_refused(server)


@pytest.mark.parametrize("removes_directory", [False, True])
@pytest.mark.parametrize("kept_path", ["/dev/shm", SYSTEM_STATE_DIRECTORY], ids=["mapped", "copy"])
def test_each_recreated_file_refuses_a_rollback(
    container, create_server, removes_directory, kept_path
):
    server = container.create_server(create_server).start()
    wait_for_witness(container, SYSTEM_STATE_DIRECTORY)
    (copy_path,) = container.list_witness_files(SYSTEM_STATE_DIRECTORY)
    (mapped_path,) = container.list_witness_files("/dev/shm")
    shutil.rmtree(copy_path.parent) if removes_directory else copy_path.unlink()
    mapped_path.unlink()
    wait_until(lambda: copy_path.exists() and mapped_path.exists(), "both files")
    wait_for_log(server, "was removed or replaced")
    save_and_write(server)
    assert_after_write(server, lambda: has_current_copy(container))
    server.kill_and_discard_pool()
    container.run_cli("verify", "--data-dir", server.data_directory)  # Waits for the exits.
    (copy_path if kept_path == "/dev/shm" else mapped_path).unlink()
    check_rollback_is_refused(server)


def test_stop_directly_after_a_removal_leaves_a_witness(container, create_server):
    server = container.create_server(create_server).start()
    save_and_write(server)
    assert_after_write(server, lambda: has_current_copy(container))
    container.list_witness_files(SYSTEM_STATE_DIRECTORY)[0].unlink()
    container.clear_shared_memory()
    server.stop()
    check_rollback_is_refused(server)


@pytest.fixture
def user_server(container, home, create_server):
    """A server of USER_ID, whose state directory root would not choose."""
    container.user_id, container.environment = USER_ID, {"HOME": home}
    return container.create_server(create_server, data_dir=home / "data")


def run_as_root(container, *arguments, **options):
    settings = container.user_id, container.environment
    container.user_id, container.environment = 0, {"HOME": "/root"}
    try:
        return container.run_cli(*arguments, **options)
    finally:
        container.user_id, container.environment = settings


def test_root_finds_the_witness_of_another_user(container, home, user_server):
    save_and_write(user_server.start())
    user_server.stop()
    roll_back(user_server)
    for command in ["verify"], ["backup", home / "backup"]:
        result = run_as_root(container, *command, "--data-dir", home / "data", expected_exit_code=1)
        assert REFUSAL in result.stderr or "was durable up to" in result.stderr


@pytest.mark.parametrize("state", ["own", "shared", "removed"])
def test_adoption_by_root_updates_the_witness_of_another_user(container, home, user_server, state):
    if state == "shared":
        user_server.options["state_dir"] = "/var/tmp"
    write_pages(user_server.start().connect(), [0], 1)
    user_server.stop()
    copy_tree(home / "data", home / "snapshot")
    if state == "removed":
        shutil.rmtree(home / ".local")
    (home / "file").write_bytes(bytes(8192))
    os.chown(home / "file", USER_ID, USER_ID)

    run_as_root(container, "volume", "adopt", "added", home / "file", "--data-dir", home / "data")

    check_rollback_is_refused(user_server)
    assert {path.stat().st_uid for path in home.glob(".local/**/*")} <= {USER_ID}
    assert container.list_witness_files(SYSTEM_STATE_DIRECTORY) == []


def test_restore_by_root_finds_the_witness_through_the_backup(container, home, user_server):
    user_server.options["wal_dir"] = home / "log"
    write_pages(user_server.start().connect(), [0], 1)
    run_as_root(container, "backup", home / "backup", "--server", user_server.socket_path)
    copy_tree(home / "log", home / "old_log")
    write_pages(user_server.connect(), [0], 2)
    user_server.stop()
    shutil.rmtree(home / "data")
    copy_tree(f"{home}/old_log/.", home / "log")
    command = "restore", home / "backup", "--data-dir", home / "data", "--wal-dir", home / "log"

    assert "both lack the writes" in run_as_root(container, *command, expected_exit_code=1).stderr

    run_as_root(container, *command, "--allow-stale-pages")
    assert read_write_ids(user_server.start().connect(), [0]) == [1]
    assert get_witness_state(user_server) == "ok"


def start_trial(directory, container, original, create_server, shared_paths):
    """Restores a backup of `original` at its path in another container, and writes there."""
    trial = Container(directory / "trial")
    trial.mounts |= {path: container.mounts[path] for path in shared_paths}
    trial.mounts[original.data_directory] = directory / "trial/volume"
    (directory / "trial/volume").mkdir(mode=0o700)
    trial.run_cli("restore", directory / "backup", "--data-dir", original.data_directory)
    server = trial.create_server(create_server, data_dir=original.data_directory).start()
    assert read_write_ids(server.connect(), [0]) == [1]
    write_pages(server.connect(), [0], 9)
    return trial, server


@pytest.fixture
def original(container, directory, create_server):
    server = container.create_server(create_server).start()
    write_pages(server.connect(), [0], 1)
    container.run_cli("backup", directory / "backup", "--server", server.socket_path)
    save_and_write(server)
    assert_after_write(server, lambda: has_current_copy(container))
    return server


@pytest.mark.parametrize("shared_paths", [[], ["/dev/shm"]], ids=["separate", "shm"])
@pytest.mark.parametrize("original_state", ["running", "stopped", "killed"])
def test_trial_restore_neither_blocks_nor_unprotects_the_original(
    container, directory, create_server, original, original_state, shared_paths
):
    if original_state != "running":
        original.stop() if original_state == "stopped" else original.kill_and_discard_pool()
    _, trial_server = start_trial(directory, container, original, create_server, shared_paths)
    if original_state == "running":
        container.run_cli("backup", directory / "second", "--server", original.socket_path)
        original.run_cli("restart")
    else:
        original.start()
    assert read_write_ids(original.connect(), [0]) == [2]
    original.kill_and_discard_pool()
    trial_server.restart(kill=True)
    assert read_write_ids(trial_server.connect(), [0]) == [9]
    trial_server.kill()
    assert read_write_ids(original.start().connect(), [0]) == [2]
    original.stop()
    check_rollback_is_refused(original)


@pytest.mark.parametrize(
    "shared_paths", [["/var/lib"], ["/var/lib", "/dev/shm"]], ids=["state", "both"]
)
def test_trial_restore_leaves_the_state_directory_of_a_running_original_alone(
    container, directory, create_server, original, shared_paths
):
    _, trial_server = start_trial(directory, container, original, create_server, shared_paths)
    assert_after_write(trial_server, lambda: get_witness_state(trial_server) == "failing")
    wait_for_log(trial_server, "give each its own --state-dir")
    original.stop()
    write_pages(trial_server.connect(), [0], 10)
    trial_server.stop()
    assert read_write_ids(original.start().connect(), [0]) == [2]
    original.stop()
    check_rollback_is_refused(original)


@pytest.mark.parametrize("is_killed", [False, True])
def test_restore_with_the_state_directory_of_a_stopped_original_replaces_it(
    container, directory, create_server, original, is_killed
):
    """This is also how a lost volume is replaced, after which the old one has stale pages."""
    original.kill_and_discard_pool() if is_killed else original.stop()
    container.run_cli("verify", "--data-dir", original.data_directory)  # Waits for the exits.
    start_trial(directory, container, original, create_server, ["/var/lib"])[1].stop()
    with pytest.raises(ServerExitedError, match=REFUSAL):
        original.start()
    container.list_witness_files(SYSTEM_STATE_DIRECTORY)[0].unlink()
    assert read_write_ids(original.start().connect(), [0]) == [2]


@pytest.fixture(params=["read_only", "full"])
def break_state_directories(request, container):
    """Returns a function after which no default takes a file."""
    paths = [container.mounts["/var/lib"], container.mounts["/var/tmp"]]
    for path in paths:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64k", "tmpfs", path], check=True)

    def break_directories():
        for path in paths:
            if request.param == "read_only":
                subprocess.run(["mount", "-o", "remount,bind,ro", path], check=True)
            else:
                (path / "filler").write_bytes(bytes(shutil.disk_usage(path).free))

    yield break_directories
    subprocess.run(["umount", "--lazy", *paths], check=True)


@pytest.mark.parametrize("state_directory", [None, "/var/lib/missing"])
def test_start_without_a_writable_directory_warns_and_keeps_the_mapped_file(
    container, break_state_directories, create_server, state_directory
):
    break_state_directories()
    server = container.create_server(create_server, state_dir=state_directory).start()
    save_and_write(server)
    assert_after_write(server, lambda: get_witness_state(server) == "failing")
    remedy = server.get_status()["host_witness"]["remedy"]
    assert "--state-dir" in remedy
    wait_for_log(server, remedy)
    server.run_cli("restart")
    server.stop()
    check_rollback_is_refused(server)


@pytest.mark.parametrize("options", [[], ["--state-dir", "/var/lib/missing"]], ids=["same", "new"])
def test_restore_needs_no_writable_directory(
    container, directory, break_state_directories, original, options
):
    original.stop()
    break_state_directories()
    shutil.rmtree(original.data_directory)
    container.run_cli(
        "restore", directory / "backup", "--data-dir", original.data_directory, *options
    )
    assert read_write_ids(original.start().connect(), [0]) == [1]


def test_founding_of_a_group_needs_no_writable_directory(
    container, break_state_directories, original, etcd
):
    original.stop()
    break_state_directories()
    original.options |= {"group": "orders", "etcd": etcd.url, "min_copies": 1}
    client = Group([original.start()]).wait_for_primary().connect()
    assert read_write_ids(client, [0]) == [2]
    write_pages(client, [0], 3)


def test_bench_leaves_no_witness(container, directory):
    load = "--data-size=8MiB", "--resizes=0", "--duration=0.2s", "--warmup=0s", "--clients=2"
    container.run_cli("bench", "--preset=small-host", *load, "--temp-dir", directory)
    assert (container.mounts["/var/lib"] / SYSTEM_STATE_DIRECTORY.name).is_dir()
    assert list(container.directory.rglob("pagepool-witness-*")) == []


@pytest.mark.parametrize("copy_count", [1, 2])
def test_local_fleet_leaves_no_witness_outside_its_directory(directory, copy_count):
    def list_mapped_names():
        return sorted(set(os.listdir(directory / "state")) & set(os.listdir("/dev/shm")))

    with start_fleet(directory, 1, "--copies", copy_count):
        wait_until(list_mapped_names, "a mapped file with a copy in the fleet's directory")
    assert list_mapped_names() == []
