"""Fixtures for every test that runs a real server."""

import collections
import itertools
import shutil
import tomllib
from pathlib import Path

import pytest

from harness.etcd import Etcd
from harness.fault_file_system import FaultFileSystem
from harness.group import GROUP_NAME, Group
from harness.server import LOGIC_TEST_OPTIONS, Server

_SERVERS = pytest.StashKey[list]()
_TESTS_DIRECTORY = Path(__file__).parent
_LOGIC_TESTS = {
    (_TESTS_DIRECTORY / path, name)
    for path, names in tomllib.loads((_TESTS_DIRECTORY / "logic_tests.toml").read_text()).items()
    for name in names
}
# The fault file system injects delays and lost syncs, and a group removes a member after 300 ms.
_TIMED_FIXTURES = {"file_system", "etcd"}


def is_logic_test(item):
    is_listed = (item.path, item.originalname) in _LOGIC_TESTS
    return is_listed and _TIMED_FIXTURES.isdisjoint(item.fixturenames)


def pytest_addoption(parser):
    parser.addoption(
        "--full-size",
        action="store_true",
        help="run the soak tests of tests/fault at workstation scale",
    )
    parser.addoption(
        "--fault-seed", type=int, default=1, help="seed of the tests with the fault_seed fixture"
    )
    parser.addoption(
        "--test-class", choices=["logic", "timed"], help="run only this class; see docs/testing.md"
    )


def pytest_collection_modifyitems(config, items):
    """A parallel run takes one test of each file in turn. Heavy tests of one kind then rarely
    coincide, and the run ends with the many short cases of the largest files."""
    if test_class := config.getoption("--test-class"):
        classes = {"logic": [], "timed": []}
        for item in items:
            classes["logic" if is_logic_test(item) else "timed"].append(item)
        items[:] = classes.pop(test_class)
        config.hook.pytest_deselected(items=classes.popitem()[1])
    if hasattr(config, "workerinput"):
        counters = collections.defaultdict(itertools.count)
        items.sort(key=lambda item: next(counters[item.path]))


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    report = (yield).get_result()
    if report.failed:
        for server in item.stash.get(_SERVERS, []):
            last_lines = server.read_log().splitlines()[-60:]
            report.sections.append((f"end of {server.log_path}", "\n".join(last_lines)))


@pytest.fixture
def create_server(request, tmp_path_factory):
    """Returns a function that takes the options of Server and returns one that is not started."""
    servers = request.node.stash.setdefault(_SERVERS, [])
    defaults = LOGIC_TEST_OPTIONS if is_logic_test(request.node) else {}

    def create(**options):
        # tmp_path contains the test's name, which can exceed the length limit of a socket path.
        servers.append(Server(tmp_path_factory.mktemp("server"), **defaults | options))
        return servers[-1]

    yield create
    for server in servers:
        server.close()
        shutil.rmtree(server.log_path.parent / "data", ignore_errors=True)


@pytest.fixture
def start_server(create_server):
    """Returns a function that takes the options of Server and returns one that answers PING."""
    return lambda **options: create_server(**options).start()


@pytest.fixture
def server(start_server):
    return start_server()


@pytest.fixture
def client(server):
    return server.connect()


@pytest.fixture
def packed_log(monkeypatch):
    """New instances get a packed log, and most results of make_page() compress."""
    monkeypatch.setenv("PAGEPOOL_TEST_FEATURES", "packed_log")
    monkeypatch.setenv("PAGEPOOL_TEST_COMPRESSIBLE_PAGES", "1")


@pytest.fixture
def etcd(tmp_path_factory):
    etcd = Etcd(tmp_path_factory.mktemp("etcd"))
    yield etcd.start()
    etcd.close()


@pytest.fixture
def create_member(create_server, etcd):
    """Like create_server, for a member of a group. Only with init=True does it create the group."""
    defaults = {"group": GROUP_NAME, "etcd": etcd.url, "init": False, "workers": 2}
    return lambda **options: create_server(**defaults | options)


@pytest.fixture
def start_group(create_member):
    """Returns a function that takes the options of Server and returns a Group that is in sync."""

    def start(copies=3, **options):
        group = Group(
            [create_member(init=index == 0, **options).start() for index in range(copies)]
        )
        group.wait_until_in_sync()
        return group

    return start


@pytest.fixture
def file_system(tmp_path_factory):
    file_system = FaultFileSystem(tmp_path_factory.mktemp("fuse"))
    yield file_system
    file_system.close()
