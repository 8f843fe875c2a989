#!/usr/bin/env python3
"""Measures what a burst of new connections costs the uploads of a busy server. Needs root.

Takes the options of server_capacity.py. See journal/figures-0.1.1.md.
"""

import sys

import server_capacity
from harness.processes import Event


def measure_handshake_storm(bench: server_capacity.Bench) -> Event:
    bench.start_haul_server()
    uploads = bench.start_load(
        "--connections", 100, "--busy-connections", 100, "--file-size", "60MB", "--duration", 3600,
        "--truck-mbit", bench.options.truck_mbit or 10, "--truck-prefix", "busy-",
        prefix="10.65.0.0/16", thread_count=2)
    quiet_rate, _, quiet_cpu = bench.measure_interval([uploads], "committed_bytes")
    first = uploads.read_events("progress")[-1]
    storm = bench.start_load("--connections", bench.options.connections, "--trucks", 100)
    last = uploads.read_events("progress")[-1]
    storm_rate = ((last["committed_bytes"] - first["committed_bytes"])
                  / (last["elapsed_s"] - first["elapsed_s"]))
    return {"quiet_gbit_per_s": quiet_rate * 8e-9, "quiet_cores": quiet_cpu["busy_cores"],
            "storm_gbit_per_s": storm_rate * 8e-9,
            "connect_s": storm.wait_for_event("connected")["connect_s"]}


if __name__ == "__main__":
    server_capacity.SCENARIOS["handshakes"] = measure_handshake_storm
    sys.argv.insert(1, "handshakes")
    server_capacity.main()
