"""The faults of a run. Each is a context manager that takes the scenario and a node."""

import contextlib
import errno
import itertools
import math
import signal
import time
from collections.abc import Callable
from typing import NamedTuple

import redis

from harness.failpoints import Action, discover_failpoint_names
from harness.memory_consumer import consume_memory
from harness.pages import MIB
from harness.server import ServerExitedError, send_signal
from harness.wait import wait_until
from history_check.links import ETCD


class Fault(NamedTuple):
    """The attributes say what the checks and the scenario must permit during the fault."""

    inject: Callable
    weight: int = 2
    is_outage: bool = False
    delays_requests: bool = False
    may_lose_deferred_writes: bool = False
    fails_io: bool = False
    replaces_disk: bool = False
    ends_lock_epoch: bool = False
    needs_fault_disk: bool = False
    needs_group: bool = False
    is_minority: bool = False  # A group of three must serve while it lasts.
    is_exclusive: bool = False  # It is not combined with another fault.


FAULTS = {}
_CRASH = {"is_outage": True, "may_lose_deferred_writes": True}
_POWER_LOSS = _CRASH | {"fails_io": True}


def register_fault(**attributes):
    def register(function):
        FAULTS[function.__name__] = Fault(contextlib.contextmanager(function), **attributes)

    return register


