"""Servers and load generators on their own processors, joined by a veth link."""

import argparse
import collections
import dataclasses
import json
import os
import re
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path

from capacity.cpu_profile import SAMPLE_HZ, classify_samples
from harness.export_targets import S3Target
from harness.namespaces import Namespace, enter_namespace
from harness.processes import Event, Process
from harness.testbed import REPOSITORY_ROOT, Testbed, get_default_binary

SERVER_HOST = "10.2.0.2"
TRUCK_PREFIX = "10.64.0.0/12"
FIRST_SERVER_PORT = 4450
SERVER_ADDRESS = f"{SERVER_HOST}:{FIRST_SERVER_PORT}"
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
MODERATED_QUEUE_COUNT = min(8, os.cpu_count() or 1)
SERVICE_PATH = REPOSITORY_ROOT / "packaging/systemd/haul-server.service.in"
OVERLOAD_METRICS = (r"handshakes_total|repaired_bytes|discarded|_drop|for_memory|received_\w*bytes"
                    r"|cluster_(?:sent|committed)_bytes|exported_bytes_total|sent_frames|batches")
KERNEL_SUBFLOW_ADDRESSES = ("10.2.0.11", "10.2.0.12")


@dataclasses.dataclass
class CpuSample:
    time_s: float
    idle_s: float  # Of the server's processors.
    # By thread name and id.
    server_thread_s: dict[tuple[str, str], float]
    generator_thread_s: dict[tuple[str, str], float]
    event_counts: dict[str, int]


