"""The implementations that can upload a workload's file."""

import dataclasses
import json
from collections.abc import Callable
from pathlib import Path
from typing import Any

from harness import Process, Testbed, compute_sha256
from harness.kernel import KernelNetwork, open_kernel_network
from harness.kernel_endpoint import RECEIVER_PORT
from harness.prefix_monitor import PrefixMonitor
from harness.uploads import open_monitored_route


@dataclasses.dataclass
class Setup:
    testbed: Testbed
    workload: dict[str, Any]  # With absolute trace paths.
    upload_paths: list[Path]  # Alone in their directory. The peers upload only one file.
    receive_buffer_bytes: int | None


@dataclasses.dataclass
class ReadyUpload:
    network: KernelNetwork
    start_client: Callable[[], Process]
    # Of what the server holds for each upload path, given the finished client.
    fetch_hashes: Callable[[Process], list[str]]
    prefix_monitor: PrefixMonitor | None = None
    server: Process | None = None  # Set if the workload's host_pauses apply to it and the client.


@dataclasses.dataclass(frozen=True)
class HaulContender:
    """`send`, or the agent, which drains the same bytes as a queue of mixed files."""

    binary: Path
    arguments: tuple[str, ...] = ()
    is_agent: bool = False
    link_policy: str = "any"  # The agent's. Under prefer_unmetered, every link is metered.

    def format_agent_config(self, workload: dict[str, Any]) -> str:
        text = f'[[rule]]\npattern = "*"\nlinks = "{self.link_policy}"\n'
        if self.link_policy == "prefer_unmetered":
            text += "".join(f"[link.{path['name']}]\nmetered = true\n"
                            for path in workload["paths"])
        return text

    def prepare_upload(self, setup: Setup) -> ReadyUpload:
        setup.testbed.binary = self.binary
        size = setup.receive_buffer_bytes
        route = open_monitored_route(setup.testbed, "packet", setup.workload,
                                     ["--receive-buffer", size] if size else [])
        assert route.client_namespace and route.server.namespace and route.emulator
        setup.testbed.get_credentials("truck")

        config_path = setup.testbed.make_path("agent.toml")
        config_path.write_text(self.format_agent_config(setup.workload))

        def start_client() -> Process:
            if not self.is_agent:
                return route.start_send(*setup.upload_paths, *self.arguments)
            return route.start_client(
                "agent", "--once", "--spool-dir", setup.upload_paths[0].parent,
                "--state-dir", setup.testbed.make_path("state"), "--config", config_path,
                *self.arguments)

        return ReadyUpload(
            KernelNetwork(setup.testbed, route.client_namespace, route.server.namespace,
                          route.emulator),
            start_client,
            lambda _: [route.server.fetch_sha256(path.name) for path in setup.upload_paths],
            route.prefix_monitor, route.server.process)


@dataclasses.dataclass(frozen=True)
class PipeContender:
    """`haul pipe` with TLS, which does not sync to disk."""

    def prepare_upload(self, setup: Setup) -> ReadyUpload:
        testbed = setup.testbed
        network = open_kernel_network(testbed, setup.workload)
        server = f"{network.emulator.servers[0]}:{RECEIVER_PORT}"
        credentials = testbed.get_credentials("truck")
        listener = testbed.start_haul("pipe", "--listen", server, "--credentials",
                                      testbed.get_credentials("server"), namespace=network.server)
        listener.wait_while_running(lambda: "listening" in listener.read_stderr(), "the listener")

        def start_client() -> Process:
            (upload_path,) = setup.upload_paths
            with upload_path.open("rb") as file:
                return testbed.start_haul("pipe", "--server", server, "--credentials", credentials,
                                          namespace=network.client, stdin=file)

        def fetch_hashes(_client: Process) -> list[str]:
            listener.wait()
            return [compute_sha256(listener.stdout_path)]

        return ReadyUpload(network, start_client, fetch_hashes)


@dataclasses.dataclass(frozen=True)
class SimulatedContender:
    """`haul simulate`, to check the simulation against real packets."""


