"""The faults that only a group has. Importing this module adds them to FAULTS."""

import contextlib
import itertools
import math
import time

import redis

from harness.failpoints import discover_failpoint_names
from history_check.cluster import log_event
from history_check.faults import POWER_LOSS, arm_failpoints, lose_power, register_fault
from history_check.links import ETCD


@contextlib.contextmanager
def _delay_links(scenario, directions, delay_s=math.inf):
    network = scenario.cluster.network
    with network.delay_links(directions, delay_s):
        yield
        if scenario.random.random() < 0.5:
            network.reset_connections()


@register_fault(weight=6, needs_group=True, is_minority=True)
def isolate_node(scenario, node):
    """Its clients still reach it."""
    with _delay_links(scenario, scenario.cluster.list_directions(node)):
        yield


@register_fault(weight=5, needs_group=True)
def cut_links(scenario, _node):
    directions = list(itertools.permutations([*scenario.nodes, ETCD], 2))
    directions = scenario.random.sample(directions, scenario.random.randint(1, 4))
    log_event(f"  {[[getattr(end, 'name', end) for end in pair] for pair in directions]}")
    with _delay_links(scenario, directions):
        yield


@register_fault(weight=3, needs_group=True)
def slow_links(scenario, node):
    delay_s = scenario.random.choice([0.02, 0.15, 0.45])
    with _delay_links(scenario, scenario.cluster.list_directions(node), delay_s):
        yield


@register_fault(weight=1, needs_group=True, needs_fault_disk=True, is_exclusive=True, fails_io=True)
def stall_standby_disks(scenario, _node):
    """The primary keeps its lease, and gives its uncommitted writes up after 10 s."""
    _, *standbys = scenario.cluster.wait_until_in_sync()
    rules = [
        node.file_system.add_rule("write", "*/data*", "delay", 60_000, count=None)
        for node in standbys
    ]
    time.sleep(10)
    yield
    for rule in rules:
        rule.remove()


@register_fault(weight=3, needs_group=True)
def promote_node(scenario, _node):
    with contextlib.suppress(redis.RedisError):
        node = scenario.random.choice(scenario.nodes)
        node.connect(socket_timeout=10).execute_command("POOL.PROMOTE")
    yield


@register_fault(needs_group=True)
def restart_etcd(scenario, _node):
    scenario.cluster.etcd.kill()
    yield
    scenario.cluster.etcd.start()


@register_fault(needs_group=True, is_exclusive=True)
def restore_etcd(scenario, _node):
    """It returns to the previous such fault, with a new cluster token."""
    etcd = scenario.cluster.etcd
    count = scenario.fault_counts["restore_etcd"]
    if count > 1:
        etcd.restore_snapshot(cluster_token=f"restore-{count}")
    yield
    etcd.save_snapshot()


@register_fault(needs_group=True, is_exclusive=True, **POWER_LOSS)
def recreate_containers(scenario, _node):
    """Some members keep only their data directories."""
    nodes = scenario.random.sample(scenario.nodes, scenario.random.randint(1, len(scenario.nodes)))
    log_event(f"  {[node.name for node in nodes]}")
    for node in nodes:
        node.kill()
        node.remove_state_directory()
    yield
    for node in nodes:
        node.start()


@register_fault(needs_group=True, needs_fault_disk=True, is_exclusive=True, **POWER_LOSS)
def cut_power_of_group(scenario, _node):
    nodes = scenario.random.sample(scenario.nodes, scenario.random.randint(2, len(scenario.nodes)))
    for node in nodes:
        node.file_system.cut_power(scenario.random.randrange(1000))
    for node in nodes:
        lose_power(scenario, node)
    yield
    for node in nodes:
        node.start()
        time.sleep(scenario.random.uniform(0, 1.5))


@register_fault(weight=5, needs_group=True, needs_fault_disk=True, is_exclusive=True, **POWER_LOSS)
def interrupt_rejoin(scenario, node):
    """A former primary fails while it discards or publishes its uncommitted batches."""
    generator = scenario.random
    with _delay_links(scenario, scenario.cluster.list_directions(node)):
        time.sleep(2)
    names = [name for name in discover_failpoint_names() if name.startswith("member.")]
    if names and generator.random() < 0.6:
        with arm_failpoints(scenario, node, generator.sample(names, 2)):
            time.sleep(1)
            yield
        return
    seed, skip_count = generator.randrange(1000), generator.randrange(16)
    log_event(f"  write {seed} {skip_count}")
    rule = node.file_system.add_rule("write", "*", "cut_power", seed, skip_count=skip_count)
    yield
    rule.remove()
    lose_power(scenario, node)
    node.start()


def _lose_data(scenario, node):
    """An empty or older disk, on the same host or another, or a removed file."""
    # An attached process would keep the old pool, which the first node has no memory for.
    lose_power(scenario, node, must_reboot=node is scenario.nodes[0])
    losses = ["disk", "disk", "no file", "terms", "wal_commit"]
    losses += ["writes"] * (5 if node.has_snapshot() else 0)
    loss = scenario.random.choice(losses)
    loses_witness = loss == "no file" or scenario.random.random() < 0.4
    log_event(f"  {node.name} loses {loss}; loses_witness={loses_witness}")
    if loss in ("disk", "writes"):
        node.replace_disk(uses_snapshot=loss == "writes")
    elif loss != "no file":
        node.remove_file(loss)
    if loses_witness:
        node.remove_state_directory()


_DATA_LOSS = POWER_LOSS | {"needs_group": True, "is_exclusive": True, "replaces_disk": True}


@register_fault(**_DATA_LOSS)
def replace_disk(scenario, node):
    scenario.cluster.wait_until_in_sync()
    _lose_data(scenario, node)
    yield
    node.start()
    scenario.cluster.wait_until_in_sync()


@register_fault(weight=3, **_DATA_LOSS)
def replace_disk_of_quorum(scenario, node):
    """`node` loses writes that only one other member has, and then meets the one without them."""
    scenario.cluster.wait_until_in_sync()
    if scenario.random.random() < 0.5:
        lose_power(scenario, node)
        node.save_snapshot()
        node.start()
        scenario.cluster.wait_until_in_sync()
    current, *outdated = scenario.random.sample(
        [other for other in scenario.nodes if other is not node], len(scenario.nodes) - 1
    )
    directions = [pair for other in outdated for pair in scenario.cluster.list_directions(other)]
    with _delay_links(scenario, directions):
        time.sleep(0.5)
        scenario.wait_for_write()
        log_event(f"  {current.name} stops")
        current.kill()
        _lose_data(scenario, node)
        scenario.cluster.network.reset_connections()
    node.start()
    time.sleep(2)
    yield
    current.start()
    scenario.cluster.wait_until_in_sync()
