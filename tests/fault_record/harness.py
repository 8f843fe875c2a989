"""Runs haul servers on loopback in private network, mount and PID namespaces. Requires root.

HAUL names the binary. Exit codes: 0, correct behaviour; 1, the bug; 2, an error of the script.
--control omits the trigger, and --logs prints the end of each process's log.
"""
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request
from pathlib import Path

HAUL = os.path.abspath(shutil.which(os.environ.get("HAUL", "haul")) or "haul")
IS_CONTROL = "--control" in sys.argv
KIB, MIB = 1 << 10, 1 << 20
EXIT_NOT_FOUND, EXIT_UNAVAILABLE = 3, 75
processes = []


def run_command(*arguments, **options):
    result = subprocess.run(list(map(str, arguments)), capture_output=True, **options)
    if result.returncode:
        raise RuntimeError(
            f"arguments={arguments} exit_code={result.returncode} stderr={result.stderr!r}"
        )
    return result


def run_haul(*arguments, timeout_s=150, binary=HAUL):
    """Returns a CompletedProcess, whose returncode is None after timeout_s."""
    try:
        command = [binary, *map(str, arguments)]
        return subprocess.run(command, capture_output=True, timeout=timeout_s)
    except subprocess.TimeoutExpired as error:
        return subprocess.CompletedProcess(
            arguments, None, error.stdout or b"", error.stderr or b""
        )


def describe_result(result):
    last_line = (result.stderr.decode(errors="replace").strip().splitlines() or [""])[-1]
    return f"exit_code={result.returncode} stderr={last_line[-300:]!r}"


def require_success(result):
    if result.returncode != 0:
        raise RuntimeError(f"arguments={result.args} {describe_result(result)}")
    return result


def parse_json_lines(output):
    return [
        json.loads(line)
        for line in output.splitlines()
        if line.startswith(b"{") and line.endswith(b"}")
    ]


def wait_until(predicate, timeout_s, interval_s=0.1):
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_s)
    return True


def require_condition(predicate, timeout_s, description):
    if not wait_until(predicate, timeout_s):
        raise TimeoutError(f"timeout_s={timeout_s} elapsed while waiting for: {description}")


def mount_tmpfs(path, size):
    path.mkdir(exist_ok=True)
    run_command("mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", path)


def mount_ext4(path, size):
    path.mkdir(exist_ok=True)
    image_path = path.with_suffix(".image")
    run_command("truncate", "-s", size, image_path)
    run_command("mkfs.ext4", "-q", "-m", "0", "-b", "4096", image_path)
    run_command("mount", "-o", "loop,errors=remount-ro", image_path, path)


def limit_rate(ports, rate):
    """Sends all loopback packets to or from `ports` through one token bucket."""
    script = [
        "qdisc add dev lo root handle 1: htb",
        f"class add dev lo parent 1: classid 1:1 htb rate {rate}",
        f"qdisc add dev lo parent 1:1 tbf rate {rate} burst 8k latency 50ms",
    ]
    script += [
        f"filter add dev lo parent 1: protocol ip u32 match ip {field} {port} 0xffff flowid 1:1"
        for port in ports
        for field in ("sport", "dport")
    ]
    run_command("tc", "-batch", "-", input="\n".join(script).encode() + b"\n")


def remove_rate_limit():
    run_command("tc", "qdisc", "del", "dev", "lo", "root")


