"""A cluster of real processes with etcd, and the faults that tests inject into it."""

import contextlib
import functools
import json
import os
import random
import re
import shutil
import signal
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from harness.etcd import Etcd
from harness.namespaces import Namespace, run_checked
from harness.ports import reserve_port
from harness.processes import Process, wait_until
from harness.testbed import Testbed

TIMEOUT_S = 120
# Slow links keep uploads in progress while the faults happen.
TRUCK_RATE_MBIT = 40
ROUTER_HOST = "10.3.0.1"
CONFIG = """
[cluster]
replacement_timeout = "{replacement_timeout_s}s"
"""
FAKETIME_LIBRARY = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
BUSY_METRICS = ("cluster_handoff_running", "cluster_pending_repairs", "cluster_audit_running")
FRAME_HEADER_SIZE = 24
FRAME_ALIGNMENT = 4096


def map_to_damaged_copy(index_file: bytes, offset: int) -> int:
    """Maps `offset` into the first copy of an even-numbered frame, or the second of an odd one."""
    frame_start = frame_number = 0
    while True:
        payload_size = int.from_bytes(index_file[frame_start + 12:frame_start + 16], "big")
        copy_size = -(-(FRAME_HEADER_SIZE + payload_size) // FRAME_ALIGNMENT) * FRAME_ALIGNMENT
        if offset < frame_start + 2 * copy_size:
            return frame_start + frame_number % 2 * copy_size + (offset - frame_start) % copy_size
        frame_start += 2 * copy_size
        frame_number += 1


class Member:
    """One server. Its process may be absent."""

    def __init__(self, testbed: Testbed, name: str, host: str,
                 namespace: Namespace | None) -> None:
        self.testbed = testbed
        self.name = name
        self.host = host
        self.namespace = namespace
        self.listen, self.admin, self.peer = (f"{host}:{reserve_port()}" for _ in range(3))
        self.advertised = self.listen
        self.disk_directory = testbed.make_path(f"{name}-disk")
        self.disk_directory.mkdir()
        self.data_directory = self.disk_directory / "data"
        self.arguments: list[object] = [
            "--listen", self.listen, "--admin-listen", self.admin, "--peer-listen", self.peer,
            "--data-dir", self.data_directory, "--threads", 1,
            "--credentials", testbed.get_credentials("server", name)]
        self.environment = dict(os.environ)
        self.process: Process
        self.damage_times_ns: list[int] = []

    def start(self) -> None:
        self.process = self.testbed.start_haul("serve", *self.arguments, namespace=self.namespace,
                                               env=self.environment)

    @contextlib.contextmanager
    def end_process(self, signal_number: int = signal.SIGKILL) -> Iterator[None]:
        """The server is down inside the block, and starts again after it."""
        assert self.process.is_running(), self.process.describe()
        self.process.send_signal(signal_number)
        exit_code = self.process.wait()
        assert exit_code == (0 if signal_number == signal.SIGTERM else -signal_number)
        yield
        self.start()

    @contextlib.contextmanager
    def pause_process(self) -> Iterator[None]:
        self.process.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self.process.send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def alter_syncs(self, injection: str) -> Iterator[None]:
        """`injection` is in the syntax of strace: error=EIO or delay_enter=MICROSECONDS."""
        tracer = self.testbed.start_process("strace", [
            "strace", "-f", "-p", self.process.pid, "-e", "trace=fsync,fdatasync",
            "-e", f"inject=fsync,fdatasync:{injection}"])
        tracer.wait_while_running(lambda: re.search("INJECTED|DELAYED", tracer.read_stderr()),
                                  "an altered sync")
        yield
        tracer.stop()

    def set_clock_offset(self, offset_days: int) -> None:
        """Shifts the wall clock. The first call takes effect at the next start, others at once."""
        path = self.disk_directory / "clock-offset"
        path.with_suffix(".new").write_text(f"{offset_days:+}d\n")
        path.with_suffix(".new").replace(path)
        self.environment |= {
            "LD_PRELOAD": str(FAKETIME_LIBRARY), "FAKETIME_TIMESTAMP_FILE": str(path),
            "FAKETIME_NO_CACHE": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}

    def copy_disk(self) -> Path:
        """Precondition: the process has ended."""
        return Path(shutil.copytree(self.data_directory, self.testbed.make_path("old-disk")))

    def replace_disk(self, old_disk: Path | None = None) -> None:
        """Precondition: the process has ended. Without `old_disk`, the new disk is empty."""
        self.damage_times_ns.append(time.monotonic_ns())
        if self.data_directory.exists():
            shutil.rmtree(self.data_directory)
        if old_disk:
            shutil.copytree(old_disk, self.data_directory)

    def flip_bits(self, prefix: str, count: int, generator: random.Random,
                  spares_frame_copy: bool = False) -> None:
        """Flips bits in the files named `prefix`*, except in their preallocated ends.

        With `spares_frame_copy`, one copy of each frame of the index's tables and journals stays.
        """
        self.damage_times_ns.append(time.monotonic_ns())
        paths = sorted(self.data_directory.glob(f"{prefix}*"))
        if spares_frame_copy:
            paths.remove(self.data_directory / "index-sequence")
        with contextlib.ExitStack() as stack:
            files = []
            for path in paths:
                with contextlib.suppress(FileNotFoundError):  # The running server deletes files.
                    files.append(stack.enter_context(path.open("r+b", buffering=0)))
            contents = [file.read().rstrip(b"\0") for file in files]
            sizes = [len(content) for content in contents]
            for index in generator.choices(range(len(files)), sizes, k=count):
                offset = generator.randrange(sizes[index])
                if spares_frame_copy:
                    offset = map_to_damaged_copy(contents[index], offset)
                byte = os.pread(files[index].fileno(), 1, offset)[0] ^ 1 << generator.randrange(8)
                os.pwrite(files[index].fileno(), bytes([byte]), offset)

    @contextlib.contextmanager
    def fill_disk(self) -> Iterator[None]:
        """Precondition: the cluster is isolated, which gives each server a small file system."""
        assert self.disk_directory.is_mount()
        path = self.disk_directory / "filler"
        with path.open("wb", buffering=0) as file, contextlib.suppress(OSError):
            while file.write(bytes(1 << 20)):
                pass
        yield
        path.unlink()


class FaultCluster:
    """Starts `member_count` servers, and prepares `spare_count` more.

    An isolated cluster needs root. It runs on the packet network, and each of its servers has its
    own namespace and file system. Any other cluster runs on loopback, behind the emulator.
    """

    def __init__(self, testbed: Testbed, member_count: int, spare_count: int = 0,
                 is_isolated: bool = False, replacement_timeout_s: int = 600) -> None:
        self.testbed = testbed
        self.router = testbed.create_namespace("router") if is_isolated else None
        self.client_namespace: Namespace | None = None
        self.client_arguments: list[object] = []
        self.servers = [self._create_member(index) for index in range(member_count + spare_count)]
        self.members = self.servers[:member_count]
        self.spares = self.servers[member_count:]
        self._connect_trucks()

        self.etcd = Etcd(testbed, ROUTER_HOST if is_isolated else "127.0.0.1", self.router)
        map_path = testbed.make_path("map.json")
        map_path.write_text(json.dumps({"servers": [
            {"name": member.name, "listen": member.advertised, "peer": member.peer}
            for member in self.members]}))
        assert self.start_map_command("init", "--map", map_path).wait() == 0

        config_path = testbed.make_path("server.toml")
        config_path.write_text(CONFIG.format(replacement_timeout_s=replacement_timeout_s))
        for server in self.servers:
            server.arguments += ["--network", "packet" if is_isolated else "udp",
                                 "--etcd", self.etcd.url, "--config", config_path]
        for member in self.members:
            member.start()
        self.wait_until_healthy()

    def get_client_program(self) -> list[object]:
        program: list[object] = [self.testbed.binary]
        return self.client_namespace.wrap_command(program) if self.client_namespace else program

    def start_map_command(self, *arguments: object) -> Process:
        return self.testbed.start_haul("cluster", *arguments, "--etcd", self.etcd.url,
                                       namespace=self.router)

    def wait_until_healthy(self) -> None:
        """Waits until every member has caught up and has nothing to repair or hand off."""
        for member in self.members:
            member.process.wait_while_running(functools.partial(self._is_healthy, member),
                                              f"{member.name} to be healthy", TIMEOUT_S)

    def wait_for_index_check(self, member: Member) -> bool:
        """Waits until `member` is healthy, or has logged the loss of index records: then True."""
        def has_lost_records() -> bool:
            return "the index is damaged" in member.process.read_stderr()
        wait_until(lambda: has_lost_records() or self._is_healthy(member),
                   f"{member.name} to be healthy or to report a damaged index", TIMEOUT_S)
        return has_lost_records()

    def wait_for_state(self, server: Member, state: str) -> None:
        """`state` is a word in the server's row of `haul cluster show`."""
        def has_state() -> bool:
            command = self.start_map_command("show")
            return command.wait() == 0 and bool(
                re.search(rf"^{server.name} .* {state} ", command.read_stdout(), re.MULTILINE))
        wait_until(has_state, f"{server.name} to be {state}", TIMEOUT_S)

    @contextlib.contextmanager
    def add_server(self) -> Iterator[Member]:
        """The handoff begins before the block, and is awaited after it."""
        member = self.spares.pop(0)
        member.start()
        arguments = ["add", member.name, "--listen", member.advertised, "--peer", member.peer]
        with self._change_map(arguments):
            yield member
        self.members.append(member)

    @contextlib.contextmanager
    def remove_server(self, member: Member, *arguments: object) -> Iterator[None]:
        """As add_server(). The server's disk is gone afterwards."""
        self.members.remove(member)
        with self._change_map(["remove", member.name, *arguments]):
            yield
        member.process.kill()
        member.replace_disk()

    @contextlib.contextmanager
    def kill_etcd(self) -> Iterator[None]:
        self.etcd.process.kill()
        yield
        self.etcd.start()

    @contextlib.contextmanager
    def drop_packets(self, sources: Sequence[str], destinations: Sequence[str]) -> Iterator[None]:
        """Drops one direction between these hosts. Precondition: the cluster is isolated."""
        assert self.router is not None
        rules = [f"from {source} to {destination} priority 10 blackhole"
                 for source in sources for destination in destinations if source != destination]
        for rule in rules:
            self.router.run_ip(f"rule add {rule}")
        yield
        for rule in rules:
            self.router.run_ip(f"rule delete {rule}")

    @contextlib.contextmanager
    def _change_map(self, arguments: Sequence[object]) -> Iterator[None]:
        def start_handoff() -> Process | None:
            """The command refuses to add a server that has no lease yet."""
            process = self.start_map_command(*arguments)
            wait_until(lambda: "waiting for" in process.read_stderr() or not process.is_running(),
                       "the handoff to begin", TIMEOUT_S)
            return None if process.popen.poll() == 75 else process

        command = wait_until(start_handoff, f"cluster {arguments}", TIMEOUT_S)
        yield
        # A fault inside the block may interrupt the command, and an operator then repeats it.
        for _ in range(10):
            if command.wait(TIMEOUT_S) != 75:
                break
            command = self.start_map_command(*arguments)
        assert command.wait(TIMEOUT_S) == 0, command.describe()

    def _is_healthy(self, member: Member) -> bool:
        result = self.testbed.run_haul(
            "status", "--json", "--admin", member.admin,
            "--credentials", self.testbed.get_credentials("operator"), namespace=member.namespace)
        if result.returncode != 0:
            return False
        status = json.loads(result.stdout)
        return status["ready"] and not any(status["metrics"][name] for name in BUSY_METRICS)

    def _create_routed_namespace(self, role: str, subnet: int) -> Namespace:
        assert self.router is not None
        namespace = self.testbed.create_namespace(role)
        namespace.connect_veth("eth0", f"10.3.{subnet}.2/24", self.router, f"link{subnet}",
                               f"10.3.{subnet}.1/24")
        namespace.run_ip(f"route add default via 10.3.{subnet}.1")
        return namespace

    def _create_member(self, index: int) -> Member:
        name = f"server-{index}"
        if not self.router:
            return Member(self.testbed, name, "127.0.0.1", None)
        member = Member(self.testbed, name, f"10.3.{index + 1}.2",
                        self._create_routed_namespace("server", index + 1))
        run_checked(["mount", "-t", "tmpfs", "-o", "size=512m", "haul", member.disk_directory])
        self.testbed.callback(run_checked, ["umount", "--lazy", member.disk_directory])
        return member

    def _connect_trucks(self) -> None:
        if self.router:
            self.router.set_sysctls({"net.ipv4.ip_forward": 1, "net.ipv4.conf.all.rp_filter": 0})
            # The rules of drop_packets() must precede local delivery, to cut servers off from etcd.
            self.router.run_ip("rule add priority 100 table local")
            self.router.run_ip("rule delete priority 0")
            self.client_namespace = self._create_routed_namespace("client", 0)
            self.client_namespace.run_command(
                *f"tc qdisc add dev eth0 root tbf rate {TRUCK_RATE_MBIT}mbit burst 64k "
                "latency 50ms".split())
            return
        paths = [{"name": name, "rate_mbit": TRUCK_RATE_MBIT / 2, "rtt_ms": rtt_ms}
                 for name, rtt_ms in (("modem_a", 5), ("modem_b", 15))]
        emulator = self.testbed.start_udp_emulator({"upload_bytes": 0, "paths": paths},
                                                   [server.listen for server in self.servers])
        for server, address in zip(self.servers, emulator.servers):
            server.advertised = address
        self.client_arguments = ["--network", "udp", "--interface", emulator.get_udp_interfaces()]
