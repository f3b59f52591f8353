"""Starts an instance or a group with its clients, and injects faults until the run's end."""

import collections
import contextlib
import itertools
import os
import random
import re
import time

from harness.binaries import run_cli
from harness.cgroups import create_cgroup
from harness.pages import MIB
from history_check import group_faults  # noqa: F401
from history_check.client_processes import ClientProcess
from history_check.cluster import Cluster, log_event
from history_check.faults import FAULTS, Fault
from history_check.links import ETCD
from history_check.nodes import choose_options
from history_check.record import Outcome, RecordWriter, load_record
from history_check.resp_clients import AuditClient

_MEMORY_LIMIT_BYTES = 1024 * MIB
_LEASE_DURATION_S = 0.8
_CRASH_PATTERN = re.compile(r"^.*(reason_code=signal_(4|6|7|8|11)\b|check failed).*$", re.MULTILINE)


class Scenario:
    """A context manager. The seed determines the options and the draws, but not the timing."""

    def __init__(self, directory, seed, member_count=1, has_fault_disk=True, server_options=None):
        self.random = random.Random(seed)
        self.record_directory = directory / "record"
        self.nodes, self.clients = [], []
        self.cluster = None
        self.fault_counts = collections.Counter()
        self.unavailable_nodes = set()  # The targets of the active faults with `is_minority`.
        self._directory = directory
        self._seed = seed
        self._member_count = member_count
        self._is_group = member_count > 1
        self._has_fault_disk = has_fault_disk
        self._server_options = server_options or {}
        self._min_copy_count = int(self._server_options.get("min_copies", 2))
        self._was_in_sync = False
        self._exit_stack = contextlib.ExitStack()

    def __enter__(self):
        with self._exit_stack as stack:
            self.record_directory.mkdir()
            self._fault_writer, audit_writer = (
                stack.enter_context(
                    contextlib.closing(RecordWriter(self.record_directory, name, index))
                )
                for index, name in enumerate(["faults", "audit"])
            )
            self._start_nodes()
            ports = [node.port for node in self.nodes]
            # In a group a client must leave a primary that is cut off.
            timeout_s = 2 if self._is_group else 90
            self._auditor = AuditClient(
                audit_writer, random.Random(self._seed), 0, ports, timeout_s
            )
            stack.callback(self._auditor.disconnect)
            self._start_clients(ports, timeout_s)
            self._wait_for_clients()
            self._exit_stack = stack.pop_all()
        return self

    def __exit__(self, *error):
        return self._exit_stack.__exit__(*error)

    def list_fault_names(self):
        return [
            name
            for name, fault in FAULTS.items()
            if fault.is_default
            and (self._is_group or not fault.needs_group)
            and (self._has_fault_disk or not fault.needs_fault_disk)
        ]

    def inject_random_faults(self, duration_s, names):
        weights = [FAULTS[name].weight for name in names]
        end_time = time.monotonic() + duration_s
        while time.monotonic() < end_time:
            first, second = self.random.choices(names, weights, k=2)
            is_exclusive = (
                first == second or FAULTS[first].is_exclusive or FAULTS[second].is_exclusive
            )
            is_combined = self.random.random() < 0.4 and not is_exclusive
            self.inject_faults([first, second] if is_combined else [first])

    def inject_faults(self, names):
        """Two faults of a group hit different nodes. One node gets a second fault only while it
        runs, as during a stuck write."""
        faults = [FAULTS[name] for name in names]
        nodes = self._order_nodes()
        if len(nodes) == 1 and (faults[0].is_minority or names[-1] == "stop_node"):
            names, faults = names[:1], faults[:1]
        with contextlib.ExitStack() as stack:
            records = []
            for name, node in zip(names, itertools.cycle(nodes), strict=False):
                log_event(f"{name} {node.name}")
                self.fault_counts[name] += 1
                records.append(self._begin_fault(name, FAULTS[name], node))
                stack.enter_context(FAULTS[name].inject(self, node))
                if FAULTS[name].is_minority:
                    self.unavailable_nodes.add(node)
                    stack.callback(self.unavailable_nodes.discard, node)
                time.sleep(self.random.uniform(0, self.random.choice([0.2, 1, 2.5])))
            has_spare_member = len(nodes) > self._min_copy_count
            if (
                has_spare_member
                and self._was_in_sync
                and len(faults) == 1
                and faults[0].is_minority
            ):
                self.wait_for_write()
        self.wait_for_write()
        if any(fault.is_outage or fault.is_minority for fault in faults):
            self.read_all_pages()
        for record in records:
            self._fault_writer.end_request(record)
        for client in self.clients:
            client.restart_if_killed()
        time.sleep(self.random.uniform(0, 0.5))

    def are_commits_blocked(self, node):
        """Returns whether the active faults prevent `node` from committing as a primary."""
        if not self._is_group:
            return False

        def is_connected(endpoint):
            return self.cluster.network.get_round_trip_delay_s(node, endpoint) < _LEASE_DURATION_S

        peers = [peer for peer in self.nodes if peer is not node]
        running_peers = [peer for peer in peers if peer not in self.unavailable_nodes]
        copy_count = 1 + sum(map(is_connected, running_peers))
        if copy_count < self._min_copy_count:
            return True
        if running_peers and copy_count == 1:  # A peer can take over.
            return True
        # Without majority commits, a primary needs etcd to remove an unreachable member.
        has_majority_commits = "majority" in os.environ.get("PAGEPOOL_TEST_FEATURES", "").split(",")
        needs_etcd = copy_count == 1 or not has_majority_commits
        return copy_count < len(self.nodes) and needs_etcd and not is_connected(ETCD)

    def wait_for_write(self):
        self.cluster.wait_for_service(self._auditor.run_step, "an acknowledged write")

    def read_all_pages(self):
        self.cluster.wait_for_service(self._auditor.read_all_pages, "a read of all pages")

    def finish(self):
        """Reads all pages from the disk of each node."""
        for client in self.clients:
            client.restart_if_killed()
            client.kill()
        final_fault = Fault(None, is_outage=True)
        record = self._begin_fault("finish", final_fault, self.nodes[0])
        for node in self.nodes:
            log_event(f"finish {node.name}")
            node.restart()
            if self._is_group:
                self.cluster.promote_node(node)
            self.read_all_pages()
        self._fault_writer.end_request(record)
        for node in self.nodes:
            node.stop()
        for node in self.nodes:
            run_cli("verify", "--data-dir", node.data_directory)

    def list_crashes(self):
        return [
            f"{node.name} crashed: {match[0]}"
            for node in self.nodes
            for match in _CRASH_PATTERN.finditer(node.read_log())
        ]

    def _wait_for_clients(self):
        """Waits until each kind of client but the slow one has had a request beyond its fence."""

        def has_all_kinds():
            requests = load_record(self.record_directory)
            kinds = {
                request.client.partition("-")[0]
                for request in requests
                if request.outcome == Outcome.OK and request.operation != "fence"
            }
            return kinds >= {client.name.partition("-")[0] for client in self.clients} - {"backup"}

        self.cluster.wait_for_service(has_all_kinds, "a request of each kind of client")

    def _order_nodes(self):
        """Returns the nodes in a random order, more often with the primary first."""
        nodes = self.random.sample(self.nodes, len(self.nodes))
        prefers_primary = self.random.random() < 0.4
        for node in nodes:
            assert node.is_running(), f"{node.name} has exited: {node.read_log()[-2000:]}"
        if self._is_group:
            roles = {node: node.query_role() for node in nodes}
            log_event(f"roles {[roles[node] for node in self.nodes]}")
            self._was_in_sync = set(roles.values()) == {"primary", "standby"}
            nodes.sort(key=lambda node: not (prefers_primary and roles[node] == "primary"))
        return nodes

    def _begin_fault(self, name, fault, node):
        details = fault._asdict() | {"name": name, "port": node.port, "is_group": self._is_group}
        del details["inject"]
        return self._fault_writer.begin_request("fault", details=details)

    def _start_nodes(self):
        stack = self._exit_stack
        cgroup = stack.enter_context(create_cgroup("memory"))
        cgroup.set_memory_limit(_MEMORY_LIMIT_BYTES)
        cluster = Cluster(self._directory, self._is_group, self._has_fault_disk)
        self.cluster = stack.enter_context(contextlib.closing(cluster))
        self.nodes = cluster.nodes
        for index in range(self._member_count):
            options = choose_options(self.random, self._has_fault_disk, self._is_group)
            options |= self._server_options
            log_event(f"node{index} has {options}")
            cluster.add_node(command_prefix=cgroup.command_prefix if index == 0 else (), **options)
        cluster.start_nodes()
        if self._is_group:
            # A group may change its primary at any time, and has no bound on delays.
            fault = Fault(None, is_outage=True, may_lose_deferred_writes=True, ends_lock_epoch=True)
            self._begin_fault("group", fault, self.nodes[0])

    def _start_clients(self, ports, timeout_s):
        def add_client(kind, node=None, **options):
            index = len(self.clients) + 1
            client = ClientProcess(self.record_directory, self._seed, kind, index, node, **options)
            client.start()
            self.clients.append(client)
            self._exit_stack.callback(client.kill)

        for kind in "mixed", "mixed", "bulk", "volume":
            add_client(kind, ports=ports, timeout_s=timeout_s)
        for node in self.nodes:
            for kind in "reading", "resize":
                add_client(kind, ports=[node.port], timeout_s=90)
            directory = str(self._directory / node.name / "backups")
            add_client("backup", node, socket_path=str(node.socket_path), directory=directory)
            for kind in "durable", "deferred", "locking", "locking":
                options = {"socket_path": str(node.socket_path), "port": node.port}
                add_client(
                    kind, node, timeout_s=timeout_s, is_deferred=kind == "deferred", **options
                )
