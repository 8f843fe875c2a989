#!/usr/bin/python3
"""Measures start-up, background work, uploads and map changes with real processes on one host.

    PYTHONPATH=tests benchmarks/local_cluster_scale.py 5 10 20 40
"""

import argparse
import contextlib
import json
import statistics
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from fleet.monitor import scrape_metrics
from harness import Testbed
from harness.etcd import Etcd
from harness.local_cluster import LocalCluster
from harness.processes import Event, read_cpu_seconds
from measured_load import measure_load

VOTER_COUNT = 9
SIZE_CLASSES = ("small", "medium", "large")
SETTLING_DURATION_S = 5
IDLE_DURATION_S = 10


@contextlib.contextmanager
def record_duration(results: Event, name: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    results[name] = round(time.monotonic() - start_time, 2)


class FrameCounter:
    """Counts what each server sends to the others: control messages, and any uploads' data."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self._samples: list[list[tuple[float, float]]] = []

    def take_sample(self) -> None:
        """`haul status` would itself send frames to every server."""
        self._samples.append([
            (time.monotonic(), scrape_metrics(server["metrics"])["cluster_sent_frames_total"])
            for server in self._cluster.servers])

    def compute_rates(self) -> Event:
        """Between the last two samples. The nine voters usually have the highest rates."""
        rates = sorted((round((end[1] - start[1]) / (end[0] - start[0]))
                        for start, end in zip(*self._samples[-2:])), reverse=True)
        return {"max_frames_per_s": rates[0], "median_frames_per_s": statistics.median(rates),
                "tenth_highest_frames_per_s": next(iter(rates[VOTER_COUNT:]), None)}


def measure_idle_cluster(cluster: LocalCluster, etcd: Etcd) -> Event:
    def sample_cpu() -> tuple[float, float]:
        return (sum(read_cpu_seconds(server["pid"]) for server in cluster.servers),
                read_cpu_seconds(etcd.process.pid))

    frames = FrameCounter(cluster)
    frames.take_sample()
    first_cpu = sample_cpu()
    time.sleep(IDLE_DURATION_S)
    server_cpu, etcd_cpu = (after - before for before, after in zip(first_cpu, sample_cpu()))
    frames.take_sample()
    return frames.compute_rates() | {
        "cores_per_server": round(server_cpu / IDLE_DURATION_S / len(cluster.servers), 4),
        "etcd_cores": round(etcd_cpu / IDLE_DURATION_S, 4)}


def measure_uploads(cluster: LocalCluster, options: argparse.Namespace, file_rate: float) -> Event:
    frames = FrameCounter(cluster)
    truck_count = options.trucks * len(cluster.servers)
    summary = measure_load(
        cluster.testbed, [server["pid"] for server in cluster.servers], options.seconds,
        "--cluster", cluster.directory / "cluster.json", "--ca-dir", cluster.directory / "ca",
        "--threads", options.load_threads, "--trucks", truck_count, "--connections", truck_count,
        "--subscribe", "--file-size", options.file_size,
        "--file-rate", file_rate * len(cluster.servers), sample_servers=frames.take_sample)
    return frames.compute_rates() | summary


def measure_map_changes(cluster: LocalCluster, etcd: Etcd, saved_byte_count: int) -> Event:
    results: Event = {}
    testbed = cluster.testbed
    (spare,), (restarted, lost) = cluster.spares, cluster.servers[:2]
    cluster.kill_server(restarted)
    with record_duration(results, "restart_s"):
        cluster.restart_server(restarted)
    with record_duration(results, "add_s"):
        assert testbed.run_haul("cluster", "add", spare["name"], "--zone", spare["zone"],
                                "--listen", spare["listen"], "--peer", spare["peer"],
                                "--etcd", etcd.url).returncode == 0
    cluster.kill_server(lost)
    with record_duration(results, "remove_dead_server_s"):
        assert testbed.run_haul("cluster", "remove", lost["name"],
                                "--etcd", etcd.url).returncode == 0
    survivors = [server for server in (*cluster.servers, spare) if server is not lost]
    cluster.wait_for_stored_bytes(survivors, 3 * saved_byte_count)
    return results


def measure_cluster(testbed: Testbed, server_count: int, options: argparse.Namespace) -> None:
    def print_results(phase: str, results: Event) -> None:
        print(json.dumps({"server_count": server_count, "phase": phase} | results), flush=True)

    start_results: Event = {}
    etcd = Etcd(testbed)
    with record_duration(start_results, "start_s"):
        cluster = LocalCluster(testbed, server_count, "--etcd", etcd.url, "--spare", 1)
    time.sleep(SETTLING_DURATION_S)
    print_results("idle", start_results | measure_idle_cluster(cluster, etcd))
    file_count = 0
    for file_rate in options.file_rates:
        results = measure_uploads(cluster, options, file_rate)
        print_results(f"{file_rate} files/s per server", results)
        file_count += sum(results.get(f"{size}_file_count", 0) for size in SIZE_CLASSES)
    if not options.skip_map_changes:
        print_results("map changes",
                      measure_map_changes(cluster, etcd, file_count * options.file_size))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("server_counts", nargs="+", type=int, metavar="SERVER_COUNT")
    parser.add_argument("--trucks", type=int, default=50, help="per server")
    parser.add_argument("--file-rates", nargs="+", type=float, default=[0, 10],
                        help="files per second and server, in one phase each")
    parser.add_argument("--file-size", type=int, default=100_000, help="in bytes")
    parser.add_argument("--seconds", type=float, default=10, help="of each phase")
    parser.add_argument("--load-threads", type=int, default=2)
    parser.add_argument("--skip-map-changes", action="store_true")
    options = parser.parse_args()
    for server_count in options.server_counts:
        with tempfile.TemporaryDirectory() as directory, Testbed(Path(directory)) as testbed:
            measure_cluster(testbed, server_count, options)


if __name__ == "__main__":
    main()
