"""A large pool serves before it is populated."""

import psutil

from harness.cgroups import create_cgroup
from harness.failpoints import Action
from harness.load import VerifiedLoad
from harness.pages import MIB
from harness.processes import get_pool_memory_bytes
from harness.wait import wait_until

POOL_BYTES = 8256 * MIB


def test_pool_serves_and_shrinks_although_its_population_cannot_complete(start_server):
    with create_cgroup("memory") as cgroup:
        server = start_server(
            failpoints=True, command_prefix=cgroup.command_prefix, stall_timeout="60s"
        )
        server.stop()
        server.options["pool_size"] = POOL_BYTES
        rule = server.failpoints.arm("coordinator.during_populate", Action.STOP)
        server.start()
        with VerifiedLoad(server) as load:
            coordinator = psutil.Process(rule.wait_until_fired())
            status = server.get_status()
            assert (status["pool_bytes"], status["unpopulated_bytes"]) == (
                POOL_BYTES,
                POOL_BYTES - 1024 * MIB,
            )

            cgroup.set_memory_limit(3072 * MIB)
            coordinator.kill()
            wait_until(lambda: "cannot populate the rest" in server.read_log(), "the warning")
            assert server.resize_pool(1536 * MIB)["outcome"] == "committed"
            wait_until(lambda: server.get_status()["unpopulated_bytes"] == 0, "the population")
            assert get_pool_memory_bytes(server.process.pid) == 1536 * MIB
            load.read_all_pages()
        server.stop()
