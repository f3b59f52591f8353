"""Spreads the I/O backends and the resize and checkpoint modes over the fault tests."""

import functools
import hashlib

import pytest

from fault.commit_cycles import SEPARATE_SYNCS, SHARED_FLUSH, create_cycle_server
from harness.loop_device import mount_image
from harness.small_disk import MKFS_OPTIONS, SmallDisk

IO_BACKENDS = ("io_uring", "aio")


def _select_modes(test_name, is_inverted=False):
    bits = [(byte + is_inverted) % 2 for byte in hashlib.sha256(test_name.encode()).digest()]
    return {
        "io_backend": IO_BACKENDS[bits[0]],
        "barrier_mode": ("concurrent", "blocking")[bits[1]],
        "drain_mode": ("log", "checkpoint")[bits[2]],
    }


@pytest.fixture
def sampled_modes(request):
    """Server options that follow from the name of the test case, for tests with many cases."""
    modes = _select_modes(request.node.name)
    if hashlib.sha256(request.node.name.encode()).digest()[3] % 2:
        modes |= {"checkpoint_mode": "sequential", "spare_size": "8MiB"}
    print(modes)
    return modes


@pytest.fixture(params=IO_BACKENDS)
def modes(request):
    """Runs the test twice, so that it meets each backend, barrier mode and drain mode."""
    modes = _select_modes(request.node.originalname, is_inverted=request.param == "aio")
    modes["io_backend"] = request.param
    print(modes)
    return modes


@pytest.fixture
def fault_seed(request):
    return request.config.getoption("--fault-seed")


def pytest_generate_tests(metafunc):
    is_marked = metafunc.definition.get_closest_marker("both_commit_cycles")
    if is_marked and "file_system" in metafunc.fixturenames:
        metafunc.parametrize("commit_cycle", [SEPARATE_SYNCS, SHARED_FLUSH])


@pytest.fixture
def commit_cycle():
    """The cycle of a server whose log is on the fault file system. None leaves its defaults."""
    return None


@pytest.fixture
def create_server(request, create_server, commit_cycle):
    if commit_cycle is None:
        return create_server
    file_system = request.getfixturevalue("file_system")
    return functools.partial(create_cycle_server, create_server, file_system, commit_cycle)


@pytest.fixture
def create_fuse_server(file_system, create_server, modes):
    """Like create_server, with the data directory on the fault file system."""
    defaults = modes | {"data_dir": file_system.mount_directory / "data"}
    return lambda **options: create_server(**defaults | options)


@pytest.fixture
def add_write_rule(file_system, request):
    def add_rule(pattern, action, argument, count=None, **options):
        rule = file_system.add_rule("write", pattern, action, argument, count, **options)
        request.addfinalizer(rule.remove)
        return rule

    return add_rule


@pytest.fixture
def disk_size():
    return "512M"


@pytest.fixture(params=MKFS_OPTIONS)
def small_disk(request, tmp_path_factory, disk_size):
    directory = tmp_path_factory.mktemp("disk")
    options = MKFS_OPTIONS[request.param]
    with mount_image(directory / "image", disk_size, directory / "mount", request.param, options):
        yield SmallDisk(directory / "mount")
