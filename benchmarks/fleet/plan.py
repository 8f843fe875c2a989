"""The hosts of a fleet benchmark, and the commands that run on them."""

import dataclasses
import json
import socket
import subprocess
from collections.abc import Sequence
from pathlib import Path

LISTEN_PORT = 4450
ADMIN_PORT = 4451
PEER_PORT = 4452
METRICS_PORT = 4453
BUCKET_PORT = 4454
ETCD_CLIENT_PORT = 4455
ETCD_PEER_PORT = 4456
SINK_PORT = 4457
ZONE_COUNT = 3


def resolve_address(host: str, port: int) -> str:
    return f"{socket.gethostbyname(host)}:{port}"


def get_server_name(index: int) -> str:
    return f"server-{index}"


@dataclasses.dataclass
class Plan:
    """Server N is in zone N modulo 3. Every host needs a copy of `directory`."""

    directory: Path
    binary: Path
    servers: list[str]
    etcd: list[str]
    bucket: str

    @classmethod
    def load(cls, directory: Path, binary: Path) -> "Plan":
        return cls(directory, binary, **json.loads((directory / "plan.json").read_text()))

    def write_directory(self) -> None:
        """Stores the hosts, and issues the credentials."""
        self.directory.mkdir(parents=True)
        hosts = {"servers": self.servers, "etcd": self.etcd, "bucket": self.bucket}
        (self.directory / "plan.json").write_text(json.dumps(hosts))
        self._run_haul("credentials", "init", "--dir", self.directory / "ca")
        identities = [("server", get_server_name(index)) for index in range(len(self.servers))]
        for role, name in [*identities, ("operator", "operator")]:
            self.issue_credentials(role, name, self.directory / name)

    def issue_credentials(self, role: str, name: str, output_directory: Path) -> None:
        self._run_haul("credentials", "issue", "--dir", self.directory / "ca", "--role", role,
                       "--name", name, "--output", output_directory)

    def list_addresses(self, port: int, server_count: int) -> list[str]:
        return [resolve_address(host, port) for host in self.servers[:server_count]]

    def build_bucket_command(self) -> list[object]:
        return ["redis-server", "--bind", socket.gethostbyname(self.bucket), "--port", BUCKET_PORT,
                "--protected-mode", "no", "--save", ""]

    def list_etcd_urls(self, port: int = ETCD_CLIENT_PORT) -> list[str]:
        return [f"http://{resolve_address(host, port)}" for host in self.etcd]

    def initialize_cluster(self, server_count: int, output_directory: Path) -> None:
        servers = [{"name": get_server_name(index), "zone": f"zone-{index % ZONE_COUNT}",
                    "listen": resolve_address(host, LISTEN_PORT),
                    "peer": resolve_address(host, PEER_PORT)}
                   for index, host in enumerate(self.servers[:server_count])]
        map_path = output_directory / "map.json"
        map_path.write_text(json.dumps({"servers": servers}))
        self._run_haul("cluster", "init", "--etcd", ",".join(self.list_etcd_urls()),
                       "--map", map_path)

    def build_etcd_command(self, index: int, data_directory: Path) -> list[object]:
        client_url = self.list_etcd_urls()[index]
        peer_urls = self.list_etcd_urls(ETCD_PEER_PORT)
        members = ",".join(f"etcd-{member}={url}" for member, url in enumerate(peer_urls))
        return ["etcd", "--name", f"etcd-{index}", "--data-dir", data_directory,
                "--listen-client-urls", client_url, "--advertise-client-urls", client_url,
                "--listen-peer-urls", peer_urls[index],
                "--initial-advertise-peer-urls", peer_urls[index], "--initial-cluster", members]

    def build_server_command(self, index: int, data_directory: Path, has_export: bool,
                             settings: Sequence[str]) -> list[object]:
        """`settings` are lines of TOML with dotted keys."""
        lines = list(settings)
        if has_export:
            # All servers must name one endpoint, so each of their hosts runs a sink.
            endpoint = f"127.0.0.1:{SINK_PORT}"
            lines.append(f'export.s3 = {{endpoint = "http://{endpoint}", bucket = "fleet", '
                         'access_key_id = "unchecked", secret_access_key = "unchecked"}')
        data_directory.mkdir(parents=True, exist_ok=True)
        config_path = data_directory / "server.toml"
        config_path.write_text("".join(f"{line}\n" for line in lines))
        host = self.servers[index]
        return [self.binary, "serve", "--network", "udp", "--config", config_path,
                "--listen", resolve_address(host, LISTEN_PORT),
                "--admin-listen", resolve_address(host, ADMIN_PORT),
                "--peer-listen", resolve_address(host, PEER_PORT),
                "--metrics-listen", resolve_address(host, METRICS_PORT),
                "--data-dir", data_directory / "store", "--etcd", ",".join(self.list_etcd_urls()),
                "--credentials", self.directory / get_server_name(index)]

    def build_load_command(self, index: int, server_count: int,
                           output_directory: Path) -> list[object]:
        return [self.binary, "load", "--network", "udp", "--json",
                "--server", ",".join(self.list_addresses(LISTEN_PORT, server_count)),
                "--admin", ",".join(self.list_addresses(ADMIN_PORT, server_count)),
                "--operator-credentials", self.directory / "operator",
                "--ca-dir", self.directory / "ca", "--truck-prefix", f"load{index}-",
                "--record", output_directory / f"records-{index}.jsonl"]

    def _run_haul(self, *arguments: object) -> None:
        subprocess.run([str(part) for part in (self.binary, *arguments)], check=True,
                       stdout=subprocess.DEVNULL)