class Bench:
    """Two namespaces, and the processors of each."""

    def __init__(self, testbed: Testbed, options: argparse.Namespace) -> None:
        self.testbed = testbed
        self.options = options
        self.ports = [FIRST_SERVER_PORT + 10 * index
                      for index in range(options.servers if options.replicated else 1)]
        processors = sorted(os.sched_getaffinity(0))
        self.server_cpus = processors[options.first_cpu or -options.cores:][:options.cores]
        self.client_cpus = [cpu for cpu in processors if cpu < self.server_cpus[0]] or processors
        self.client = testbed.create_namespace("client")
        self.server = testbed.create_namespace("server")
        self.client.connect_veth("eth0", "10.2.0.1/24", self.server, "eth0", f"{SERVER_HOST}/24")
        for namespace, cpus in ((self.client, self.client_cpus), (self.server, self.server_cpus)):
            namespace.run_command("ethtool", "-K", "eth0", "tso", "off", "gso", "off", "gro", "off")
            # A moderated veth queue holds 256 packets, fewer than a burst of the generator.
            queue_count = MODERATED_QUEUE_COUNT if options.moderation_us else 1
            namespace.run_command("ethtool", "-L", "eth0", "rx", queue_count, "tx", queue_count)
            for index in range(queue_count):
                path = f"/sys/class/net/eth0/queues/rx-{index}/rps_cpus"
                namespace.run_command("sh", "-c", f"echo {format_mask(cpus)} > {path}")
            namespace.set_sysctls({"net.mptcp.checksum_enabled": 1})
            namespace.run_ip("mptcp limits set subflows 8")
        if options.network == "udp":
            self.client.run_ip(f"route add local {TRUCK_PREFIX} dev lo")
            self.server.run_ip(f"route add {TRUCK_PREFIX} via 10.2.0.1")
        if options.moderation_us:
            self.moderate_interrupts()
        self.servers: list[Process] = []
        self.generators: list[Process] = []

    def moderate_interrupts(self) -> None:
        """Delivers packets in batches, as a NIC does; veth alone interrupts for each packet.

        A NAPI thread polls each queue, merges nothing, and hands its batch to RPS. These threads
        have processors of their own.
        """
        for namespace in (self.client, self.server):
            namespace.run_command("ethtool", "-K", "eth0", "gro", "on")
            namespace.run_ip("link set eth0 gro_max_size 1500")
            previous_ids = find_napi_threads()
            for name, value in (("gro_flush_timeout", self.options.moderation_us * 1000),
                                ("napi_defer_hard_irqs", 1000), ("threaded", 1)):
                namespace.run_command("sh", "-c", f"echo {value} > /sys/class/net/eth0/{name}")
            cpus = [self.client_cpus.pop() for _ in range(1 + self.options.cores // 9)]
            for thread_id in find_napi_threads() - previous_ids:
                os.sched_setaffinity(thread_id, cpus)

    def select_server_cpus(self) -> list[int]:
        """The next server's equal share of the processors, or all of them if there is none."""
        count, remainder = divmod(len(self.server_cpus), len(self.ports))
        first_index = count * len(self.servers)
        return self.server_cpus if remainder else self.server_cpus[first_index:][:count]

    def start_on(self, is_server: bool, name: str, *command: object) -> Process:
        cpus = ",".join(map(str, self.select_server_cpus() if is_server else self.client_cpus))
        process = self.testbed.start_process(name, ["taskset", "-c", cpus, *command],
                                             self.server if is_server else self.client)
        (self.servers if is_server else self.generators).append(process)
        return process

    def start_haul_server(self, *arguments: object) -> None:
        """With --replicated, the servers divide the processors, which then pay for all copies."""
        options = self.options
        members = [{"name": f"server-{index + 1}", "listen": f"{SERVER_HOST}:{port}",
                    "peer": f"127.0.0.1:{port + 2}"} for index, port in enumerate(self.ports)]
        if options.replicated:
            map_path = self.testbed.make_path("map.json")
            map_path.write_text(json.dumps({"servers": members}))
            arguments += ("--cluster-map", map_path)
        if options.export:
            arguments += ("--config", self.start_export_target())
        if options.threads or not options.replicated:
            arguments += ("--threads", options.threads or options.cores)
        limits = ["setpriv", ",+".join(["--bounding-set=-all", *options.capabilities.split(",")])]
        for member, port in zip(members, self.ports):
            process = self.start_on(
                True, "serve", *limits, options.server_binary or self.testbed.binary, "serve",
                "--listen", member["listen"], "--admin-listen", f"{SERVER_HOST}:{port + 1}",
                "--network", options.network, "--metrics-listen", f"127.0.0.1:{port + 3}",
                "--data-dir", self.testbed.make_path("data"),
                "--credentials", self.testbed.get_credentials("server", member["name"]),
                *arguments)
            process.wait_while_running(lambda: process.is_listening(port + 1), "the listener")

    def start_export_target(self) -> Path:
        """Starts MinIO on the generators' processors. Returns the servers' configuration file."""
        processors = os.sched_getaffinity(0)
        os.sched_setaffinity(0, self.client_cpus)
        with enter_namespace(self.server):
            target = S3Target(self.testbed, uses_tls=True)
        os.sched_setaffinity(0, processors)
        config_path = self.testbed.make_path("server.toml")
        config_path.write_text(f'{target.get_config()}ca_file = "{target.certificate_path}"\n')
        return config_path

    def start_load(self, *arguments: object, prefix: str = "10.64.0.0/16",
                   thread_count: int | None = None, file_rate: float = 0) -> Process:
        """Returns when all connections are open."""
        if self.options.paced and "--paced" in self.testbed.run_haul("load", "--help").stdout:
            arguments += ("--paced",)
        load = self.start_on(
            False, "load", self.testbed.binary, "load", "--json",
            "--network", self.options.network,
            "--server", ",".join(f"{SERVER_HOST}:{port}" for port in self.ports),
            "--source-prefix", prefix, "--ca-dir", self.testbed.authority_directory,
            "--threads", thread_count or self.options.load_threads, "--file-rate", file_rate,
            "--admin", ",".join(f"{SERVER_HOST}:{port + 1}" for port in self.ports),
            "--operator-credentials", self.testbed.get_credentials("operator"), "--verify", 20,
            "--rtt-ms", self.options.rtt_ms, *arguments)
        load.wait_for_event("connected", timeout_s=900)
        return load

    def start_peer_server(self) -> None:
        data_directory = self.testbed.make_path("data")
        data_directory.mkdir()
        process = self.start_on(True, "peer", get_peer_binary(), "serve", SERVER_ADDRESS,
                                self.testbed.get_credentials("server"), data_directory)
        process.wait_while_running(lambda: process.is_listening(4450), "the listener")

    def start_peer_client(self, mode: str, *arguments: object) -> None:
        self.start_on(False, "sender", get_peer_binary(), mode, SERVER_ADDRESS,
                      self.testbed.get_credentials("truck"), *arguments).wait_for_event("connected")

    def add_kernel_subflows(self) -> None:
        for address in KERNEL_SUBFLOW_ADDRESSES:
            self.client.run_ip(f"address replace {address}/24 dev eth0")
            self.client.run_ip(f"mptcp endpoint add {address} subflow")

    def sample_cpu(self) -> CpuSample:
        lines = Path("/proc/stat").read_text().splitlines()
        time_s = time.monotonic()  # A varying delay between these two would count as busy time.
        rows = {line.split()[0]: line.split() for line in lines}
        idle_ticks = sum(int(rows[f"cpu{cpu}"][4]) + int(rows[f"cpu{cpu}"][5])
                         for cpu in self.server_cpus)
        server_threads, generator_threads = map(read_threads, (self.servers, self.generators))
        server_link, _ = links = [read_link_counters(self.server), read_link_counters(self.client)]
        return CpuSample(
            time_s, idle_ticks / TICKS_PER_SECOND,
            {thread: fields[0] / 1e9 for thread, fields in server_threads.items()},
            {thread: fields[0] / 1e9 for thread, fields in generator_threads.items()},
            {"packets_in": server_link[1], "packets_out": server_link[9],
             "wire_bytes_in": server_link[0],
             "link_drops": sum(link[3] + link[11] for link in links),
             "disk_bytes": sum(map(read_written_bytes, self.servers)),
             "interrupts": count_interrupts(self.server_cpus),
             "context_switches": sum(fields[2] for fields in server_threads.values())})

    def sum_metrics(self, pattern: str) -> collections.Counter[str]:
        """The servers' metrics whose names match `pattern`, unless they are zero."""
        if self.options.is_peer:
            return collections.Counter()
        text = self.server.run_command("curl", "--silent", "--noproxy", "*", *(
            f"http://127.0.0.1:{port + 3}/metrics" for port in self.ports))
        sums: collections.Counter[str] = collections.Counter()
        for name, value in re.findall(rf"^haul_(\S*(?:{pattern})\S*) (\S+)$", text, re.MULTILINE):
            sums[name.replace('"', "")] += round(float(value))
        return +sums

    def get_busy_seconds(self, start: CpuSample, end: CpuSample) -> float:
        return (end.time_s - start.time_s) * len(self.server_cpus) - (end.idle_s - start.idle_s)

    def describe_cpu(self, start: CpuSample, end: CpuSample) -> Event:
        duration_s = end.time_s - start.time_s
        thread_cores: dict[str, float] = collections.defaultdict(float)
        server_cores = compute_cores(start.server_thread_s, end.server_thread_s, duration_s)
        for (name, _), cores in server_cores.items():
            thread_cores[name] += cores
        generator_cores = compute_cores(start.generator_thread_s, end.generator_thread_s,
                                        duration_s)
        return {"busy_cores": self.get_busy_seconds(start, end) / duration_s,
                "process_cores": sum(server_cores.values()),
                "thread_cores": {name: round(cores, 2) for name, cores in thread_cores.items()
                                 if cores > 0.005},
                "busiest_thread_cores": max(server_cores.values()),
                # Near 1, the result is the generator's limit.
                "busiest_generator_thread_cores": max(generator_cores.values(), default=0),
                "generator_cores": sum(generator_cores.values()),
                "events_per_s": {name: round((count - start.event_counts[name]) / duration_s)
                                 for name, count in end.event_counts.items()}}

    def measure_interval(self, reporters: Sequence[Process],
                         counter: str) -> tuple[float, float, Event]:
        """Returns the counter's increase per second and per CPU-second, and the CPU use."""
        options = self.options
        time.sleep(options.warm_up)
        first_metrics = self.sum_metrics(OVERLOAD_METRICS)
        first_events = [reporter.read_events("progress")[-1] for reporter in reporters]
        start = self.sample_cpu()
        profiler = options.profile and self.testbed.start_process("perf", [
            "perf", "record", "-B", "-N", "--no-bpf-event", "-g", "-e", "cpu-clock",
            "-F", SAMPLE_HZ, "-C", ",".join(map(str, self.server_cpus)), "-o", options.profile,
            "sleep", options.seconds])
        time.sleep(options.seconds)
        cpu = self.describe_cpu(start, self.sample_cpu())
        last_events = [reporter.read_events("progress")[-1] for reporter in reporters]
        cpu["server"] = self.sum_metrics(OVERLOAD_METRICS) - first_metrics
        rate = sum((last[counter] - first[counter]) / (last["elapsed_s"] - first["elapsed_s"])
                   for first, last in zip(first_events, last_events))
        if profiler:
            profiler.wait()
            counts = classify_samples(options.profile, {server.pid for server in self.servers})
            cpu["sampled_cores"] = counts.total() / SAMPLE_HZ / options.seconds
            cpu["sampled_percent"] = {}
            for (thread_kind, name), count in counts.most_common():
                if percent := round(100 * count / counts.total(), 1):
                    cpu["sampled_percent"].setdefault(thread_kind, {})[name] = percent
        return rate, rate / cpu["busy_cores"], cpu

    def get_file_size(self) -> int:
        """The server reserves disk space for two open files per connection: 12 GB at most."""
        return min(64_000_000, 6_000_000_000 // int(self.options.connections) // len(self.ports))

    def get_load_duration(self) -> int:
        return int(self.options.warm_up + self.options.seconds + 2)


def read_packaged_capabilities() -> str:
    """As a list for setpriv."""
    [names] = re.findall(r"^AmbientCapabilities=(.*)", SERVICE_PATH.read_text(), re.MULTILINE)
    return ",".join(name.removeprefix("CAP_").lower() for name in names.split())


def read_link_counters(namespace: Namespace) -> list[int]:
    text = namespace.run_command("cat", "/proc/net/dev")
    return [int(word) for word in text.split("eth0:")[1].splitlines()[0].split()]


def read_written_bytes(process: Process) -> int:
    return int(Path(f"/proc/{process.pid}/io").read_text().split("write_bytes:")[1].split()[0])


def count_interrupts(cpus: Sequence[int]) -> int:
    header, *rows = map(str.split, Path("/proc/interrupts").read_text().splitlines())
    return sum(int(row[header.index(f"CPU{cpu}") + 1])
               for row in rows if len(row) > len(header) for cpu in cpus)


def read_threads(processes: Sequence[Process]) -> dict[tuple[str, str], list[int]]:
    """Each thread's nanoseconds running and waiting, and its count of time slices."""
    return {(re.sub(r"-?\d+$", "", (task / "comm").read_text().strip()), task.name):
            [int(word) for word in (task / "schedstat").read_text().split()]
            for process in processes for task in Path(f"/proc/{process.pid}/task").iterdir()}


def compute_cores(start_s: dict[tuple[str, str], float], end_s: dict[tuple[str, str], float],
                  duration_s: float) -> dict[tuple[str, str], float]:
    return {thread: (seconds - start_s.get(thread, 0)) / duration_s
            for thread, seconds in end_s.items()}


def get_peer_binary() -> Path:
    return get_default_binary().with_name("peer_ingest")


def find_napi_threads() -> set[int]:
    return {int(word) for word in subprocess.run(["pgrep", "^napi/eth0"], text=True, check=False,
                                                 capture_output=True).stdout.split()}


def format_mask(cpus: Sequence[int]) -> str:
    digits = f"{sum(1 << cpu for cpu in cpus):x}"
    return ",".join(reversed([digits[max(end - 8, 0):end] for end in range(len(digits), 0, -8)]))
