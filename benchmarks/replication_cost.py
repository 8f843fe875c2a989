#!/usr/bin/python3
"""Compares the servers' CPU time per committed byte, alone and with three replicas, on one host.

    PYTHONPATH=tests benchmarks/replication_cost.py 4 2000
"""

import argparse
import json
import tempfile
from pathlib import Path

from harness import Testbed
from harness.local_cluster import LocalCluster
from local_cluster_scale import read_cpu_seconds

DURATION_S = 5
RUN_COUNT = 3
MAX_RESERVED_BYTES = 2_000_000_000  # For one open file per connection.


def measure_cost(testbed: Testbed, is_replicated: bool, connection_count: int,
                 total_mbit: float) -> str:
    if is_replicated:
        servers = {server["pid"]: server["listen"] for server in LocalCluster(testbed, 3).servers}
    else:
        server = testbed.start_server(thread_count=1)
        servers = {server.process.pid: server.address}
    load = testbed.start_haul(
        "load", "--network", "udp", "--server", ",".join(servers.values()), "--json",
        "--ca-dir", testbed.authority_directory, "--trucks", connection_count, "--threads", 4,
        "--connections", connection_count, "--busy-connections", connection_count,
        "--truck-mbit", total_mbit / connection_count, "--file-rate", 0,
        "--file-size", min(50_000_000, MAX_RESERVED_BYTES // connection_count),
        "--duration", DURATION_S + 1, "--drain", 0)

    def sample_totals(elapsed_s: int) -> tuple[float, float]:
        event = load.wait_for_event("progress", lambda event: event["elapsed_s"] >= elapsed_s)
        assert event["failed_file_count"] == 0, "an upload failed; is the disk full?"
        return sum(map(read_cpu_seconds, servers)), event["committed_bytes"] / 1e9

    cpu_s, gigabytes = (after - before for before, after
                        in zip(sample_totals(1), sample_totals(DURATION_S + 1)))
    return json.dumps({"connection_count": connection_count, "server_count": len(servers),
                       "gbit_per_s": round(8 * gigabytes / DURATION_S, 2),
                       "cpu_s_per_gb": round(cpu_s / gigabytes, 2)})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("connection_counts", nargs="+", type=int, metavar="CONNECTION_COUNT")
    parser.add_argument("--mbit", type=float, default=1000, help="offered by all connections")
    arguments = parser.parse_args()
    for connection_count in arguments.connection_counts:
        for is_replicated in [False, True] * RUN_COUNT:
            with tempfile.TemporaryDirectory() as directory, Testbed(Path(directory)) as testbed:
                print(measure_cost(testbed, is_replicated, connection_count, arguments.mbit),
                      flush=True)


if __name__ == "__main__":
    main()
