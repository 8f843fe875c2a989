"""Pipes in namespaces, fed in steps so that a test can change the network in between."""

import random
import subprocess
import sys
from pathlib import Path

from harness.namespaces import Namespace
from harness.processes import Process, wait_until
from harness.testbed import Testbed

PORT = 4450
SERVER_V4 = "10.2.0.2"
SERVER_V6 = "2001:db8:2::2"
KERNEL_STREAM = [sys.executable, Path(__file__).with_name("kernel_stream.py")]


class Topology:
    """The client's ethINDEX has 10.1.INDEX.2 and 2001:db8:1:INDEX::2, and leads to a router."""

    def __init__(self, testbed: Testbed, link_count: int = 3, has_ipv6: bool = False) -> None:
        self.testbed = testbed
        self.link_count = link_count
        self.has_ipv6 = has_ipv6
        self.client = testbed.create_namespace("client")
        self.router = testbed.create_namespace("router")
        self.server = testbed.create_namespace("server")
        self.router.set_sysctls({"net.ipv4.ip_forward": 1})
        if has_ipv6:
            self.router.set_sysctls({"net.ipv6.conf.all.forwarding": 1})
            for namespace in (self.client, self.router, self.server):
                namespace.set_sysctls({"net.ipv6.conf.default.accept_dad": 0})
        self._connect_to_router(self.server, "eth0", "server", "10.2.0", "2001:db8:2", 1)
        for index in range(link_count):
            self.add_client_link(index)

    def add_client_link(self, index: int) -> None:
        self._connect_to_router(self.client, f"eth{index}", f"client{index}", f"10.1.{index}",
                                f"2001:db8:1:{index}", index + 1)

    def _connect_to_router(self, host: Namespace, name: str, router_name: str, v4_subnet: str,
                           v6_subnet: str, metric: int) -> None:
        host.connect_veth(name, f"{v4_subnet}.2/24", self.router, router_name, f"{v4_subnet}.1/24")
        host.run_ip(f"route add default via {v4_subnet}.1 metric {metric}")
        if self.has_ipv6:
            self.router.run_ip(f"address add {v6_subnet}::1/64 dev {router_name}")
            host.run_ip(f"address add {v6_subnet}::2/64 dev {name}")
            host.run_ip(f"route add default via {v6_subnet}::1 metric {metric}")

    def segment_client_frames(self) -> None:
        """As a physical device does; veth passes offloaded frames on whole, without checksums."""
        for index in range(self.link_count):
            self.client.run_command("ethtool", "--offload", f"eth{index}", "tx", "off")

    def get_sent_bytes(self, index: int) -> int:
        return int(self.client.run_command("cat", f"/sys/class/net/eth{index}/statistics/tx_bytes"))

    def start_haul_listener(self, host: str = SERVER_V4, timeout_s: float = 61) -> Process:
        return self._wait_for_listener(self.testbed.start_haul(
            "pipe", "--plaintext", "--listen", format_address(host), "--timeout", timeout_s,
            namespace=self.server))

    def start_kernel_listener(self, host: str = SERVER_V4, mode: str = "listen") -> Process:
        return self._wait_for_listener(self.testbed.start_process(
            "kernel", [*KERNEL_STREAM, mode, host, PORT], self.server))

    def start_haul_client(self, *arguments: object, host: str = SERVER_V4) -> Process:
        return self.testbed.start_haul("pipe", "--plaintext", "--server", format_address(host),
                                       *arguments, namespace=self.client, stdin=subprocess.PIPE)

    def start_kernel_client(self, host: str = SERVER_V4, mode: str = "connect") -> Process:
        return self.testbed.start_process("kernel", [*KERNEL_STREAM, mode, host, PORT],
                                          self.client, stdin=subprocess.PIPE)

    @staticmethod
    def _wait_for_listener(process: Process) -> Process:
        is_haul = "pipe" in process.command
        process.wait_while_running(
            lambda: "listening" in process.read_stderr() if is_haul else process.is_listening(PORT),
            "the listener")
        return process


def format_address(host: str) -> str:
    return f"[{host}]:{PORT}" if ":" in host else f"{host}:{PORT}"


class Transfer:
    """Writes random bytes to the stdin of `client`, and expects them on the stdout of `output`."""

    def __init__(self, client: Process, listener: Process, output: Process | None = None) -> None:
        self.client = client
        self.listener = listener
        self.output = output or listener
        self._content = bytearray()
        self._generator = random.Random(1)

    def write_bytes(self, size: int) -> None:
        assert self.client.popen.stdin is not None
        block = self._generator.randbytes(size)
        self._content += block
        self.client.popen.stdin.write(block)
        self.client.popen.stdin.flush()

    def send_bytes(self, size: int) -> None:
        """Returns when they have arrived."""
        self.write_bytes(size)
        self.client.wait_while_running(
            lambda: self.output.stdout_path.stat().st_size >= len(self._content), "the delivery")

    def finish(self) -> None:
        assert self.client.popen.stdin is not None
        self.client.popen.stdin.close()
        assert self.client.wait(60) == 0, self.client.describe()
        assert self.listener.wait(60) == 0, self.listener.describe()
        is_intact = self.output.stdout_path.read_bytes() == self._content
        assert is_intact, "the output differs from the input"


def wait_for_counter(namespace: Namespace, name: str, minimum: int) -> None:
    wait_until(lambda: namespace.read_counters()[name] >= minimum, f"{name} >= {minimum}", 30)
