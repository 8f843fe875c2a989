"""The kernel's TCP and Multipath TCP across the emulator's TUN devices."""

import dataclasses
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from harness import kernel_endpoint
from harness.namespaces import Namespace
from harness.processes import Process
from harness.testbed import Emulator, Testbed, WorkloadSource


@dataclasses.dataclass
class KernelNetwork:
    testbed: Testbed
    client: Namespace
    server: Namespace
    emulator: Emulator

    def start_endpoint(self, namespace: Namespace, *arguments: object, **options: Any) -> Process:
        return self.testbed.start_process(
            "kernel", [sys.executable, "-I", kernel_endpoint.__file__, *arguments], namespace,
            **options)

    def enable_subflows(self) -> None:
        for namespace in (self.client, self.server):
            namespace.run_ip("mptcp limits set subflows 8")
        for name, address in self.emulator.client_addresses.items():
            self.client.run_ip(f"mptcp endpoint add {address} dev {name} subflow")

    def start_receiver(self, is_multipath: bool) -> None:
        flags = ["--multipath"] if is_multipath else []
        self.start_endpoint(self.server, *flags, "serve").wait_for_event("ready")

    def start_upload(self, path: Path, is_multipath: bool, algorithm: str = "",
                     interface: str = "") -> Process:
        """The process reports the receiver's `sha256` in the event `completed`."""
        flags = ["--multipath"] if is_multipath else []
        return self.start_endpoint(self.client, *flags, "upload", self.emulator.servers[0], path,
                                   f"--algorithm={algorithm}", f"--interface={interface}")


def open_kernel_network(testbed: Testbed, workload: WorkloadSource,
                        *emulator_arguments: object) -> KernelNetwork:
    client, server = testbed.create_namespace("client"), testbed.create_namespace("server")
    emulator = testbed.start_tun_emulator(workload, client, server, "--measure-port",
                                          kernel_endpoint.RECEIVER_PORT, *emulator_arguments)
    return KernelNetwork(testbed, client, server, emulator)


class CompetingFlows:
    """A workload's `competing_flows`. They start at once or with the client's first packet."""

    def __init__(self, network: KernelNetwork, flows: Sequence[dict[str, str]],
                 starts_immediately: bool) -> None:
        network.start_endpoint(network.server, "serve", "--discard").wait_for_event("ready")
        self.process = network.start_endpoint(
            network.client, "compete", *(["--immediately"] if starts_immediately else []),
            network.emulator.servers[0],
            *(f"{flow['path']}:{flow.get('congestion_control', 'cubic')}" for flow in flows),
            stdin=subprocess.PIPE, bufsize=0)
        self.process.wait_for_event("ready")
        self._sample_count = 0

    def get_acknowledged_bytes(self) -> list[int]:
        assert self.process.popen.stdin is not None
        self._sample_count += 1
        name = f"sample-{self._sample_count}"
        self.process.popen.stdin.write(f"{name}\n".encode())
        return list(self.process.wait_for_event(name)["acknowledged_bytes"])
