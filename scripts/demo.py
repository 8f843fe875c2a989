"""`make demo`: uploads a video and a live log while a modem, a server and then Wi-Fi fail.

The servers, the emulator and the truck are separate processes on loopback, without privileges.
"""

import dataclasses
import hashlib
import json
import os
import random
import signal
import subprocess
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


class LiveLog:
    """An engine log that `haul send -` uploads while it is written."""

    def __init__(self, sender: Process) -> None:
        assert sender.popen.stdin
        self.sender, self.stream, self.content = sender, sender.popen.stdin, b""

    def append_lines(self, time_s: float) -> None:
        lines = "".join(f"{time_s + index / 500:.3f} rpm={random.randrange(1200, 1300)} gear=11\n"
                        for index in range(500)).encode()
        self.stream.write(lines)
        self.content += lines

    def get_saved_bytes(self) -> int:
        return max((event["committed_offset"] for event in self.sender.read_events()), default=0)


def follow_upload(cluster: Cluster, emulator: Emulator, truck: Process,
                  log: LiveLog) -> dict[str, Any] | None:
    """Prints a row per second until the truck exits. Returns the server that it killed."""
    print(f"\n{'':6}{'Mbit/s on each path':>27}")
    print(f"{'time':>6}{''.join(f'{name:>9}' for name in emulator.client_addresses)}"
          f"{'video':>11}{'log':>9}  server")
    killed_server, previous, row_count = None, None, 0
    while truck.is_running():
        current = emulator.process.wait_while_running(
            lambda: emulator.process.read_events("statistics")[row_count:], "statistics")[0]
        events = [event for event in truck.read_events() if "server" in event]
        server = cluster.servers[events[-1]["server"]] if events else None
        saved_bytes = events[-1]["committed_offset"] if events else 0
        print(f"{current['elapsed_s']:4.0f} s{format_rates(previous, current)}"
              f"{saved_bytes / 1e6:8.1f} MB{log.get_saved_bytes() / 1e3:6.0f} kB"
              f"  {server['name'] if server else ''}")
        log.append_lines(current["elapsed_s"])
        if server and not killed_server and current["elapsed_s"] >= SERVER_KILL_TIME_S - 0.5:
            os.kill(server["pid"], signal.SIGKILL)
            print(f"{'':8}SIGKILL to {server['name']}, which was receiving the upload")
            killed_server = server
        previous, row_count = current, row_count + 1
    return killed_server


def verify_file(testbed: Testbed, cluster: Cluster, server: dict[str, Any], name: str,
                expected_sha256: str) -> None:
    reader = testbed.start_haul(
        "get", "--admin", server["admin"], "--truck", cluster.description["truck"],
        "--credentials", cluster.description["operator_credentials"], name)
    if reader.wait() != 0:
        sys.exit(f"failed: {reader.describe()}")
    sha256 = compute_sha256(reader.stdout_path)
    print(f"{name:<12} from {server['name']}: sha256 {sha256}")
    if sha256 != expected_sha256:
        sys.exit(f"expected sha256 {expected_sha256}")


def run_demo(testbed: Testbed) -> None:
    cluster = start_cluster(testbed)
    emulator = testbed.start_udp_emulator(
        WORKLOAD_PATH, [server["listen"] for server in cluster.servers.values()],
        "--listen", ",".join(cluster.servers), "--report-interval", 1)
    path, size = testbed.directory / "dashcam.mp4", emulator.workload["upload_bytes"]
    expected_sha256 = write_random_file(path, size)
    print(f"A truck uploads {size / 1e6:.0f} MB of video and a live log to {SERVER_COUNT} servers.")
    print(json.loads(WORKLOAD_PATH.read_text())["description"])
    arguments = ["--json", "--network", "udp", "--server", ",".join(cluster.servers),
                 "--interface", emulator.get_udp_interfaces(),
                 "--credentials", cluster.description["truck_credentials"]]
    truck = testbed.start_haul("send", path, *arguments)
    log = LiveLog(testbed.start_haul("send", "-", "--name", "engine.log", *arguments,
                                     stdin=subprocess.PIPE, bufsize=0))
    killed_server = follow_upload(cluster, emulator, truck, log)
    if truck.wait() != 0 or not killed_server:
        sys.exit(f"expected an upload that outlasts its server: {truck.describe()}")
    log.stream.close()
    completion = log.sender.wait_for_event("completed")
    print(f"\nThe log's {completion['size'] / 1e3:.0f} kB took "
          f"{completion['link_bytes'] / 1e3:.0f} kB on the links.")

    for server in cluster.servers.values():
        if server is not killed_server:
            verify_file(testbed, cluster, server, path.name, expected_sha256)
            verify_file(testbed, cluster, server, "engine.log",
                        hashlib.sha256(log.content).hexdigest())
    print("Both files are saved intact.")


def main() -> None:
    with tempfile.TemporaryDirectory(prefix="haul-demo-") as directory:
        with Testbed(Path(directory)) as testbed:
            run_demo(testbed)


if __name__ == "__main__":
    main()
