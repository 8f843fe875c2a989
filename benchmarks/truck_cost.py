#!/usr/bin/python3
"""Measures the CPU time and the rate of `haul agent --once`, curl and rclone at a dock.

Needs root. The truck runs on the first two allowed processors and the server on the others, in
namespaces that one veth pair connects. curl sends to nginx and rclone to MinIO, both with TLS. The
systems alternate, and every stored file is checked.
"""

import argparse
import dataclasses
import json
import os
import random
import shlex
import shutil
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from harness import find_missing_namespace_support, write_random_file  # noqa: E402
from harness.files import compute_sha256  # noqa: E402
from harness.namespaces import SEARCH_PATH, run_checked  # noqa: E402
from harness.processes import read_cpu_seconds  # noqa: E402
from harness.testbed import Testbed, get_default_binary  # noqa: E402

SERVER_HOST = "10.2.0.2"
PORT = 4450
TRUCK_CORE_COUNT = 2
PEER_PROGRAMS = {"curl": ("curl", "nginx"), "rclone": ("rclone", "minio")}
MINIO_KEY = "benchmark"

Hashes = dict[str, str]
# The client's command, and a function that returns the hashes of the stored files.
Upload = tuple[list[object], Callable[[], Hashes]]


@dataclasses.dataclass
class Case:
    file_count: int
    min_file_size: int
    max_file_size: int
    rate_mbit: int | None = None  # With a queue of 20 ms.
    has_device_offload: bool = True  # Otherwise the server receives single segments.


CASES = {
    "unlimited": Case(20, 30_000_000, 80_000_000),
    "no-device-offload": Case(20, 30_000_000, 80_000_000, has_device_offload=False),
    "1000mbit": Case(10, 30_000_000, 80_000_000, 1000),
    "100mbit": Case(2, 30_000_000, 80_000_000, 100),
    "small-files": Case(10_000, 10_000, 10_000),
}


