"""The configuration file, the status and the metrics of a running server."""

import hashlib
import json
import signal
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

from harness.files import write_random_file
from harness.ports import reserve_port
from harness.processes import Process, wait_until
from harness.testbed import Server, Testbed


def fetch_url(url: str) -> tuple[int, str]:
    """Returns the HTTP status and the body; the status is 0 if nothing listens."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(url, timeout=30) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except OSError:
        return 0, ""


def generate_slow_content(size: int) -> bytes:
    """The first `size` bytes of slow.bin, which compression cannot shorten."""
    return hashlib.shake_128().digest(size)


class MonitoredServer(Server):
    """A running server on the udp network, with a configuration file and a metrics listener."""

    def __init__(self, testbed: Testbed, config: str = "", *arguments: object,
                 name: str = "server-1", **options: Any) -> None:
        self.config_path = testbed.make_path("server.toml")
        self.config_path.write_text(config)
        self.metrics_address = f"127.0.0.1:{reserve_port()}"
        super().__init__(testbed, ["--config", self.config_path, "--metrics-listen",
                                   self.metrics_address, *arguments], **options)
        self.arguments[self.arguments.index("--credentials") + 1] = testbed.get_credentials(
            "server", name)
        self.start()

    def fetch_path(self, path: str) -> tuple[int, str]:
        return fetch_url(f"http://{self.metrics_address}{path}")

    def fetch_status(self) -> dict[str, Any]:
        result = self.run_admin("status", "--json")
        if result.returncode != 0:
            raise RuntimeError(f"haul status failed: {result.stderr}")
        return dict(json.loads(result.stdout))

    def fetch_metrics(self) -> dict[str, float]:
        """By series, without the prefix: 'fallbacks_total{cause="unmapped_data"}'."""
        lines = [line.rsplit(" ", 1) for line in self.fetch_path("/metrics")[1].splitlines()
                 if line.startswith("haul_")]
        return {series.removeprefix("haul_"): float(value) for series, value in lines}

    def wait_for_metric(self, series: str, minimum: float = 1) -> None:
        wait_until(lambda: self.fetch_metrics().get(series, 0) >= minimum, f"{series} >= {minimum}")

    def reload(self, config: str | None = None) -> bool:
        """Replaces the file if `config` is given. Returns whether the server accepted it."""
        if config is not None:
            self.config_path.write_text(config)
        reload_count = self.fetch_metrics()["config_reloads_total"]
        self.process.send_signal(signal.SIGHUP)
        self.wait_for_metric("config_reloads_total", reload_count + 1)
        return self.fetch_metrics()["config_last_reload_successful"] == 1

    def start_send(self, *arguments: object, credentials: Path | None = None,
                   address: str | None = None) -> Process:
        return self.testbed.start_haul(
            "send", "--json", "--network", "udp", "--server", address or self.address,
            "--credentials", credentials or self.testbed.get_credentials("truck"), *arguments)

    def start_slow_send(self, path_count: int = 1, size: int = 60_000_000,
                        credentials: Path | None = None) -> Process:
        """Sends slow.bin at 4 Mbit/s per path. Returns after a commit."""
        paths = [{"name": f"path{index}", "rate_mbit": 4, "rtt_ms": 10}
                 for index in range(path_count)]
        emulator = self.testbed.start_udp_emulator({"paths": paths}, [self.address])
        path = self.testbed.make_path("source") / "slow.bin"
        path.parent.mkdir()
        path.write_bytes(generate_slow_content(size))
        client = self.start_send(path, "--interface", emulator.get_udp_interfaces(),
                                 credentials=credentials, address=emulator.servers[0])
        client.wait_for_event("committed", lambda event: event["committed_offset"] > 0)
        return client

    def send_file(self, name: str = "file.bin", size: int = 1000, seed: int = 1,
                  credentials: Path | None = None) -> Process:
        """Sends random bytes, and returns the client after its exit."""
        path = self.testbed.make_path("source") / name
        write_random_file(path, size, seed)
        client = self.start_send(path, credentials=credentials)
        client.wait()
        return client

    def save_file(self, name: str = "file.bin", size: int = 1000, seed: int = 1,
                  credentials: Path | None = None) -> str:
        """As send_file, but requires success and returns the SHA-256."""
        return str(self.send_file(name, size, seed, credentials)
                   .wait_for_event("completed")["sha256"])


def start_monitored_cluster(testbed: Testbed, config: str = "",
                            is_routable: bool = True) -> list[MonitoredServer]:
    """Returns three ready servers with a fixed map.

    Without `is_routable`, the map has unused ports, so a truck keeps the address that it is given.
    """
    ports = {f"server-{number}": reserve_port() for number in (1, 2, 3)}
    map_path = testbed.make_path("map.json")
    map_path.write_text(json.dumps({"servers": [
        {"name": name, "listen": f"127.0.0.1:{port if is_routable else reserve_port()}",
         "peer": f"127.0.0.1:{reserve_port()}"}
        for name, port in ports.items()]}))
    servers = [MonitoredServer(testbed, config, "--cluster-map", map_path, name=name, port=port)
               for name, port in ports.items()]
    for server in servers:
        server.wait_for_metric("ready")
    return servers
