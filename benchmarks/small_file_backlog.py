#!/usr/bin/env python3
"""Measures three servers on this host under many small files. Prints one JSON line per scenario.

backlog: each truck queues 300 files of 2 kB at once, as after an outage.
flood: other trucks save 100 kB files, alone and then beside 20 trucks with such a backlog.
"""

import argparse
import json
import math
import os
import statistics
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness.local_cluster import LocalCluster  # noqa: E402
from harness.processes import Event, Process, wait_until  # noqa: E402
from harness.testbed import Testbed  # noqa: E402

FLOODING_TRUCK_COUNT = 20
MAX_FILE_RATE = 1_000_000  # The limit of `haul load`.


def start_load(cluster: LocalCluster, truck_count: int, *arguments: object) -> Process:
    load = cluster.testbed.start_haul(
        "load", "--json", "--network", "udp", "--ca-dir", cluster.directory / "ca", "--paths", 1,
        "--server", ",".join(server["listen"] for server in cluster.servers), "--rtt-ms", 55,
        "--truck-mbit", 10, "--trucks", truck_count, "--connections", truck_count, *arguments)
    load.wait_for_event("connected", timeout_s=300)
    return load


def start_backlog(cluster: LocalCluster, truck_count: int, file_count: int, size: int) -> Process:
    duration_s = math.ceil(truck_count * file_count / MAX_FILE_RATE)
    return start_load(cluster, truck_count, "--threads", 6, "--file-size", size, "--drain", 600,
                      "--file-rate", truck_count * file_count / duration_s,
                      "--duration", duration_s)


def read_cpu_seconds(cluster: LocalCluster) -> float:
    rows = (Path(f"/proc/{server['pid']}/stat").read_text().split() for server in cluster.servers)
    return sum(int(row[13]) + int(row[14]) for row in rows) / os.sysconf("SC_CLK_TCK")


def sum_metric(cluster: LocalCluster, name: str) -> int:
    return sum(cluster.read_metric(server, name) for server in cluster.servers)


def measure_backlog(cluster: LocalCluster, options: argparse.Namespace) -> Event:
    load = start_backlog(cluster, options.trucks, 300, 2000)
    start_time, start_cpu_s = time.monotonic(), read_cpu_seconds(cluster)
    end_time = start_time + options.seconds
    wait_until(lambda: load.read_events("summary") or time.monotonic() > end_time,
               "the end of the interval", options.seconds + 60)
    file_count = sum_metric(cluster, "cluster_completions_total")
    return {"trucks": options.trucks, "saved_file_count": file_count,
            "files_per_s": round(file_count / (time.monotonic() - start_time)),
            "files_per_cpu_s": round(file_count / (read_cpu_seconds(cluster) - start_cpu_s)),
            "repaired_bytes": sum_metric(cluster, "cluster_repaired_bytes_total")}


def measure_median_time(cluster: LocalCluster) -> float:
    record_path = cluster.testbed.make_path("record.jsonl")
    start_load(cluster, 50, "--truck-prefix", "other-", "--file-size", 100_000, "--file-rate", 10,
               "--duration", 8, "--drain", 20, "--record", record_path).wait(120)
    rows = map(json.loads, record_path.read_text().splitlines())
    return float(statistics.median(row["saved_s"] or float("inf")
                                   for row in rows if row["event"] == "file"))


def measure_flood(cluster: LocalCluster, _: argparse.Namespace) -> Event:
    quiet_s = measure_median_time(cluster)
    flood = start_backlog(cluster, FLOODING_TRUCK_COUNT, 25_000, 100)
    flooded_s = measure_median_time(cluster)
    if flood.read_events("summary"):
        raise RuntimeError("the flood ended before the measurement")
    return {"quiet_median_s": round(quiet_s, 3), "flooded_median_s": round(flooded_s, 3)}


def main() -> None:
    scenarios = {"backlog": measure_backlog, "flood": measure_flood}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=scenarios)
    parser.add_argument("--trucks", type=int, default=500, help="backlog: how many")
    parser.add_argument("--seconds", type=int, default=20, help="backlog: the longest interval")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, Testbed(Path(directory)) as testbed:
        result = scenarios[options.scenario](LocalCluster(testbed, 3), options)
    print(json.dumps({"scenario": options.scenario, **result}))


if __name__ == "__main__":
    main()
