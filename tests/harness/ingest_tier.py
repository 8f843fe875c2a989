"""One server or a cluster with a configuration file, for tests of storage and export."""

import json
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from harness.ports import reserve_port
from harness.processes import Event, Process, wait_until
from harness.testbed import DEFAULT_TRUCK, Server, Testbed

SLOW_WORKLOAD = {"upload_bytes": 0, "paths": [{"name": "modem", "rate_mbit": 20, "rtt_ms": 10}]}


def read_status(server: Server) -> Event:
    result = server.run_admin("status", "--json")
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


def list_uploads(server: Server) -> list[Event]:
    result = server.run_admin("list", "--json")
    assert result.returncode == 0, result.stderr
    return [json.loads(line) for line in result.stdout.splitlines()]


class IngestTier:
    """Servers on loopback. More than one form a cluster with a map file.

    With `is_slow`, trucks reach them through the emulator, so an upload takes seconds.
    """

    def __init__(self, testbed: Testbed, config: str, server_count: int = 1, is_slow: bool = False,
                 alias_host: str | None = None, data_directories: Sequence[Path] = (),
                 **options: Any) -> None:
        self.testbed = testbed
        self.config_path = testbed.make_path("server.toml")
        self.config_path.write_text(config)
        self.servers: list[Server] = []
        for index in range(server_count):
            if data_directories:
                options["data_directory"] = data_directories[index]
            self.servers.append(
                Server(testbed, ["--config", self.config_path], thread_count=1, **options))
        self.addresses = [server.address for server in self.servers]
        self.interface_arguments = []
        if is_slow:
            self.emulator = testbed.start_udp_emulator(SLOW_WORKLOAD, self.addresses)
            self.addresses = self.emulator.servers
            self.interface_arguments = ["--interface", self.emulator.get_udp_interfaces()]
        if server_count > 1:
            self._write_map(alias_host)
        self.start()

    def start(self) -> None:
        for server in self.servers:
            server.start()
        wait_until(lambda: all(read_status(server)["ready"] for server in self.servers),
                   "every server to be ready")

    def kill(self) -> None:
        for server in self.servers:
            server.process.kill()

    def restart_with_config(self, config: str) -> None:
        self.kill()
        self.config_path.write_text(config)
        self.start()

    def start_send(self, paths: Sequence[Path], truck: str = DEFAULT_TRUCK) -> Process:
        return self.testbed.start_haul(
            "send", "--json", "--network", "udp", "--server", ",".join(self.addresses),
            *self.interface_arguments,
            "--credentials", self.testbed.get_credentials("truck", truck), "--", *paths)

    def send_files(self, paths: Sequence[Path], truck: str = DEFAULT_TRUCK) -> None:
        client = self.start_send(paths, truck)
        assert client.wait() == 0, client.describe()

    def sum_metric(self, name: str) -> int:
        """Over the running servers."""
        return sum(read_status(server)["metrics"][name]
                   for server in self.servers if server.process.is_running())

    def wait_for_metric(self, name: str, expected_sum: int) -> None:
        wait_until(lambda: self.sum_metric(name) == expected_sum, f"{name} = {expected_sum}")

    def wait_for_warning(self, text: str) -> None:
        def has_warning() -> bool:
            return any(text in warning for server in self.servers if server.process.is_running()
                       for warning in read_status(server)["warnings"])
        wait_until(has_warning, f"a warning with '{text}'")

    def _write_map(self, alias_host: str | None) -> None:
        map_path = self.testbed.make_path("map.json")
        entries: list[dict[str, object]] = []
        for index, server in enumerate(self.servers):
            name, peer_address = f"server-{index}", f"127.0.0.1:{reserve_port()}"
            entries.append({"name": name, "listen": self.addresses[index], "peer": peer_address})
            if alias_host:
                entries[-1]["aliases"] = [f"{alias_host}:{server.address.split(':')[1]}"]
            server.arguments[server.arguments.index("--credentials") + 1] = (
                self.testbed.get_credentials("server", name))
            server.arguments += ["--peer-listen", peer_address, "--cluster-map", map_path]
        map_path.write_text(json.dumps({"servers": entries}))