@contextlib.contextmanager
def _pause_processes(pids):
    """Unlike harness.processes.pause_processes, it permits the watchdog to kill them."""
    for pid in pids:
        send_signal(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            send_signal(pid, signal.SIGCONT)


def _choose_child_pid(scenario, node):
    children = node.list_process_tree()[1:]
    names = {child.pid: child.as_dict(["name"])["name"] for child in children if child.is_running()}
    weights = [5 if name in ("pp:wal_writer", "pp:checkpointer") else 1 for name in names.values()]
    [pid] = scenario.random.choices(list(names), weights)
    scenario.log_event(f"  {names[pid]} {pid}")
    return pid


def _cut_power(scenario, node, must_reboot=False):
    """If only the disk loses its power, the next start can take the cache over."""
    node.cut_power(scenario.random.randrange(1000))
    if scenario.random.random() < 0.6 or must_reboot:
        for client in scenario.clients:
            if client.node is node:
                client.kill()
        node.discard_memory()


def _start_node(scenario, node):
    """Every fourth start is interrupted first."""
    if scenario.random.random() < 0.25:
        node.launch()
        time.sleep(scenario.random.uniform(0, 0.25))
        _cut_power(scenario, node)
    node.start()


@register_fault(weight=8)
def kill_process(scenario, node):
    send_signal(_choose_child_pid(scenario, node), signal.SIGKILL)
    yield


@register_fault(weight=4)
def stop_process(scenario, node):
    with _pause_processes([_choose_child_pid(scenario, node)]):
        yield


@register_fault(weight=3)
def kill_client(scenario, _node):
    scenario.random.choice(scenario.clients).kill()
    yield


@register_fault(delays_requests=True)
def stop_client(scenario, _node):
    with _pause_processes([scenario.random.choice(scenario.clients).process.pid]):
        yield


@register_fault(delays_requests=True, is_minority=True)
def pause_node(_scenario, node):
    with _pause_processes([process.pid for process in node.list_process_tree()]):
        yield


@register_fault(weight=3, is_minority=True, **_POWER_LOSS)
def crash_node(scenario, node):
    if scenario.random.random() < 0.5:
        node.kill()
    else:
        node.process.kill()
        node.process.wait()
    yield
    _start_node(scenario, node)


@register_fault(is_outage=True, is_minority=True)
def stop_node(_scenario, node):
    node.stop(timeout_s=90)
    yield
    node.start()


@register_fault(weight=3, delays_requests=True)
def restart_in_place(scenario, node):
    try:
        node.execute_command("POOL.RESTART")
    except redis.ResponseError as error:
        assert str(error).startswith(("REFUSED", "BUSY")), error
        scenario.log_event(f"  {error}")
    yield


@register_fault(weight=5, needs_fault_disk=True, is_minority=True, **_POWER_LOSS)
def cut_power(scenario, node):
    """The power fails during an operation on any file, or on one of the rarer ones."""
    generator = scenario.random
    paths = sorted(path.name for path in node.data_directory.rglob("*") if path.is_file())
    pattern = generator.choice(["*", "*/" + generator.choice(paths)])
    operation, seed = generator.choice(["write", "sync"]), generator.randrange(1000)
    scenario.log_event(f"  {operation} {pattern} {seed}")
    rule = node.file_system.add_rule(
        operation, pattern, "cut_power", seed, skip_count=generator.randrange(4)
    )
    with contextlib.suppress(TimeoutError):
        rule.wait_until_fired(timeout_s=1.5)
    rule.remove()
    _cut_power(scenario, node)
    if generator.random() < 0.5:
        node.save_snapshot()
    yield
    _start_node(scenario, node)


@register_fault(weight=6, is_exclusive=True, **_POWER_LOSS)
def trigger_failpoints(scenario, node):
    generator = scenario.random
    action = generator.choice([Action.KILL, Action.KILL, Action.KILL_INSTANCE, Action.SLEEP])
    rules = [
        node.failpoints.arm(name, action, skip_count=generator.randrange(3), sleep_duration_ms=600)
        for name in generator.sample(discover_failpoint_names(), 6)
    ]
    yield
    fired_names = [rule.name.decode() for rule in rules if rule.fire_count]
    node.failpoints.disarm_all()
    scenario.log_event(f"  {action.name} {fired_names}")
    with contextlib.suppress(ServerExitedError):
        node.wait_until_ready()
    if not node.is_running():
        _cut_power(scenario, node)
        node.start()


@register_fault(weight=3, needs_fault_disk=True, delays_requests=True)
def delay_disk(scenario, node):
    """One operation is stuck, so that it can complete late, or all of one kind are slow."""
    generator = scenario.random
    operation = generator.choice(["write", "write", "sync", "read"])
    action = generator.choice(["delay", "delay_reply"])
    delay_ms, count = generator.choice([(5000, 1), (5000, 2), (30, None), (400, None)])
    scenario.log_event(f"  {operation} {action} {delay_ms} {count}")
    rule = node.file_system.add_rule(
        operation, "*/data/*", action, delay_ms, count, generator.randrange(8)
    )
    try:
        yield
    finally:
        rule.remove()


@register_fault(needs_fault_disk=True, is_exclusive=True, **_POWER_LOSS)
def fail_disk_writes(scenario, node):
    count = scenario.random.choice([1, 3, 12, None])
    scenario.log_event(f"  count={count}")
    rule = node.file_system.add_rule("write", "*/data/*", "fail", errno.EIO, count)
    yield
    rule.remove()
    wait_until(lambda: node.get_status()["write_error"] is None, "the resumption of writes")


@register_fault(weight=1, is_exclusive=True)
def take_memory(scenario, _node):
    """Only the first node has a memory limit. Its largest pool does not fit beside this."""
    node = scenario.nodes[0]

    def get_available_bytes():
        return node.get_status()["available_memory_bytes"]

    def has_only_its_pool():
        status = node.get_status()
        return status["available_memory_bytes"] + status["pool_bytes"] >= 800 * MIB

    # A start that has lost the file `segment` cannot free the previous pool. Its last pin does.
    wait_until(has_only_its_pool, "the release of earlier pools")
    with consume_memory(512 * MIB, get_available_bytes, command_prefix=node.command_prefix):
        yield


@contextlib.contextmanager
def _delay_links(scenario, directions, delay_s):
    network = scenario.network
    network.delays_s.update(dict.fromkeys(directions, delay_s))
    try:
        yield
    finally:
        if scenario.random.random() < 0.5:
            network.reset_connections()
        network.delays_s.update(dict.fromkeys(directions, 0.0))


def _list_directions(node, endpoints):
    return [pair for other in endpoints for pair in ((node, other), (other, node))]


@register_fault(weight=6, needs_group=True, is_minority=True)
def isolate_node(scenario, node):
    """Its clients still reach it."""
    with _delay_links(scenario, _list_directions(node, [*scenario.nodes, ETCD]), math.inf):
        yield


@register_fault(weight=5, needs_group=True)
def cut_links(scenario, _node):
    directions = list(itertools.permutations([*scenario.nodes, ETCD], 2))
    directions = scenario.random.sample(directions, scenario.random.randint(1, 4))
    scenario.log_event(f"  {[[getattr(end, 'name', end) for end in pair] for pair in directions]}")
    with _delay_links(scenario, directions, math.inf):
        yield


@register_fault(weight=3, needs_group=True)
def slow_links(scenario, node):
    delay_s = scenario.random.choice([0.02, 0.15, 0.45])
    with _delay_links(scenario, _list_directions(node, scenario.nodes), delay_s):
        yield


@register_fault(weight=3, needs_group=True)
def promote_node(scenario, _node):
    with contextlib.suppress(redis.RedisError):
        node = scenario.random.choice(scenario.nodes)
        node.connect(socket_timeout=10).execute_command("POOL.PROMOTE")
    yield


@register_fault(needs_group=True)
def restart_etcd(scenario, _node):
    scenario.etcd.kill()
    yield
    scenario.etcd.start()


@register_fault(needs_group=True, needs_fault_disk=True, is_exclusive=True, **_POWER_LOSS)
def cut_power_of_group(scenario, _node):
    nodes = scenario.random.sample(scenario.nodes, scenario.random.randint(2, len(scenario.nodes)))
    for node in nodes:
        node.file_system.cut_power(scenario.random.randrange(1000))
    for node in nodes:
        _cut_power(scenario, node)
    yield
    for node in nodes:
        node.start()
        time.sleep(scenario.random.uniform(0, 1.5))


def _lose_data(scenario, node):
    """An empty or older disk, on the same host or another, or a removed file."""
    # An attached process would keep the old pool, which the first node has no memory for.
    _cut_power(scenario, node, must_reboot=node is scenario.nodes[0])
    losses = ["disk", "disk", "no file", "terms", "wal_commit"] + [
        "writes"
    ] * 5 * node.has_snapshot()
    loss = scenario.random.choice(losses)
    loses_witness = loss == "no file" or scenario.random.random() < 0.4
    scenario.log_event(f"  {node.name} loses {loss}; loses_witness={loses_witness}")
    if loss in ("disk", "writes"):
        node.replace_disk(uses_snapshot=loss == "writes")
    elif loss != "no file":
        node.remove_file(loss)
    if loses_witness:
        node.remove_state_directory()


_DATA_LOSS = _POWER_LOSS | {"needs_group": True, "is_exclusive": True, "replaces_disk": True}


@register_fault(**_DATA_LOSS)
def replace_disk(scenario, node):
    scenario.wait_until_in_sync()
    _lose_data(scenario, node)
    yield
    node.start()
    scenario.wait_until_in_sync()


@register_fault(weight=3, **_DATA_LOSS)
def replace_disk_of_quorum(scenario, node):
    """`node` loses writes that only one other member has, and then meets the one without them."""
    scenario.wait_until_in_sync()
    if scenario.random.random() < 0.5:
        _cut_power(scenario, node)
        node.save_snapshot()
        node.start()
        scenario.wait_until_in_sync()
    current, *outdated = scenario.random.sample(
        [other for other in scenario.nodes if other is not node], len(scenario.nodes) - 1
    )
    endpoints = [*scenario.nodes, ETCD]
    directions = [pair for other in outdated for pair in _list_directions(other, endpoints)]
    with _delay_links(scenario, directions, math.inf):
        time.sleep(0.5)
        scenario.wait_for_write()
        scenario.log_event(f"  {current.name} stops")
        current.kill()
        _lose_data(scenario, node)
        scenario.network.reset_connections()
    node.start()
    time.sleep(2)
    yield
    current.start()
    scenario.wait_until_in_sync()
