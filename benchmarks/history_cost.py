#!/usr/bin/python3
"""Times recoveries and queries of three servers whose archive has a long, generated history.

The archive is a directory in /dev/shm, so no request has the latency of S3. Its records are in
catalog segments, and have no objects.
"""

import argparse
import json
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from harness import Testbed, wait_until  # noqa: E402
from harness.etcd import Etcd  # noqa: E402
from harness.export_targets import DirectoryTarget  # noqa: E402
from harness.local_cluster import LocalCluster, ServerEntry  # noqa: E402

FIRST_UNIX_SECONDS = 1_700_000_000
ACTIVE_TRUCK_COUNT = 20
TIMEOUT_S = 900
# The scrub would otherwise report the generated objects as lost, one after another.
SCRUB_SETTINGS = 'scrub_rate = "1KiB"\n'


def measure_seconds(action: Callable[[], object]) -> float:
    start_s = time.monotonic()
    action()
    return round(time.monotonic() - start_s, 2)


def is_recovered(cluster: LocalCluster, server: ServerEntry) -> bool:
    status = cluster.read_status(server)
    return bool(status.get("ready")) and not any(
        status["metrics"][name] for name in ("cluster_pending_repairs", "cluster_audit_running"))


def measure_recovery(cluster: LocalCluster, servers: list[ServerEntry]) -> float:
    for server in servers:
        cluster.kill_server(server)
        shutil.rmtree(server["data_dir"])

    def recover() -> None:
        for server in servers:
            server["pid"] = cluster.testbed.start_process(server["name"], server["command"]).pid
        wait_until(lambda: all(is_recovered(cluster, server) for server in cluster.servers),
                   "the recovery", timeout_s=TIMEOUT_S)

    return measure_seconds(recover)


def measure_list(cluster: LocalCluster, expected_count: int, *arguments: object) -> float:
    def list_files() -> None:
        result = cluster.run_admin(cluster.servers[0], "list", "--json", *arguments)
        if result.returncode != 0 or len(result.stdout.splitlines()) != expected_count:
            raise RuntimeError(f"`list` with {arguments} shows {len(result.stdout.splitlines())} "
                               f"files, expected {expected_count}: {result.stderr}")

    return measure_seconds(list_files)


def measure_history(testbed: Testbed, truck_count: int, record_count: int) -> dict[str, float]:
    target, etcd = DirectoryTarget(testbed), Etcd(testbed)
    cluster = LocalCluster(testbed, 3, "--etcd", etcd.url, "--spare", 1,
                           config=f"[export]\n{SCRUB_SETTINGS}{target.get_config()}")
    cluster.save_files(cluster.servers[0], ACTIVE_TRUCK_COUNT)
    cluster.wait_for_stored_bytes(cluster.servers, 0)
    cluster_id = (target.directory / ".haul/cluster-id").read_text().strip()
    truck_record_count = record_count // truck_count
    subprocess.run([testbed.binary.with_name("generate_catalog"), target.directory, cluster_id,
                    *map(str, (truck_count, truck_record_count, FIRST_UNIX_SECONDS))], check=True)
    hour = ("--since", FIRST_UNIX_SECONDS + 3601, "--until", FIRST_UNIX_SECONDS + 7200)
    night = ("--since", FIRST_UNIX_SECONDS + 15 * 3600, "--until", FIRST_UNIX_SECONDS + 16 * 3600)
    [spare] = cluster.spares

    def add_spare() -> None:
        result = testbed.run_haul("cluster", "add", spare["name"], "--listen", spare["listen"],
                                  "--peer", spare["peer"], "--etcd", etcd.url)
        if result.returncode != 0:
            raise RuntimeError(f"`cluster add` has failed: {result.stderr}")

    return {
        "record_count": truck_count * truck_record_count,
        "rebuild_s": measure_recovery(cluster, cluster.servers),
        "truck_hour_s": measure_list(cluster, 90, "--truck", "history-000007", *hour),
        "fleet_future_s": measure_list(cluster, 0, "--since", "2099-01-01"),
        "fleet_night_s": measure_list(cluster, 0, *night),
        "whole_truck_s": measure_list(cluster, truck_record_count, "--truck", "history-000008"),
        "refill_s": measure_recovery(cluster, cluster.servers[2:]),
        "index_file_bytes": sum(path.stat().st_blocks * 512 for path in
                                Path(cluster.servers[2]["data_dir"]).glob("index-*")),
        "addition_s": measure_seconds(add_spare),
        "later_truck_hour_s": measure_list(cluster, 90, "--truck", "history-000009", *hour),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trucks", type=int, default=12_000)
    parser.add_argument("--records", type=int, nargs="+", default=[10_000_000, 100_000_000],
                        help="of the fleet; at least 200 for each truck")
    options = parser.parse_args()
    for record_count in options.records:
        with tempfile.TemporaryDirectory() as directory, Testbed(Path(directory)) as testbed:
            print(json.dumps(measure_history(testbed, options.trucks, record_count)), flush=True)


if __name__ == "__main__":
    main()
