#!/usr/bin/python3
"""Measures start-up, background work, catch-up and map changes with real processes on one host.

    PYTHONPATH=tests benchmarks/local_cluster_scale.py 5 10 20 40
"""

import argparse
import contextlib
import json
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from harness import Testbed
from harness.etcd import Etcd
from harness.local_cluster import LocalCluster
from harness.processes import read_cpu_seconds  # noqa: E402

FILES_PER_SERVER = 100
LOAD_DURATION_S = 10
IDLE_DURATION_S = 10


@contextlib.contextmanager
def record_duration(results: dict[str, float], name: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    results[name] = time.monotonic() - start_time


def measure_idle_cluster(cluster: LocalCluster, etcd: Etcd) -> dict[str, float]:
    def count_messages() -> int:
        return sum(cluster.read_metric(server, "cluster_sent_messages_total")
                   for server in cluster.servers)

    def sample_cpu() -> tuple[float, float]:
        return (sum(read_cpu_seconds(server["pid"]) for server in cluster.servers),
                read_cpu_seconds(etcd.process.pid))

    first_count, first_time = count_messages(), time.monotonic()
    first_cpu = sample_cpu()
    time.sleep(IDLE_DURATION_S)
    server_cpu, etcd_cpu = (after - before for before, after in zip(first_cpu, sample_cpu()))
    message_rate = (count_messages() - first_count) / (time.monotonic() - first_time)
    return {"idle_messages_per_server_s": message_rate / len(cluster.servers),
            "idle_cpu_percent": 100 * server_cpu / IDLE_DURATION_S / len(cluster.servers),
            "etcd_cpu_percent": 100 * etcd_cpu / IDLE_DURATION_S}


def measure_cluster(testbed: Testbed, server_count: int) -> dict[str, float]:
    results: dict[str, float] = {"server_count": server_count}
    etcd = Etcd(testbed)
    with record_duration(results, "start_s"):
        cluster = LocalCluster(testbed, server_count, "--etcd", etcd.url, "--spare", 1)
    results |= measure_idle_cluster(cluster, etcd)
    load = testbed.run_haul(
        "load", "--cluster", cluster.directory / "cluster.json", "--json", "--threads", 2,
        "--ca-dir", cluster.directory / "ca", "--trucks", 50 * server_count,
        "--connections", 50 * server_count, "--file-size", "100kB", "--duration", LOAD_DURATION_S,
        "--file-rate", FILES_PER_SERVER * server_count / LOAD_DURATION_S)
    assert load.returncode == 0, load.stderr
    results["saved_file_count"] = json.loads(load.stdout.splitlines()[-1])["small_file_count"]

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
    cluster.wait_for_stored_bytes(survivors, int(3 * 100_000 * results["saved_file_count"]))
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("server_counts", nargs="+", type=int, metavar="SERVER_COUNT")
    for server_count in parser.parse_args().server_counts:
        with tempfile.TemporaryDirectory() as directory, Testbed(Path(directory)) as testbed:
            results = measure_cluster(testbed, server_count)
        print(json.dumps({name: round(value, 2) for name, value in results.items()}), flush=True)


if __name__ == "__main__":
    main()
