#!/usr/bin/python3
"""Measures the time to saved of small files while each of three servers in turn syncs slowly.

    cmake --build build/release --target slow_sync
    PYTHONPATH=tests benchmarks/slow_replica.py --scratch-dir DISK_DIRECTORY
"""

import argparse
import os
import tempfile
import time
from pathlib import Path

from fleet import report
from harness import Testbed
from harness.local_cluster import LocalCluster
from harness.processes import Process

DEFAULT_LIBRARY = Path(__file__).resolve().parents[1] / "build/release/libslow_sync.so"
CONNECT_S = 5
# Until nearly every connection has sent report.WARM_UP_FILE_COUNT files.
WARM_UP_S = 15
HEALTHY_S = 11
SLOW_S = 9
TRUCK_MBIT_BY_RTT_MS = {0: 1000, 55: 50}


def start_generators(testbed: Testbed, cluster: LocalCluster, start_unix_s: float,
                     duration_s: int) -> list[Process]:
    """Bulk uploads, and small files through each server. Records go to rtt-N/."""
    def start_generator(name: str, server: str, *arguments: object) -> Process:
        return testbed.start_haul(
            "load", "--network", "udp", "--server", server, "--ca-dir", testbed.authority_directory,
            "--truck-prefix", f"{name}-", "--threads", 1, "--start-at", start_unix_s,
            "--duration", duration_s, "--drain", 2, "--verify", 0, *arguments)

    addresses = [server["listen"] for server in cluster.servers]
    generators = [start_generator("bulk", ",".join(addresses), "--trucks", 30, "--connections", 30,
                                  "--busy-connections", 30, "--file-rate", 0, "--truck-mbit", 2,
                                  "--rtt-ms", 20)]
    for rtt_ms, truck_mbit in TRUCK_MBIT_BY_RTT_MS.items():
        record_directory = testbed.directory / f"rtt-{rtt_ms}"
        record_directory.mkdir()
        generators += [
            start_generator(f"small-{rtt_ms}-{index}", address, "--trucks", 100,
                            "--connections", 100, "--file-rate", 40, "--file-size", "100kB",
                            "--rtt-ms", rtt_ms, "--truck-mbit", truck_mbit,
                            "--record", record_directory / f"{index}.jsonl")
            for index, address in enumerate(addresses)]
    return generators


def compare_intervals(testbed: Testbed, library: Path, fault_count: int) -> None:
    os.environ |= {"LD_PRELOAD": str(library), "SLOW_SYNC_DIRECTORY": str(testbed.directory)}
    cluster = LocalCluster(testbed, 3)
    del os.environ["LD_PRELOAD"]
    period_s = HEALTHY_S + SLOW_S
    starts_s = [WARM_UP_S + HEALTHY_S + index * period_s for index in range(fault_count)]
    faults = [report.Fault(start_s, start_s + SLOW_S, []) for start_s in starts_s]
    start_unix_s = int(time.time()) + CONNECT_S
    generators = start_generators(testbed, cluster, start_unix_s,
                                  WARM_UP_S + fault_count * period_s + HEALTHY_S)
    for index, fault in enumerate(faults):
        server = cluster.servers[index % len(cluster.servers)]
        flag_path = testbed.directory / str(server["pid"])
        time.sleep(start_unix_s + fault.start_s - time.time())
        first_batch_count = cluster.read_metric(server, "commit_batches_total")
        flag_path.touch()
        time.sleep(start_unix_s + fault.end_s - time.time())
        batch_count = cluster.read_metric(server, "commit_batches_total") - first_batch_count
        flag_path.unlink()
        # Four segment writers with 100 ms per sync.
        assert batch_count < 50 * SLOW_S, f"{library} did not slow down {server['name']}"
    for generator in generators:
        assert generator.wait() == 0, generator.describe()
    for rtt_ms in TRUCK_MBIT_BY_RTT_MS:
        print(f"rtt_ms={rtt_ms}")
        report.print_comparison(testbed.directory / f"rtt-{rtt_ms}", faults)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--scratch-dir", type=Path, help="for 2 GB per fault; not tmpfs")
    parser.add_argument("--fault-count", type=int, default=6)
    parser.add_argument("--preload", type=Path, default=DEFAULT_LIBRARY)
    arguments = parser.parse_args()
    if not arguments.preload.exists():
        parser.error(f"{arguments.preload} does not exist; build the target slow_sync")
    with (tempfile.TemporaryDirectory(dir=arguments.scratch_dir) as directory,
          Testbed(Path(directory)) as testbed):
        compare_intervals(testbed, arguments.preload.resolve(), arguments.fault_count)


if __name__ == "__main__":
    main()
