"""T24: durable writes beside closed-loop readers that saturate the disk."""

import statistics
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from targets import servers
from targets.environment import Environment
from targets.reports import get_time_range, select_seconds
from targets.scenario import BASELINE_PREFIX, Metrics, Scenario

VARIANT = "library"


def measure_writes_beside_readers(environment: Environment) -> Metrics:
    scale = environment.scale
    data_bytes = 4 * scale.peer_data_bytes
    writer_count = min(100, scale.process_count // 3)
    seconds = min(8, scale.phase_seconds)
    port = servers.choose_port()
    with environment.create_directory() as directory:
        server_flags = f"--pool-size={max(data_bytes // 8, 1 << 26)} --wal-size={data_bytes}"
        command = servers.make_pagepool_command(environment, directory, port, server_flags)
        flags = f"""--server={directory}/pagepool.sock --transport=library --no-read-back
            --request-timeout=100"""
        # The writers outlast the readers' preload, and their warm-up, in which its backlog drains.
        writer_flags = f"""{flags} --data-size={data_bytes // 64} --clients={writer_count}
            --read-rate=0 --write-rate={80 * writer_count} --warmup=1 --duration={5 * seconds}"""
        reader_flags = f"""{flags} --data-size={data_bytes} --clients={10 * writer_count}
            --closed-loop --write-rate=0 --pattern=uniform --warmup={seconds}
            --duration={seconds}"""
        run_bench = partial(environment.run_bench, allows_slow_requests=True)
        is_writing = threading.Event()
        with (
            servers.start_server(environment, command, partial(servers.send_command, port, "PING")),
            ThreadPoolExecutor() as executor,
        ):
            writers = executor.submit(
                run_bench,
                writer_flags,
                suffix="-writers",
                observe_measurement=lambda _: is_writing.set(),
            )
            writers.add_done_callback(lambda _: is_writing.set())
            is_writing.wait()
            readers = run_bench(reader_flags)
    time_range = get_time_range(readers, readers["measurement"])
    writes = select_seconds(writers.result(), time_range, "write")
    return {
        "k reads/s": readers["measurement"]["read"]["per_second"] / 1000,
        "writes/s": statistics.median(second["per_second"] for second in writes),
        "write p99.9 ms": statistics.median(second["p999_ms"] for second in writes),
        "slowest write ms": max(second["max_ms"] for second in writes),
    }


def define_read_backlog(environment: Environment) -> Scenario:
    """8,000 writes/s beside 1,000 closed-loop readers; with --baseline, also the readers' loss"""
    scenario = Scenario({VARIANT: partial(measure_writes_beside_readers, environment)})
    scenario.limit_metric("write p99.9 ms", "<=", 50)
    scenario.limit_metric("slowest write ms", "<=", 250, aggregate=max)
    scenario.require_ratio("k reads/s", VARIANT, BASELINE_PREFIX + VARIANT, 0.85)
    return scenario