READ_SHIM_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int get_fault(void) {
  char text[32] = {0};
  return readlink(getenv("READ_FAULT_PATH"), text, sizeof text - 1) > 0 ? atoi(text):0;
}
ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  char link[64], path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/data/data-")) {
    while (get_fault() == -2) usleep(20000);
    if (get_fault() == -1) return errno = EIO, -1;
    if (get_fault() > 0) usleep(size * 1000000 / get_fault());
  }
  return syscall(SYS_pread64, descriptor, buffer, size, offset);
}
ssize_t pread64(int, void*, size_t, off_t) __attribute__((alias("pread")));
"""
READ_NORMAL, READ_ERROR, READ_BLOCKED = 0, -1, -2


class Process:
    def __init__(self, command, log_path):
        self.command, self.log_path, self.environment, self.handle = command, log_path, {}, None
        processes.append(self)

    def start(self, **options):
        with open(self.log_path, "ab") as log:
            self.handle = subprocess.Popen(
                list(map(str, self.command)),
                stdout=log,
                stderr=log,
                env=os.environ | self.environment,
                **options,
            )
        return self

    def stop(self, signal_number=signal.SIGTERM):
        if self.handle:
            self.handle.send_signal(signal_number)
            self.handle.wait()

    def list_events(self, *kinds):
        """Returns the events of `haul send --json` that have one of `kinds`."""
        return [
            event
            for event in parse_json_lines(self.log_path.read_bytes())
            if event.get("event") in kinds
        ]

    def get_committed_offset(self):
        events = self.list_events("opened", "committed")
        return max((event["committed_offset"] for event in events), default=0)


class Server(Process):
    def __init__(self, cluster, index):
        self.name, self.port = f"ingest-{index + 1}", 7400 + 10 * index
        self.peer_port = self.port + 3
        self.listen, self.admin, self.metrics, self.peer = (
            f"127.0.0.1:{self.port + step}" for step in range(4)
        )
        self.disk_directory = cluster.directory / f"disk-{index + 1}"
        self.disk_directory.mkdir()
        self.data_directory = self.disk_directory / "data"
        self.config_path = cluster.directory / f"{self.name}.toml"
        self.fault_path = cluster.directory / f"{self.name}.fault"
        self.credentials = cluster.get_credentials("server", self.name)
        self.cluster_table = ""
        super().__init__(
            [cluster.binary, "serve", "--config", self.config_path],
            cluster.directory / f"{self.name}.log",
        )

    def write_config(self, tables=""):
        self.config_path.write_text(
            f'listen = "{self.listen}"\nadmin_listen = "{self.admin}"\nmetrics_listen ='
            f' "{self.metrics}"\ndata_dir = "{self.data_directory}"\ncredentials ='
            f' "{self.credentials}"\nnetwork = "udp"\nthreads = 1\nhandshake_threads ='
            f" 2\n{self.cluster_table}{tables}\n"
        )

    def get_metrics(self):
        try:
            text = (
                urllib.request.build_opener(urllib.request.ProxyHandler({}))
                .open(f"http://{self.metrics}/metrics", timeout=2)
                .read()
                .decode()
            )
        except OSError:
            return {}
        rows = (line.rsplit(" ", 1) for line in text.splitlines() if line and line[0] != "#")
        return {key.removeprefix("haul_"): float(value) for key, value in rows}

    def is_ready(self):
        return self.get_metrics().get("ready") == 1

    def is_repaired(self):
        metrics = self.get_metrics()
        return metrics.get("ready") == 1 and not (
            metrics.get("cluster_pending_repairs") or metrics.get("cluster_audit_running")
        )

    def wait_for_readiness(self):
        require_condition(self.is_ready, 60, f"haul_ready=1 on {self.name}")

    def corrupt_content(self, content, offset):
        """Flips one bit of the stored copy of content[offset]."""
        for path in self.data_directory.glob("data-*"):
            position = path.read_bytes().find(content[offset:offset + 16])
            if position >= 0:
                with open(path, "r+b", buffering=0) as file:
                    os.pwrite(file.fileno(), bytes([content[offset] ^ 1]), position)
                    return os.fsync(file.fileno())
        raise LookupError(f"server={self.name} has no stored bytes for offset={offset}")

    def install_read_shim(self):
        """Makes set_read_fault() effective from the next start."""
        library_path = self.fault_path.with_suffix(".so")
        run_command(
            "cc",
            "-shared",
            "-fPIC",
            "-O1",
            "-x",
            "c",
            "-",
            "-o",
            library_path,
            input=READ_SHIM_SOURCE.encode(),
        )
        self.environment = {
            "LD_PRELOAD": str(library_path),
            "READ_FAULT_PATH": str(self.fault_path),
        }

    def set_read_fault(self, fault):
        """Applies a READ_* constant, or a rate in bytes per second, to reads of the data
        segments."""
        temporary_path = self.fault_path.with_suffix(".new")
        temporary_path.symlink_to(str(fault))
        temporary_path.rename(self.fault_path)


class Cluster:
    """server_count=1 gives a single server."""

    ETCD_URL = "http://127.0.0.1:2379"

    def __init__(self, directory, server_count=3, tables="", use_etcd=False, binary=HAUL):
        """`binary` is the release of the servers and the operators."""
        self.binary, self.archive = binary, None
        self.directory, self.use_etcd, self.map_path = directory, use_etcd, directory / "map.json"
        run_command(HAUL, "credentials", "init", "--dir", directory / "ca")
        self.servers = [Server(self, index) for index in range(server_count)]
        self.map_path.write_text(
            json.dumps(
                {
                    "servers": [
                        {"name": server.name, "listen": server.listen, "peer": server.peer}
                        for server in self.servers
                    ]
                }
            )
        )
        for server in self.servers:
            if server_count > 1:
                source = f'etcd = ["{self.ETCD_URL}"]' if use_etcd else f'map = "{self.map_path}"'
                server.cluster_table = f'[cluster]\n{source}\npeer_listen = "{server.peer}"\n'
            server.write_config(tables)

    def start(self):
        if self.use_etcd:
            Process(
                [
                    "etcd",
                    "--data-dir",
                    self.directory / "etcd",
                    "--listen-client-urls",
                    self.ETCD_URL,
                    "--advertise-client-urls",
                    self.ETCD_URL,
                ],
                self.directory / "etcd.log",
            ).start()
            require_condition(
                lambda: run_haul(
                    "cluster", "init", "--etcd", self.ETCD_URL, "--map", self.map_path,
                    binary=self.binary,
                ).returncode
                == 0,
                30,
                "cluster init",
            )
        for server in self.servers:
            server.start()
        return self.wait_for_repair()

    def wait_for_repair(self):
        require_condition(
            lambda: all(server.is_repaired() for server in self.servers),
            60,
            "ready and repaired servers",
        )
        return self

    def wait_for_exports(self):
        """Until no server has export or webhook work left, or for 120 s."""

        def is_export_idle():
            return not any(
                value
                for server in self.servers
                for key, value in server.get_metrics().items()
                if key.startswith(("unexported_", "undelivered_")) or key.endswith("_failing")
            )

        wait_until(is_export_idle, 120, 1)
        time.sleep(10)

    def restart_on_empty_disks(self):
        for server in self.servers:
            server.stop(signal.SIGKILL)
            shutil.rmtree(server.data_directory)
        for server in self.servers:
            server.start()

    def get_credentials(self, role, name):
        path = self.directory / f"credentials-{name}"
        if not path.exists():
            run_command(
                HAUL,
                "credentials",
                "issue",
                "--dir",
                self.directory / "ca",
                "--role",
                role,
                "--name",
                name,
                "--output",
                path,
            )
        return path

    def get_truck_options(self, truck="truck-1", servers=None):
        return [
            "--network",
            "udp",
            "--credentials",
            self.get_credentials("truck", truck),
            "--server",
            ",".join(server.listen for server in servers or self.servers),
        ]

    def write_source(self, name, content):
        path = Path(tempfile.mkdtemp(dir=self.directory)) / name
        path.write_bytes(content)
        return path

    def send_file(self, name, content, timeout_s=150, **options):
        return run_haul(
            "send",
            self.write_source(name, content),
            "--json",
            *self.get_truck_options(**options),
            timeout_s=timeout_s,
        )

    def start_sender(self, *arguments, **options):
        return Process(
            [HAUL, "send", *arguments, "--json", *self.get_truck_options(**options)],
            self.directory / f"send-{len(processes)}.log",
        ).start(stdin=subprocess.PIPE)

    def create_agent(self, config="", truck="truck-1", servers=None, binary=HAUL):
        directory = Path(tempfile.mkdtemp(dir=self.directory))
        (directory / "spool").mkdir()
        (directory / "agent.toml").write_text(config)
        agent = Process(
            [
                binary,
                "agent",
                "--config",
                directory / "agent.toml",
                "--spool-dir",
                directory / "spool",
                "--state-dir",
                directory / "state",
                *self.get_truck_options(truck, servers),
            ],
            self.directory / f"{truck}.log",
        )
        agent.spool_directory = directory / "spool"
        return agent

    def run_admin_command(self, command, *arguments, server=None, truck="truck-1", timeout_s=150):
        return run_haul(
            command,
            "--admin",
            (server or self.servers[0]).admin,
            "--credentials",
            self.get_credentials("operator", "operator"),
            *(["--truck", truck] if truck else []),
            *arguments,
            timeout_s=timeout_s,
        )


def run_isolated(function):
    """Calls function(directory), which returns (has_bug, observation), in new namespaces."""
    if os.getpid() != 1:
        with tempfile.TemporaryDirectory(prefix="haul-core-") as directory:
            exit_code = subprocess.call(
                [
                    "unshare",
                    "--net",
                    "--mount",
                    "--pid",
                    "--fork",
                    "--kill-child",
                    "--mount-proc",
                    sys.executable,
                    "-B",
                    "-u",
                    *sys.argv,
                    directory,
                ]
            )
        sys.exit({0: 0, 41: 1}.get(exit_code, 2))
    try:
        run_command("ip", "link", "set", "lo", "up", "mtu", "1500")
        has_bug, observation = function(Path(sys.argv[-1]))
        exit_code, summary = (41, f"BUG: {observation}") if has_bug else (0, f"OK: {observation}")
    except BaseException as error:
        traceback.print_exc()
        exit_code, summary = 2, f"ERROR: {error!r}"
    for process in processes if exit_code == 2 or "--logs" in sys.argv else []:
        if process.log_path.exists():
            print(
                f"--- {process.log_path.name}",
                *process.log_path.read_text(errors="replace").splitlines()[-8:],
                sep="\n",
            )
    print(summary, flush=True)
    os._exit(exit_code)  # The kernel ends the namespaces' processes and mounts.
