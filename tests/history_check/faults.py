"""The faults of a run. Each is a context manager that takes the scenario and a node."""

import contextlib
import errno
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
from history_check.cluster import log_event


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
    is_minority: bool = False  # A group with a spare member must serve while it lasts.
    is_default: bool = True
    is_exclusive: bool = False  # It is not combined with another fault.


FAULTS = {}
_CRASH = {"is_outage": True, "may_lose_deferred_writes": True}
POWER_LOSS = _CRASH | {"fails_io": True}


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
    log_event(f"  {names[pid]} {pid}")
    return pid


def lose_power(scenario, node, must_reboot=False):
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
        lose_power(scenario, node)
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


@register_fault(weight=3, is_minority=True, **POWER_LOSS)
def crash_node(scenario, node):
    if scenario.random.random() < 0.5:
        node.kill()
    else:
        node.process.kill()
        node.process.wait()
    yield
    _start_node(scenario, node)


@register_fault(is_outage=True, is_minority=True)
def stop_node(scenario, node):
    node.process.terminate()
    exit_code = node.process.wait(90)
    reports_loss = "deferred writes may be lost" in node.read_log().splitlines()[-1]
    assert exit_code == (1 if reports_loss else 0), f"exit code after SIGTERM is {exit_code}"
    assert not reports_loss or scenario.are_commits_blocked(node), (
        f"{node.name} reports lost deferred writes, but no fault blocks its commits"
    )
    yield
    node.start()


@register_fault(weight=3, delays_requests=True)
def restart_in_place(scenario, node):
    try:
        node.execute_command("POOL.RESTART")
    except redis.ResponseError as error:
        assert str(error).startswith(("REFUSED", "BUSY")), error
        log_event(f"  {error}")
    yield


@register_fault(weight=5, needs_fault_disk=True, is_minority=True, **POWER_LOSS)
def cut_power(scenario, node):
    """The power fails during an operation on any file, or on one of the rarer ones."""
    generator = scenario.random
    paths = sorted(path.name for path in node.data_directory.rglob("*") if path.is_file())
    pattern = generator.choice(["*", "*/" + generator.choice(paths)])
    operation, seed = generator.choice(["write", "sync"]), generator.randrange(1000)
    log_event(f"  {operation} {pattern} {seed}")
    rule = node.file_system.add_rule(
        operation, pattern, "cut_power", seed, skip_count=generator.randrange(4)
    )
    with contextlib.suppress(TimeoutError):
        rule.wait_until_fired(timeout_s=1.5)
    rule.remove()
    lose_power(scenario, node)
    if generator.random() < 0.5:
        node.save_snapshot()
    yield
    _start_node(scenario, node)


@contextlib.contextmanager
def arm_failpoints(scenario, node, names):
    generator = scenario.random
    action = generator.choice([Action.KILL, Action.KILL, Action.KILL_INSTANCE, Action.SLEEP])
    rules = [
        node.failpoints.arm(
            name, action, skip_count=generator.choice([0, 0, 1, 2]), sleep_duration_ms=600
        )
        for name in names
    ]
    yield
    fired_names = [rule.name.decode() for rule in rules if rule.fire_count]
    node.failpoints.disarm_all()
    log_event(f"  {action.name} {fired_names}")
    with contextlib.suppress(ServerExitedError):
        node.wait_until_ready()
    if not node.is_running():
        lose_power(scenario, node)
        node.start()


@register_fault(weight=6, is_exclusive=True, **POWER_LOSS)
def trigger_failpoints(scenario, node):
    with arm_failpoints(scenario, node, scenario.random.sample(discover_failpoint_names(), 6)):
        yield


@register_fault(weight=3, needs_fault_disk=True, delays_requests=True)
def delay_disk(scenario, node):
    """One operation is stuck, so that it can complete late, or all of one kind are slow."""
    generator = scenario.random
    operation = generator.choice(["write", "write", "sync", "read"])
    action = generator.choice(["delay", "delay_reply"])
    delay_ms, count = generator.choice([(5000, 1), (5000, 2), (30, None), (400, None)])
    log_event(f"  {operation} {action} {delay_ms} {count}")
    rule = node.file_system.add_rule(
        operation, "*/data*", action, delay_ms, count, generator.randrange(8)
    )
    try:
        yield
    finally:
        rule.remove()


@register_fault(needs_fault_disk=True, is_exclusive=True, **POWER_LOSS)
def fail_disk_writes(scenario, node):
    count = scenario.random.choice([1, 3, 12, None])
    log_event(f"  count={count}")
    rule = node.file_system.add_rule("write", "*/data*", "fail", errno.EIO, count)
    yield
    rule.remove()
    wait_until(lambda: node.get_status()["write_error"] is None, "the resumption of writes")


# The checkpoints of format 3 do not read their pages back, so this fault can damage those.
@register_fault(weight=5, needs_fault_disk=True, is_exclusive=True, is_default=False, **POWER_LOSS)
def drop_disk_writes(scenario, node):
    """A sync fails and discards what it covers, or a write reports success without an effect."""
    generator = scenario.random
    arguments = generator.choice(
        [("sync", "*/data*", "fail", errno.EIO), ("write", "*/data*/store.*", "tear", 0)]
    )
    count, skip_count = generator.choice([1, 2, 8]), generator.randrange(30)
    log_event(f"  {arguments} count={count}")
    rule = node.file_system.add_rule(*arguments, count, skip_count)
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
