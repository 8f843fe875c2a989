"""A cluster that `haul cluster up` runs."""

import contextlib
import json
import os
import select
import shutil
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness.files import compute_sha256, write_random_file
from harness.processes import Process, wait_until
from harness.testbed import Testbed

# One element of "servers" or "spares" in cluster.json.
ServerEntry = dict[str, Any]


def find_restart_evidence(process_id: int) -> Path:
    """The file in /dev/shm with the position of the server's store."""
    paths = [link.resolve() for link in Path(f"/proc/{process_id}/fd").iterdir()]
    [path] = [path for path in paths if path.parent == Path("/dev/shm") and path.is_file()]
    return path


class LocalCluster:
    """Starts at construction. `config` is the TOML of every server."""

    def __init__(self, testbed: Testbed, server_count: int, *arguments: object,
                 config: str = "") -> None:
        self.testbed = testbed
        self.directory = testbed.make_path("cluster")
        self.config_path = testbed.make_path("server.toml")
        self.config_path.write_text(config)
        self.arguments = ["cluster", "up", "--servers", server_count, "--dir", self.directory,
                          "--config", self.config_path, *arguments]
        testbed.authority_directory = self.directory / "ca"
        # The SHA-256 of each completed upload, by truck and name.
        self.saved_files: dict[tuple[str, str], str] = {}
        self.launcher: Process
        self.servers: list[ServerEntry]
        self.spares: list[ServerEntry]
        self.start()

    def start(self) -> None:
        self.launcher = self.testbed.start_haul(*self.arguments)
        self.launcher.wait_while_running(lambda: "is ready" in self.launcher.read_stdout(),
                                         "the cluster")
        description = json.loads((self.directory / "cluster.json").read_text())
        self.servers, self.spares = description["servers"], description.get("spares", [])

    def kill_server(self, server: ServerEntry) -> None:
        self.end_server(server, signal.SIGKILL)

    def end_server(self, server: ServerEntry, signal_number: int) -> None:
        # A dying process resets its connections before it has released all of its ports.
        with open(os.pidfd_open(server["pid"]), "rb", buffering=0) as exit_notifier:
            poller = select.poll()
            poller.register(exit_notifier, select.POLLIN)
            os.kill(server["pid"], signal_number)
            wait_until(lambda: poller.poll(0), "the server to end")

    def reboot_host(self, server: ServerEntry) -> None:
        """Kills the server, and deletes the evidence that its disk is no backup."""
        path = find_restart_evidence(server["pid"])
        self.kill_server(server)
        path.unlink()

    @contextlib.contextmanager
    def pause_server(self, server: ServerEntry) -> Iterator[None]:
        os.kill(server["pid"], signal.SIGSTOP)
        yield
        os.kill(server["pid"], signal.SIGCONT)

    def restart_server(self, server: ServerEntry) -> None:
        process = self.testbed.start_process(server["name"], server["command"])
        server["pid"] = process.pid
        process.wait_while_running(lambda: self.read_status(server).get("ready"), "readiness")

    def run_admin(self, server: ServerEntry, command: str,
                  *arguments: object) -> subprocess.CompletedProcess[str]:
        return self.testbed.run_haul(command, "--admin", server["admin"],
                                     "--credentials", self.directory / "operator", *arguments)

    def read_status(self, server: ServerEntry) -> dict[str, Any]:
        """Empty if the server does not answer."""
        return dict(json.loads(self.run_admin(server, "status", "--json").stdout or "{}"))

    def read_metric(self, server: ServerEntry, name: str) -> int:
        return int(self.read_status(server)["metrics"][name])

    def save_files(self, entry: ServerEntry, truck_count: int, size: int = 50_000) -> None:
        """Saves one new file from each of the first `truck_count` trucks."""
        senders: dict[tuple[str, Path], Process] = {}
        for truck in (f"truck-{index}" for index in range(truck_count)):
            path = self.testbed.make_path("file")
            write_random_file(path, size, seed=len(self.saved_files) + len(senders))
            senders[truck, path] = self.testbed.start_haul(
                "send", path, "--network", "udp", "--server", entry["listen"],
                "--credentials", self.testbed.get_credentials("truck", truck))
        for (truck, path), sender in senders.items():
            assert sender.wait() == 0, sender.describe()
            self.saved_files[truck, path.name] = compute_sha256(path)

    def leave_one_copy(self) -> tuple[ServerEntry, ServerEntry, ServerEntry]:
        """Saves a file on two replicas, kills all three, and deletes one of the two copies."""
        self.save_files(self.servers[0], 1)
        self.wait_for_stored_bytes(self.servers, 3 * 50_000)
        intact, wiped, stale = (server for server in self.servers
                                if self.read_metric(server, "stored_bytes"))
        self.kill_server(stale)
        self.save_files(intact, 1)
        self.kill_server(intact)
        self.kill_server(wiped)
        shutil.rmtree(wiped["data_dir"])
        return intact, wiped, stale

    def check_saved_files(self, server: ServerEntry) -> None:
        """Lists and reads every saved file through `server`."""
        listing = self.run_admin(server, "list", "--json")
        assert listing.returncode == 0, listing.stderr
        assert self.saved_files == {(entry["truck"], entry["name"]): entry["sha256"]
                                    for entry in map(json.loads, listing.stdout.splitlines())}
        for (truck, name), sha256 in self.saved_files.items():
            reader = self.testbed.start_haul("get", "--admin", server["admin"], "--truck", truck,
                                             "--credentials", self.directory / "operator", name)
            assert reader.wait() == 0, reader.describe()
            assert compute_sha256(reader.stdout_path) == sha256

    def wait_for_stored_bytes(self, servers: list[ServerEntry], byte_count: int) -> None:
        wait_until(lambda: byte_count == sum(self.read_metric(server, "stored_bytes")
                                             for server in servers),
                   f"{byte_count} stored bytes")