@dataclasses.dataclass(frozen=True)
class KernelContender:
    """Without TLS or fsync. Plain TCP uses the path whose ideal time alone is the shortest."""

    is_multipath: bool
    algorithm: str
    sysctls: dict[str, object] = dataclasses.field(default_factory=dict)

    def prepare_upload(self, setup: Setup) -> ReadyUpload:
        network = open_kernel_network(setup.testbed, setup.workload)
        sysctls = dict(self.sysctls)
        if size := setup.receive_buffer_bytes:
            # As SO_RCVBUF does, since the kernel charges its own overhead to the buffer.
            sysctls["net.ipv4.tcp_rmem"] = f"4096 {2 * size} {2 * size}"
        if sysctls:
            network.client.set_sysctls(sysctls)
            network.server.set_sysctls(sysctls)
        if self.is_multipath:
            network.enable_subflows()
        network.start_receiver(self.is_multipath)
        (upload_path,) = setup.upload_paths
        interface = "" if self.is_multipath else select_best_path(setup)
        return ReadyUpload(
            network,
            lambda: network.start_upload(upload_path, self.is_multipath, self.algorithm, interface),
            lambda client: [client.wait_for_event("completed")["sha256"]])


@dataclasses.dataclass(frozen=True)
class QuicContender:
    """A multipath QUIC uploader, without fsync, and without middleboxes since they drop UDP.

    `directory` has certificate.pem, key.pem and the program `uploader`, with the commands
    `receive ADDRESS OUTPUT CERTIFICATE KEY` and `send ADDRESS FILE SOURCE_ADDRESS,...`.
    """

    directory: Path

    def prepare_upload(self, setup: Setup) -> ReadyUpload:
        testbed = setup.testbed
        paths = [path | {"middleboxes": []} for path in setup.workload["paths"]]
        network = open_kernel_network(testbed, setup.workload | {"paths": paths})
        addresses = network.emulator.client_addresses
        for table, (name, address) in enumerate(addresses.items(), 100):
            network.client.run_ip(f"rule add from {address} table {table}")
            network.client.run_ip(f"route add default dev {name} table {table}")
        program, server = self.directory / "uploader", network.emulator.servers[0]
        output_path = testbed.make_path("received.bin")
        receiver = testbed.start_process("quic-receive", [
            program, "receive", server, output_path, self.directory / "certificate.pem",
            self.directory / "key.pem"], network.server)
        receiver.wait_while_running(lambda: server in network.server.run_command("ss", "-uln"),
                                    "the QUIC socket")
        (upload_path,) = setup.upload_paths
        return ReadyUpload(
            network,
            lambda: testbed.start_process("quic-send", [
                program, "send", server, upload_path, ",".join(addresses.values())],
                network.client),
            lambda _: [compute_sha256(output_path)])


def select_best_path(setup: Setup) -> str:
    def compute_ideal_seconds(path: dict[str, Any]) -> float:
        flows = [flow for flow in setup.workload.get("competing_flows") or []
                 if flow["path"] == path["name"]]
        workload = setup.workload | {"paths": [path], "competing_flows": flows}
        result = setup.testbed.run_haul("emulate", setup.testbed.write_workload(workload),
                                        "--check", "--json")
        return float(json.loads(result.stdout)["ideal_seconds"] or "inf")
    return str(min(setup.workload["paths"], key=compute_ideal_seconds)["name"])


COMMON_TUNING: dict[str, object] = {
    "net.mptcp.stale_loss_cnt": 1,
    "net.ipv4.tcp_rmem": "4096 16777216 67108864",
    "net.ipv4.tcp_mtu_probing": 1,
    "net.ipv4.tcp_mtu_probe_floor": 1200,
}
# tcp_rto_max_ms needs Linux 6.15.
TIMER_TUNING = COMMON_TUNING | {"net.ipv4.tcp_rto_max_ms": 1000, "net.ipv4.tcp_retries2": 60}
BUFFER_TUNING = COMMON_TUNING | {"net.ipv4.tcp_wmem": "4096 8388608 33554432"}

KERNEL_CONTENDERS = {
    "mptcp-bbr": KernelContender(True, "bbr"),
    "mptcp-bbr-timers": KernelContender(True, "bbr", TIMER_TUNING),
    "mptcp-bbr-buffers": KernelContender(True, "bbr", BUFFER_TUNING),
    "mptcp-cubic": KernelContender(True, "cubic"),
    "mptcp-cubic-timers": KernelContender(True, "cubic", TIMER_TUNING),
    "mptcp-cubic-buffers": KernelContender(True, "cubic", BUFFER_TUNING),
    "mptcp-reno": KernelContender(True, "reno"),
    "tcp-bbr": KernelContender(False, "bbr"),
    "tcp-cubic": KernelContender(False, "cubic"),
    "tcp-reno": KernelContender(False, "reno"),
}

Contender = HaulContender | PipeContender | SimulatedContender | KernelContender | QuicContender
