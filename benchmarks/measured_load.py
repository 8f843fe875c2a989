"""Runs `haul load` on the udp network, and measures the servers' CPU time for it."""

import os
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from harness.processes import Event, read_cpu_seconds
from harness.testbed import Testbed

CONNECTION_TIMEOUT_S = 600


def measure_load(testbed: Testbed, server_pids: Sequence[int], duration_s: float,
                 *arguments: object, sample_servers: Callable[[], object] = lambda: None) -> Event:
    """Returns the generator's summary, with the costs of the interval. Fails if a file does.

    `sample_servers` runs at the interval's start and at its end.
    """
    def sum_cpu_seconds() -> float:
        return sum(map(read_cpu_seconds, server_pids))

    load = testbed.start_haul("load", "--json", "--duration", duration_s, *arguments)
    load.wait_for_event("connected", timeout_s=CONNECTION_TIMEOUT_S)
    start_time, start_cpu_s = time.monotonic(), sum_cpu_seconds()
    sample_servers()
    time.sleep(max(0, start_time + duration_s - time.monotonic()))
    cpu_s, elapsed_s = sum_cpu_seconds() - start_cpu_s, time.monotonic() - start_time
    sample_servers()
    if load.wait(CONNECTION_TIMEOUT_S) != 0:
        raise RuntimeError(f"failed: {load.describe()}")
    summary = load.wait_for_event("summary")
    if any(name.endswith("_saved_max_s") and value is None for name, value in summary.items()):
        raise RuntimeError(f"a file is unsaved: {summary} from {load.describe()}")
    page_counts = [int(Path(f"/proc/{pid}/statm").read_text().split()[1]) for pid in server_pids]
    return {name: value for name, value in summary.items() if "join" not in name} | {
        "cores_per_server": round(cpu_s / elapsed_s / len(server_pids), 4),
        "mb_per_cpu_s": round(summary["committed_bytes"] / 1e6 / cpu_s, 2),
        "max_resident_mb": max(page_counts) * os.sysconf("SC_PAGESIZE") // 10**6,
        "load_average": round(os.getloadavg()[0])}