class Dock:
    def __init__(self, testbed: Testbed, case: Case, source_directory: Path) -> None:
        self.testbed = testbed
        self.truck = testbed.create_namespace("truck")
        self.server = testbed.create_namespace("server")
        self.truck.connect_veth("eth0", "10.2.0.1/24", self.server, "eth0", f"{SERVER_HOST}/24")
        if not case.has_device_offload:
            self.truck.run_command("ethtool", "--offload", "eth0", "tso", "off")
        if case.rate_mbit:
            self.truck.run_command(
                "tc", "qdisc", "add", "dev", "eth0", "root", "tbf", "rate", f"{case.rate_mbit}mbit",
                "burst", case.rate_mbit * 250, "latency", "20ms")
        self.spool = shutil.copytree(source_directory, testbed.make_path("spool"))
        self.names = sorted(os.listdir(self.spool))

    def prepare_haul(self, network: str) -> Upload:
        server = self.testbed.start_server(network=network, host=SERVER_HOST, port=PORT,
                                           namespace=self.server)

        def read_hashes() -> Hashes:
            entries = map(json.loads, server.run_admin("list", "--json").stdout.splitlines())
            return {entry["name"]: entry["sha256"] for entry in entries if entry["complete"]}

        return [self.testbed.binary, "agent", "--once", "--network", network,
                "--server", server.address, "--credentials", self.testbed.get_credentials("truck"),
                "--spool-dir", self.spool, "--state-dir", self.testbed.make_path("state")
                ], read_hashes

    def create_certificate(self) -> Path:
        directory = self.testbed.make_path("certificate")
        directory.mkdir()
        run_checked(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes",
                     "-subj", "/CN=server", "-addext", f"subjectAltName=IP:{SERVER_HOST}",
                     "-keyout", directory / "private.key", "-out", directory / "public.crt"])
        return directory

    def start_peer_server(self, command: list[object], **options: object) -> None:
        process = self.testbed.start_process(str(command[0]), command, self.server, **options)
        process.wait_while_running(lambda: process.is_listening(PORT), "the listener")

    def prepare_curl(self) -> Upload:
        certificate = self.create_certificate()
        root = self.testbed.make_path("nginx")
        root.mkdir()
        temporary_paths = "".join(f"{name}_temp_path temporary;" for name in (
            "client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
        (root / "nginx.conf").write_text(
            "user root; daemon off; master_process off; pid nginx.pid; events {} http {"
            f"access_log off; client_max_body_size 0; keepalive_requests 100000; {temporary_paths}"
            f"server {{ listen {PORT} ssl; ssl_protocols TLSv1.3; root files; dav_methods PUT;"
            f"create_full_put_path on; ssl_certificate {certificate}/public.crt;"
            f"ssl_certificate_key {certificate}/private.key; }} }}")
        self.start_peer_server(["nginx", "-e", "stderr", "-p", root, "-c", "nginx.conf"])
        config_path = self.testbed.make_path("curl.conf")
        config_path.write_text("".join(
            f"upload-file = {self.spool / name}\nurl = https://{SERVER_HOST}:{PORT}/{name}\n"
            for name in self.names))
        return (["curl", "--silent", "--fail", "--noproxy", "*", "--header", "Expect:",
                 "--cacert", certificate / "public.crt", "--config", config_path],
                lambda: {name: compute_sha256(root / "files" / name) for name in self.names})

    def prepare_rclone(self) -> Upload:
        certificate = self.create_certificate()
        self.start_peer_server(
            ["minio", "server", "--address", f":{PORT}", "--certs-dir", certificate,
             self.testbed.make_path("minio")],
            env=os.environ | {"MINIO_ROOT_USER": MINIO_KEY, "MINIO_ROOT_PASSWORD": MINIO_KEY,
                              "MINIO_UPDATE": "off", "MINIO_BROWSER": "off"})
        rclone: list[object] = [
            "env", "--ignore-environment", shutil.which("rclone"), "--config", os.devnull,
            "--ca-cert", certificate / "public.crt", "--s3-provider", "Minio",
            "--s3-endpoint", f"https://{SERVER_HOST}:{PORT}", "--s3-access-key-id", MINIO_KEY,
            "--s3-secret-access-key", MINIO_KEY]
        self.server.run_command(*rclone, "mkdir", ":s3:files")

        def read_hashes() -> Hashes:
            listing = self.server.run_command(*rclone, "hashsum", "sha256", "--download",
                                              ":s3:files")
            return {name: digest for digest, name in map(str.split, listing.splitlines())}

        return [*rclone, "copy", self.spool, ":s3:files"], read_hashes


def measure_upload(system: str, case: Case, source_directory: Path, hashes: Hashes,
                   arguments: argparse.Namespace) -> dict[str, float]:
    processors = sorted(os.sched_getaffinity(0))
    binary = None if system in PEER_PROGRAMS else Path(system).resolve()
    with tempfile.TemporaryDirectory(dir=source_directory.parent) as scratch, \
            Testbed(Path(scratch), binary) as testbed:
        os.sched_setaffinity(0, processors[TRUCK_CORE_COUNT:])
        dock = Dock(testbed, case, source_directory)
        byte_count = sum((source_directory / name).stat().st_size for name in hashes)
        command, read_hashes = (dock.prepare_curl() if system == "curl" else
                                dock.prepare_rclone() if system == "rclone" else
                                dock.prepare_haul(arguments.network))
        os.sched_setaffinity(0, processors[:TRUCK_CORE_COUNT])
        start_time = time.monotonic()
        client = testbed.start_process("client", [*shlex.split(arguments.wrapper), *command],
                                       dock.truck)
        os.sched_setaffinity(0, processors)
        _, status, usage = os.wait4(client.pid, 0)
        elapsed_s = time.monotonic() - start_time
        server_cpu_s = read_cpu_seconds(testbed.processes[0].pid)
        if status != 0 or read_hashes() != hashes:
            sys.exit(f"the stored hashes differ: {client.describe()}")
        [link] = json.loads(dock.truck.run_ip("-json -stats link show eth0"))
        [queue] = json.loads(dock.truck.run_command("tc", "-json", "-stats", "qdisc", "show",
                                                    "dev", "eth0"))
    cpu_s = usage.ru_utime + usage.ru_stime
    return {"elapsed_s": elapsed_s, "gbit_per_s": byte_count * 8e-9 / elapsed_s, "cpu_s": cpu_s,
            "cpu_s_per_gb": cpu_s * 1e9 / byte_count,
            "server_cpu_s_per_gb": server_cpu_s * 1e9 / byte_count,
            "context_switch_count": usage.ru_nvcsw + usage.ru_nivcsw,
            "peak_memory_mib": usage.ru_maxrss / 1024, "queue_drop_count": queue["drops"],
            "sent_packet_count": link["stats64"]["tx"]["packets"],
            "received_packet_count": link["stats64"]["rx"]["packets"]}


def write_source_files(directory: Path, case: Case) -> Hashes:
    generator = random.Random(1)
    hashes = {}
    for index in range(case.file_count):
        path = directory / f"{index:05}.bin"
        hashes[path.name] = write_random_file(
            path, generator.randint(case.min_file_size, case.max_file_size), index)
        os.utime(path, (time.time() - 60,) * 2)
    return hashes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--case", action="append", choices=CASES, help="default: all")
    parser.add_argument("--system", action="append",
                        help="curl, rclone or a build of haul, repeatable "
                             "(default: build/release/haul)")
    parser.add_argument("--network", choices=("packet", "udp"), default="packet")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--scratch-dir", type=Path, default=Path("/dev/shm"))
    parser.add_argument("--wrapper", default="", help="a command that runs the client, as perf")
    arguments = parser.parse_args()
    if reason := find_missing_namespace_support():
        sys.exit(reason)
    os.environ["PATH"] = SEARCH_PATH
    for system in arguments.system or []:
        for program in PEER_PROGRAMS.get(system, ()):
            if not shutil.which(program):
                sys.exit(f"--system {system} needs {program} on PATH")
    for name in arguments.case or CASES:
        with tempfile.TemporaryDirectory(dir=arguments.scratch_dir) as directory:
            source_directory = Path(directory, "source")
            hashes = write_source_files(source_directory, CASES[name])
            for _ in range(arguments.runs):
                for system in arguments.system or [str(get_default_binary())]:
                    figures = measure_upload(system, CASES[name], source_directory, hashes,
                                             arguments)
                    print(json.dumps({"case": name, "system": system} | {
                        key: round(value, 2) for key, value in figures.items()}), flush=True)


if __name__ == "__main__":
    main()
