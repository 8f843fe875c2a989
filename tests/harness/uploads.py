"""A truck, a network and a server, connected for an upload."""

import dataclasses
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from harness.files import write_random_file
from harness.namespaces import Namespace
from harness.ports import reserve_port
from harness.prefix_monitor import PrefixMonitor
from harness.processes import Event, Process
from harness.testbed import Emulator, Server, Testbed, WorkloadSource

# Inside a namespace, every port is free.
NAMESPACE_PORT = 4450


@dataclasses.dataclass
class Route:
    """A running server, and the way to it."""

    testbed: Testbed
    server: Server
    # --network, --server and --interface.
    client_arguments: list[object]
    client_namespace: Namespace | None = None
    emulator: Emulator | None = None
    prefix_monitor: PrefixMonitor | None = None

    def start_client(self, command: str, *arguments: object,
                     credentials: Path | None = None, **options: Any) -> Process:
        """Starts `send` or `agent` as truck-1, unless `credentials` are given."""
        return self.testbed.start_haul(
            command, *self.client_arguments,
            "--credentials", credentials or self.testbed.get_credentials("truck"), *arguments,
            namespace=self.client_namespace, **options)

    def start_send(self, *arguments: object, credentials: Path | None = None) -> Process:
        return self.start_client("send", "--json", *arguments, credentials=credentials)


def open_route(testbed: Testbed, network: str = "udp", workload: WorkloadSource | None = None,
               server_arguments: Sequence[object] = (),
               emulator_arguments: Sequence[object] = ()) -> Route:
    """Starts a server, behind the emulator if `workload` is given.

    The udp network runs on loopback. The packet network runs in namespaces: over TUN devices with
    a workload, and over three routed veth links without one.
    """
    if network == "udp":
        server = testbed.start_server(*server_arguments)
        if workload is None:
            return Route(testbed, server, ["--network", "udp", "--server", server.address])
        emulator = testbed.start_udp_emulator(workload, [server.address], *emulator_arguments)
        return Route(testbed, server, ["--network", "udp", "--server", emulator.servers[0],
                                       "--interface", emulator.get_udp_interfaces()],
                     emulator=emulator)
    client_namespace = testbed.create_namespace("client")
    server_namespace = testbed.create_namespace("server")
    tun_emulator = None
    if workload is None:
        host = connect_through_router(testbed, client_namespace, server_namespace)
    else:
        tun_emulator = testbed.start_tun_emulator(
            workload, client_namespace, server_namespace, "--measure-port", NAMESPACE_PORT,
            *emulator_arguments)
        host = tun_emulator.servers[0]
    server = testbed.start_server(*server_arguments, network="packet", host=host,
                                  port=NAMESPACE_PORT, namespace=server_namespace)
    interfaces = ["--interface", ",".join(tun_emulator.client_addresses)] if tun_emulator else []
    return Route(testbed, server, ["--server", server.address, *interfaces], client_namespace,
                 tun_emulator)


def open_monitored_route(testbed: Testbed, network: str, workload: WorkloadSource,
                         server_arguments: Sequence[object] = (),
                         emulator_arguments: Sequence[object] = ()) -> Route:
    """As open_route(), with a prefix monitor."""
    address = f"127.0.0.1:{reserve_port()}"
    route = open_route(testbed, network, workload, [*server_arguments, "--metrics-listen", address],
                       emulator_arguments)
    route.prefix_monitor = PrefixMonitor(testbed, address, route.server.namespace)
    return route


def connect_through_router(testbed: Testbed, client: Namespace, server: Namespace,
                           link_count: int = 3) -> str:
    """Gives the client eth0, eth1, ... with 10.1.INDEX.2, and returns the server's address."""
    router = testbed.create_namespace("router")
    router.set_sysctls({"net.ipv4.ip_forward": 1})
    client.set_sysctls({"net.ipv4.conf.all.rp_filter": 2})
    server.connect_veth("eth0", "10.2.0.2/24", router, "server", "10.2.0.1/24")
    server.run_ip("route add default via 10.2.0.1")
    for index in range(link_count):
        client.connect_veth(f"eth{index}", f"10.1.{index}.2/24", router, f"client{index}",
                            f"10.1.{index}.1/24")
        client.run_ip(f"route add default via 10.1.{index}.1 metric {index + 1}")
    return "10.2.0.2"


@dataclasses.dataclass
class UploadResult:
    exit_code: int | None  # None after the workload's timeout.
    seconds: float  # From the upload's first packet to the client's exit.
    is_intact: bool  # The client succeeded, and the stored file has the right SHA-256.
    workload: Event  # See Emulator.workload.
    statistics: Event  # The emulator's `finished` event.
    client: Process
    longest_gap_s: float | None  # None without a prefix monitor.

    def get_path_bytes(self) -> dict[str, int]:
        return {path["name"]: path["uplink"]["delivered_bytes"]
                for path in self.statistics["paths"]}


def wait_for_exit(client: Process, timeout_s: float) -> int | None:
    """Kills the client and returns None after the timeout."""
    try:
        return client.wait(timeout_s)
    except TimeoutError:
        client.kill()
        return None


def run_upload(route: Route, path: Path, sha256: str, *arguments: object) -> UploadResult:
    """Sends one file through the route's emulator, verifies it and stops the emulator."""
    assert route.emulator is not None
    workload = route.emulator.workload
    client = route.start_send(path, *arguments)
    exit_code = wait_for_exit(client, workload["timeout_s"])
    exit_time = time.monotonic()
    statistics = route.emulator.stop()
    if not route.emulator.process.read_events("started"):
        raise RuntimeError(f"no packet from {client.describe()}")
    is_intact = exit_code == 0 and route.server.fetch_sha256(path.name) == sha256
    longest_gap_s = (route.prefix_monitor.get_longest_gap_s(path.stat().st_size, exit_time)
                     if route.prefix_monitor else None)
    return UploadResult(exit_code, exit_time - route.emulator.get_start_time(), is_intact,
                        workload, statistics, client, longest_gap_s)


def run_workload(testbed: Testbed, workload: WorkloadSource, network: str = "udp") -> UploadResult:
    """Uploads the workload's file. Does not start its competing flows."""
    route = open_monitored_route(testbed, network, workload)
    assert route.emulator is not None
    path = testbed.make_path("upload.bin")
    fields = route.emulator.workload
    return run_upload(route, path, write_random_file(path, fields["upload_bytes"], fields["seed"]))
