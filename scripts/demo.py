"""Uploads a file to three servers while a modem, a server and then Wi-Fi fail. Run `make demo`.

The servers, the emulator and the truck are separate processes on loopback, without privileges.
"""

import dataclasses
import json
import os
import signal
import sys
import tempfile
from pathlib import Path
from typing import Any

from harness import (REPOSITORY_ROOT, Emulator, Process, Testbed, compute_sha256, reserve_port,
                     write_random_file)
from harness.processes import Event

WORKLOAD_PATH = REPOSITORY_ROOT / "workloads/demo.json"
SERVER_COUNT = 3
SERVER_KILL_TIME_S = 7


@dataclasses.dataclass
class Cluster:
    description: dict[str, Any]  # The content of cluster.json.
    # Keyed by the emulator's address for the server, to which the truck sends.
    servers: dict[str, dict[str, Any]]


def start_cluster(testbed: Testbed) -> Cluster:
    addresses = [f"127.0.0.1:{reserve_port()}" for _ in range(SERVER_COUNT)]
    description_path = testbed.directory / "cluster/cluster.json"
    launcher = testbed.start_haul("cluster", "up", "--servers", SERVER_COUNT, "--dir",
                                  description_path.parent, "--advertise", ",".join(addresses))
    testbed.callback(launcher.stop)
    launcher.wait_while_running(description_path.exists, "cluster.json")
    description = json.loads(description_path.read_text())
    return Cluster(description, dict(zip(addresses, description["servers"])))


def format_rates(previous: Event | None, current: Event) -> str:
    columns = []
    for index, path in enumerate(current["paths"]):
        byte_count, seconds = path["uplink"]["delivered_bytes"], current["elapsed_s"]
        drop_count = path["uplink"]["outage_drops"]
        if previous:
            byte_count -= previous["paths"][index]["uplink"]["delivered_bytes"]
            drop_count -= previous["paths"][index]["uplink"]["outage_drops"]
            seconds -= previous["elapsed_s"]
        is_down = drop_count > 0 and byte_count == 0
        columns.append("down" if is_down else f"{byte_count * 8e-6 / seconds:.1f}")
    return "".join(f"{column:>9}" for column in columns)


def follow_upload(cluster: Cluster, emulator: Emulator, truck: Process) -> dict[str, Any] | None:
    """Prints a row per second until the truck exits. Returns the server that it killed."""
    print(f"\n{'':6}{'Mbit/s on each path':>27}")
    print(f"{'time':>6}{''.join(f'{name:>9}' for name in emulator.client_addresses)}"
          f"{'saved':>11}  server")
    killed_server, previous, row_count = None, None, 0
    while truck.is_running():
        current = emulator.process.wait_while_running(
            lambda: emulator.process.read_events("statistics")[row_count:], "statistics")[0]
        events = [event for event in truck.read_events() if "server" in event]
        server = cluster.servers[events[-1]["server"]] if events else None
        saved_bytes = events[-1]["committed_offset"] if events else 0
        print(f"{current['elapsed_s']:4.0f} s{format_rates(previous, current)}"
              f"{saved_bytes / 1e6:8.1f} MB  {server['name'] if server else ''}")
        if server and not killed_server and current["elapsed_s"] >= SERVER_KILL_TIME_S - 0.5:
            os.kill(server["pid"], signal.SIGKILL)
            print(f"{'':8}SIGKILL to {server['name']}, which was receiving the upload")
            killed_server = server
        previous, row_count = current, row_count + 1
    return killed_server


def run_demo(testbed: Testbed) -> None:
    cluster = start_cluster(testbed)
    emulator = testbed.start_udp_emulator(
        WORKLOAD_PATH, [server["listen"] for server in cluster.servers.values()],
        "--listen", ",".join(cluster.servers), "--report-interval", 1)
    path, size = testbed.directory / "dashcam.mp4", emulator.workload["upload_bytes"]
    expected_sha256 = write_random_file(path, size)
    print(f"A truck uploads {size / 1e6:.0f} MB to a cluster of {SERVER_COUNT} servers.")
    print(json.loads(WORKLOAD_PATH.read_text())["description"])
    truck = testbed.start_haul(
        "send", path, "--json", "--network", "udp", "--server", ",".join(cluster.servers),
        "--interface", emulator.get_udp_interfaces(),
        "--credentials", cluster.description["truck_credentials"])
    killed_server = follow_upload(cluster, emulator, truck)
    if truck.wait() != 0 or not killed_server:
        sys.exit(f"expected an upload that outlasts its server: {truck.describe()}")

    print(f"\n{'sent':<20}sha256 {expected_sha256}")
    for server in cluster.servers.values():
        if server is killed_server:
            continue
        reader = testbed.start_haul(
            "get", "--admin", server["admin"], "--truck", cluster.description["truck"],
            "--credentials", cluster.description["operator_credentials"], path.name)
        if reader.wait() != 0:
            sys.exit(f"failed: {reader.describe()}")
        sha256 = compute_sha256(reader.stdout_path)
        print(f"{'read from ' + server['name']:<20}sha256 {sha256}")
        if sha256 != expected_sha256:
            sys.exit("the saved file differs from the sent file")
    print("The file is saved intact.")


def main() -> None:
    with tempfile.TemporaryDirectory(prefix="haul-demo-") as directory:
        with Testbed(Path(directory)) as testbed:
            run_demo(testbed)


if __name__ == "__main__":
    main()
