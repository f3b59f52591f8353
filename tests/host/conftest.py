"""Fixtures of the tests that run in the guest of run_guest.py."""

import contextlib
from pathlib import Path

import pytest

from host.service import Service, install_package
from installation.consumer_project import run_command

# The tests install packages, delete /srv/pagepool/data and change kernel settings.
if "pagepool.test_guest" not in Path("/proc/cmdline").read_text().split():
    pytest.exit("tests/host runs only in its guest; use ./test host", pytest.ExitCode.USAGE_ERROR)


@pytest.fixture(scope="session")
def installed_package():
    run_command("mount", "--mkdir", "/dev/vdc", "/srv/pagepool")
    install_package("current")


@pytest.fixture
def set_sysctl():
    """Returns a function that changes a kernel setting until the end of the test."""
    with contextlib.ExitStack() as stack:

        def set_value(name, value):
            path = Path("/proc/sys", *name.split("."))
            stack.callback(path.write_text, path.read_text())
            path.write_text(str(value))

        yield set_value


@pytest.fixture
def service(installed_package):
    service = Service()
    yield service
    print(*service.read_log().splitlines()[-40:], sep="\n")
    service.close()
