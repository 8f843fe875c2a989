#!/usr/bin/env python3
"""Measures the time to saved of 10 MB files while one of three servers gets little CPU time.

That server's threads run at nice 19, on one processor beside a busy process. Prints one JSON line.
"""

import json
import os
import statistics
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness.local_cluster import LocalCluster  # noqa: E402
from harness.processes import Event  # noqa: E402
from harness.testbed import Testbed  # noqa: E402

PHASE_S = 20
FILE_S = 8


def read_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def starve_process(pid: int, duration_s: float) -> None:
    processors = {max(os.sched_getaffinity(0))}
    os.sched_setaffinity(0, processors)
    for thread_id in map(int, os.listdir(f"/proc/{pid}/task")):
        os.sched_setaffinity(thread_id, processors)
        os.setpriority(os.PRIO_PROCESS, thread_id, 19)
    autogroup_path = Path(f"/proc/{pid}/autogroup")  # The scheduler weighs sessions first.
    if autogroup_path.exists():
        autogroup_path.write_text("13")
    end_time = time.monotonic() + duration_s
    while time.monotonic() < end_time:
        pass


def describe_ratios(files: list[Event]) -> Event:
    ratios = sorted((file["saved_s"] or float("inf")) / file["ideal_s"] for file in files)
    return {"file_count": len(ratios), "median": round(statistics.median(ratios), 3),
            "p99": round(ratios[len(ratios) * 99 // 100], 3)}


def measure_phases(testbed: Testbed) -> Event:
    cluster = LocalCluster(testbed, 3)
    pid, record_path = cluster.servers[0]["pid"], testbed.make_path("record.jsonl")
    load = testbed.start_haul(
        "load", "--json", "--network", "udp", "--ca-dir", cluster.directory / "ca", "--paths", 1,
        "--server", ",".join(server["listen"] for server in cluster.servers), "--rtt-ms", 55,
        "--truck-mbit", 10, "--trucks", 900, "--connections", 900, "--file-size", "10MB",
        "--file-rate", 6, "--duration", 2 * PHASE_S, "--threads", 3, "--verify", 0,
        "--drain", 60, "--record", record_path)
    start_unix_s = load.wait_for_event("connected", timeout_s=60)["start_unix_s"]
    time.sleep(max(start_unix_s + FILE_S - time.time(), 0))
    cpu_times_s = [read_cpu_seconds(pid)]
    time.sleep(PHASE_S - FILE_S)
    cpu_times_s.append(read_cpu_seconds(pid))
    starve_process(pid, PHASE_S + FILE_S)
    cpu_times_s.append(read_cpu_seconds(pid))
    load.wait(120)
    phases: dict[str, list[Event]] = {"healthy": [], "starved": []}
    for row in map(json.loads, record_path.read_text().splitlines()):
        if row["event"] == "file":
            is_healthy = row["arrival_s"] + row["ideal_s"] < PHASE_S - 1
            phases["healthy" if is_healthy else "starved"].append(row)
    return {"healthy_cores": round((cpu_times_s[1] - cpu_times_s[0]) / (PHASE_S - FILE_S), 3),
            "starved_cores": round((cpu_times_s[2] - cpu_times_s[1]) / (PHASE_S + FILE_S), 3),
            **{name: describe_ratios(files) for name, files in phases.items()}}


def main() -> None:
    with tempfile.TemporaryDirectory() as directory, Testbed(Path(directory)) as testbed:
        print(json.dumps(measure_phases(testbed)))


if __name__ == "__main__":
    main()
