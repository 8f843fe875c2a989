"""Starts haul's commands in a scratch directory, and cleans up after them."""

import contextlib
import hashlib
import itertools
import json
import os
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from harness.namespaces import Namespace, run_checked
from harness.ports import reserve_port
from harness.processes import Event, Process

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
DEFAULT_TRUCK = "truck-1"

# A workload file, or the fields of one; `name` may be omitted.
WorkloadSource = Path | dict[str, Any]


def get_default_binary() -> Path:
    return Path(os.environ.get("HAUL_BINARY", REPOSITORY_ROOT / "build/release/haul")).resolve()


class Testbed(contextlib.ExitStack):
    """A context manager that kills its processes and deletes its namespaces on exit."""

    __test__ = False  # Despite its name, pytest must not collect this class.

    def __init__(self, directory: Path, binary: Path | None = None) -> None:
        super().__init__()
        self.directory = directory
        self.binary = binary or get_default_binary()
        # Differs from `binary` when a benchmark runs an older build through today's emulator.
        self.emulator_binary = get_default_binary()
        self.authority_directory = directory / "authority"
        self.processes: list[Process] = []
        self._serial_numbers = itertools.count()
        directory.mkdir(parents=True, exist_ok=True)

    def make_path(self, name: str) -> Path:
        """Returns a path that this testbed has not used."""
        return self.directory / f"{next(self._serial_numbers)}-{name}"

    def start_process(self, name: str, command: Sequence[object],
                      namespace: Namespace | None = None, **options: Any) -> Process:
        command = namespace.wrap_command(command) if namespace else command
        process = Process(command, self.make_path(name), **options)
        self.callback(process.kill)
        self.processes.append(process)
        return process

    def start_haul(self, *arguments: object, namespace: Namespace | None = None,
                   wrapper: Sequence[object] = (), **options: Any) -> Process:
        """`wrapper` is a command, such as strace, that runs haul."""
        return self.start_process(str(arguments[0]), [*wrapper, self.binary, *arguments], namespace,
                                  **options)

    def run_haul(self, *arguments: object, namespace: Namespace | None = None,
                 timeout_s: float = 120, **options: Any) -> subprocess.CompletedProcess[str]:
        """Runs a command to its end, whatever its exit code."""
        process = self.start_haul(*arguments, namespace=namespace, **options)
        return subprocess.CompletedProcess(process.command, process.wait(timeout_s),
                                           process.read_stdout(), process.read_stderr())

    def create_namespace(self, role: str) -> Namespace:
        namespace = Namespace(role)
        self.callback(namespace.delete)
        return namespace

    def get_credentials(self, role: str, name: str | None = None) -> Path:
        """Issues them on first use, from this testbed's authority. `name` defaults to ROLE-1."""
        name = name or f"{role}-1"
        output_directory = self.directory / f"credentials-{role}-{name}"
        if not self.authority_directory.exists():
            run_checked([self.binary, "credentials", "init", "--dir", self.authority_directory])
        if not output_directory.exists():
            run_checked([self.binary, "credentials", "issue", "--dir", self.authority_directory,
                         "--role", role, "--name", name, "--output", output_directory])
        return output_directory

    def write_workload(self, workload: WorkloadSource) -> Path:
        if isinstance(workload, Path):
            return workload
        path = self.make_path("workload.json")
        path.write_text(json.dumps({"name": "test"} | workload))
        return path

    def start_server(self, *arguments: object, **options: Any) -> "Server":
        """Returns when the server listens. `options` are those of Server."""
        server = Server(self, arguments, **options)
        server.start()
        return server

    def start_udp_emulator(self, workload: WorkloadSource, servers: Sequence[str],
                           *arguments: object) -> "Emulator":
        return Emulator(self, workload, ["--server", ",".join(servers), *arguments])

    def start_tun_emulator(self, workload: WorkloadSource, client: Namespace, server: Namespace,
                           *arguments: object) -> "Emulator":
        return Emulator(self, workload, ["--client-namespace", client.name,
                                         "--server-namespace", server.name, *arguments])


class Server:
    """A `haul serve` process. After it ends, start() runs it again on the same data."""

    def __init__(self, testbed: Testbed, arguments: Sequence[object] = (), network: str = "udp",
                 host: str = "127.0.0.1", port: int | None = None,
                 namespace: Namespace | None = None, data_directory: Path | None = None,
                 thread_count: int = 2) -> None:
        self.testbed = testbed
        self.namespace = namespace
        self.address = f"{host}:{port or reserve_port()}"
        self.admin_port = reserve_port()
        self.admin_address = f"127.0.0.1:{self.admin_port}"
        self.data_directory = data_directory or testbed.make_path("data")
        thread_arguments = [] if "--threads" in arguments else ["--threads", thread_count]
        self.arguments = [
            "--network", network, "--listen", self.address, "--admin-listen", self.admin_address,
            "--data-dir", self.data_directory, "--credentials", testbed.get_credentials("server"),
            *thread_arguments, *arguments]
        self.process: Process

    def start(self) -> None:
        self.process = self.testbed.start_haul("serve", *self.arguments, namespace=self.namespace)
        self.process.wait_while_running(lambda: self.process.is_listening(self.admin_port),
                                        "the admin listener")

    def get_admin_arguments(self) -> list[object]:
        return ["--admin", self.admin_address,
                "--credentials", self.testbed.get_credentials("operator")]

    def run_admin(self, command: str, *arguments: object) -> subprocess.CompletedProcess[str]:
        """Runs a command such as "get" or "fleet status" as an operator."""
        return self.testbed.run_haul(*command.split(), *self.get_admin_arguments(), *arguments,
                                     namespace=self.namespace)

    def fetch_sha256(self, name: str, *arguments: object, truck: str = DEFAULT_TRUCK) -> str:
        """Hashes the output of `haul get` without storing it."""
        process = self.testbed.start_haul(
            "get", *self.get_admin_arguments(), "--truck", truck, *arguments, "--", name,
            namespace=self.namespace, stdout=subprocess.PIPE)
        assert process.popen.stdout is not None
        digest = hashlib.sha256()
        with process.popen.stdout as stream:
            while block := stream.read(1 << 20):
                digest.update(block)
        if process.wait() != 0:
            raise RuntimeError(f"failed: {process.describe()}")
        return digest.hexdigest()


class Emulator:
    """A `haul emulate` process that is ready for packets."""

    def __init__(self, testbed: Testbed, workload: WorkloadSource,
                 arguments: Sequence[object]) -> None:
        self.process = testbed.start_process("emulate", [
            testbed.emulator_binary, "emulate", testbed.write_workload(workload), "--json",
            *arguments])
        ready = self.process.wait_for_event("ready")
        # The top-level fields with their defaults filled in, and `ideal_seconds`.
        self.workload = self.process.wait_for_event("workload")
        # Where clients send: ADDRESS:PORT for UDP, ADDRESS for TUN.
        self.servers: list[str] = ready["servers"]
        self.client_addresses: dict[str, str] = {
            path["name"]: path["address"] for path in ready["paths"]}

    def get_udp_interfaces(self) -> str:
        """The value of --interface for a client on the udp network."""
        return ",".join(f"{name}={address}" for name, address in self.client_addresses.items())

    def get_start_time(self) -> float:
        """Waits for the first packet, and returns its time on the clock of time.monotonic()."""
        return float(self.process.wait_for_event("started")["monotonic_s"])

    def stop(self) -> Event:
        """Returns the final statistics."""
        if self.process.stop() != 0:
            raise RuntimeError(f"failed: {self.process.describe()}")
        return self.process.wait_for_event("finished")
