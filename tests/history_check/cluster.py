"""One node, or a group of nodes with its etcd and its network."""

import contextlib
import time

import redis

from harness.etcd import Etcd
from harness.group import GROUP_NAME
from harness.wait import wait_until
from history_check.links import ETCD, Network
from history_check.nodes import Node

_PROGRESS_TIMEOUT_S = 60


def log_event(text):
    print(f"{time.strftime('%T', time.gmtime())} {time.monotonic():.3f} {text}", flush=True)


class Cluster:
    """`network` and `etcd` are None without a group."""

    def __init__(self, directory, is_group, has_fault_disk=True):
        self.nodes = []
        self.network = self.etcd = None
        self._directory = directory
        self._has_fault_disk = has_fault_disk
        self._exit_stack = contextlib.ExitStack()
        if is_group:
            self.etcd = self._close_later(Etcd(directory)).start()
            self.network = self._close_later(Network(self.nodes))

    def add_node(self, **options):
        """Returns a node that is not started."""
        directory = self._directory / f"node{len(self.nodes)}"
        node = self._close_later(Node(directory, self._has_fault_disk, init=False, **options))
        self.nodes.append(node)
        if self.network:
            node.options |= {
                "group": GROUP_NAME,
                "etcd": "http://" + self.network.add_listener(ETCD, self.etcd.port, node),
                "advertise": self.network.add_listener(node, node.port),
            }
        return node

    def start_nodes(self):
        """Only this start may create the instance or the group."""
        for node in self.nodes:
            node.options["init"] = node is self.nodes[0]
            node.start()
            node.options["init"] = False
        if self.network:
            self.wait_until_in_sync()

    def wait_for_service(self, condition, description):
        try:
            return wait_until(condition, description, _PROGRESS_TIMEOUT_S)
        except TimeoutError:
            for node in self.nodes:
                status = node.query_status() or {}
                log_event(f"{node.name}: {status.get('replication', status)}")
            raise

    def wait_until_in_sync(self):
        """Returns the nodes, the primary first."""

        def list_members():
            roles = {node: node.query_role() or "" for node in self.nodes}
            expected_roles = ["primary"] + ["standby"] * (len(self.nodes) - 1)
            return sorted(roles.values()) == expected_roles and sorted(roles, key=roles.get)

        return self.wait_for_service(list_members, "one primary and its standbys")

    def promote_node(self, node):
        def try_promotion():
            self.wait_until_in_sync()
            with contextlib.suppress(redis.ResponseError):
                node.execute_command("POOL.PROMOTE")
            return node.query_role() == "primary"

        self.wait_for_service(try_promotion, f"the promotion of {node.name}")

    def list_directions(self, node):
        """Returns the directions of all links of `node`."""
        return [pair for other in [*self.nodes, ETCD] for pair in ((node, other), (other, node))]

    def close(self):
        self._exit_stack.close()

    def _close_later(self, resource):
        return self._exit_stack.enter_context(contextlib.closing(resource))
