#!/usr/bin/env python3
"""Measures one `haul serve`, or its kernel peer, over a veth link. Needs root.

The server and the softirq of its packets (RPS) run on --cores processors, and its CPU time is all
non-idle time of those processors. The machine should therefore run nothing else.
Each scenario prints one JSON line per run.
"""

import argparse
import dataclasses
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness.namespaces import find_missing_kernel_mptcp  # noqa: E402
from harness.processes import Event, Process  # noqa: E402
from harness.testbed import Testbed, get_default_binary  # noqa: E402

SERVER_HOST = "10.2.0.2"
SERVER_PORTS = (4450, 4460, 4470)
SERVER_ADDRESS = f"{SERVER_HOST}:{SERVER_PORTS[0]}"
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
WARM_UP_S = 3
KEEPALIVE_SETTLING_S = 5  # A connection sends frequent keepalives after its last data.
KERNEL_SUBFLOW_ADDRESSES = ("10.2.0.11", "10.2.0.12")


@dataclasses.dataclass
class CpuSample:
    time_s: float
    idle_s: float  # Of the server's processors.
    thread_s: dict[str, float]  # Of the server process, by thread name.
    packet_counts: list[int]  # Received, sent and dropped by the server's link.


class Bench:
    """Two namespaces, and the processors of each."""

    def __init__(self, testbed: Testbed, options: argparse.Namespace) -> None:
        self.testbed = testbed
        self.options = options
        self.ports = SERVER_PORTS if options.replicated else SERVER_PORTS[:1]
        processors = sorted(os.sched_getaffinity(0))
        self.server_cpus = processors[options.first_cpu or -options.cores:][:options.cores]
        self.client_cpus = [cpu for cpu in processors if cpu < self.server_cpus[0]] or processors
        self.client = testbed.create_namespace("client")
        self.server = testbed.create_namespace("server")
        self.client.connect_veth("eth0", "10.2.0.1/24", self.server, "eth0", f"{SERVER_HOST}/24")
        for namespace, cpus in ((self.client, self.client_cpus), (self.server, self.server_cpus)):
            namespace.run_command("ethtool", "-K", "eth0", "tso", "off", "gso", "off", "gro", "off")
            # A moderated veth queue holds 256 packets, which the bursts of several cores exceed.
            queue_count = max(options.cores // 2, 1) if options.moderation_us else 1
            namespace.run_command("ethtool", "-L", "eth0", "rx", queue_count, "tx", queue_count)
            for index in range(queue_count):
                path = f"/sys/class/net/eth0/queues/rx-{index}/rps_cpus"
                namespace.run_command("sh", "-c", f"echo {format_mask(cpus)} > {path}")
            namespace.set_sysctls({"net.mptcp.checksum_enabled": 1})
            namespace.run_ip("mptcp limits set subflows 8")
        if options.moderation_us:
            self.moderate_interrupts()
        self.process: Process

    def moderate_interrupts(self) -> None:
        """Delivers packets in batches, as a NIC does; veth alone interrupts for each packet.

        A NAPI thread on a processor of its own polls each queue, merges nothing, and hands its
        batch to RPS.
        """
        for namespace in (self.client, self.server):
            namespace.run_command("ethtool", "-K", "eth0", "gro", "on")
            namespace.run_ip("link set eth0 gro_max_size 1500")
            previous_ids = find_napi_threads()
            for name, value in (("gro_flush_timeout", self.options.moderation_us * 1000),
                                ("napi_defer_hard_irqs", 1000), ("threaded", 1)):
                namespace.run_command("sh", "-c", f"echo {value} > /sys/class/net/eth0/{name}")
            for thread_id in find_napi_threads() - previous_ids:
                os.sched_setaffinity(thread_id, [self.client_cpus.pop()])

    def start_on(self, is_server: bool, name: str, *command: object) -> Process:
        cpus = ",".join(map(str, self.server_cpus if is_server else self.client_cpus))
        return self.testbed.start_process(name, ["taskset", "-c", cpus, *command],
                                          self.server if is_server else self.client)

    def start_haul_server(self, *arguments: object) -> None:
        """With --replicated, three servers share the processors, which then pay for all copies."""
        options = self.options
        members = [{"name": f"server-{index + 1}", "listen": f"{SERVER_HOST}:{port}",
                    "peer": f"127.0.0.1:{port + 2}"} for index, port in enumerate(self.ports)]
        if options.replicated:
            map_path = self.testbed.make_path("map.json")
            map_path.write_text(json.dumps({"servers": members}))
            arguments += ("--cluster-map", map_path)
        limits = ["setpriv", "--bounding-set=-all,+net_raw"] if options.net_raw_only else []
        for member, port in zip(members, self.ports):
            self.process = self.start_on(
                True, "serve", *limits, options.server_binary, "serve",
                "--listen", member["listen"], "--admin-listen", f"127.0.0.1:{port + 1}",
                "--data-dir", self.testbed.make_path("data"),
                "--credentials", self.testbed.get_credentials("server", member["name"]),
                "--threads", options.threads or options.cores, *arguments)
            self.process.wait_while_running(lambda: self.process.is_listening(port + 1),
                                            "the listener")

    def start_load(self, *arguments: object, prefix: str = "10.64.0.0/16",
                   thread_count: int | None = None) -> Process:
        """Returns when all connections are open."""
        load = self.start_on(
            False, "load", get_default_binary(), "load", "--json",
            "--server", ",".join(f"{SERVER_HOST}:{port}" for port in self.ports),
            "--source-prefix", prefix, "--ca-dir", self.testbed.authority_directory,
            "--threads", thread_count or self.options.load_threads, "--file-rate", 0,
            "--rtt-ms", self.options.rtt_ms, *arguments)
        load.wait_for_event("connected", timeout_s=900)
        return load

    def start_peer_server(self) -> None:
        data_directory = self.testbed.make_path("data")
        data_directory.mkdir()
        self.process = self.start_on(True, "peer", get_peer_binary(), "serve", SERVER_ADDRESS,
                                     self.testbed.get_credentials("server"), data_directory)
        self.process.wait_while_running(lambda: self.process.is_listening(4450), "the listener")

    def start_peer_client(self, mode: str, *arguments: object) -> None:
        self.start_on(False, "sender", get_peer_binary(), mode, SERVER_ADDRESS,
                      self.testbed.get_credentials("truck"), *arguments).wait_for_event("connected")

    def add_kernel_subflows(self) -> None:
        for address in KERNEL_SUBFLOW_ADDRESSES:
            self.client.run_ip(f"address replace {address}/24 dev eth0")
            self.client.run_ip(f"mptcp endpoint add {address} subflow")

    def sample_cpu(self) -> CpuSample:
        lines = Path("/proc/stat").read_text().splitlines()
        rows = {line.split()[0]: line.split() for line in lines}
        idle_ticks = sum(int(rows[f"cpu{cpu}"][4]) + int(rows[f"cpu{cpu}"][5])
                         for cpu in self.server_cpus)
        thread_s: dict[str, float] = {}
        for task in Path(f"/proc/{self.process.pid}/task").iterdir():
            name = re.sub(r"-?\d+$", "", (task / "comm").read_text().strip())
            seconds = int((task / "schedstat").read_text().split()[0]) / 1e9
            thread_s[name] = thread_s.get(name, 0) + seconds
        link = Path(f"/proc/{self.process.pid}/net/dev").read_text().split("eth0:")[1].split()
        return CpuSample(time.monotonic(), idle_ticks / TICKS_PER_SECOND, thread_s,
                         [int(link[1]), int(link[9]), int(link[3]) + int(link[11])])

    def get_busy_seconds(self, start: CpuSample, end: CpuSample) -> float:
        return (end.time_s - start.time_s) * len(self.server_cpus) - (end.idle_s - start.idle_s)

    def describe_cpu(self, start: CpuSample, end: CpuSample) -> Event:
        duration_s = end.time_s - start.time_s
        threads = {name: round((seconds - start.thread_s.get(name, 0)) / duration_s, 2)
                   for name, seconds in end.thread_s.items()}
        return {"busy_cores": self.get_busy_seconds(start, end) / duration_s,
                "packets_in_out_dropped_per_s": [
                    round((last - first) / duration_s)
                    for first, last in zip(start.packet_counts, end.packet_counts)],
                "thread_cores": {name: cores for name, cores in threads.items() if cores}}

    def measure_interval(self, reporter: Process, counter: str) -> tuple[float, float, Event]:
        """Returns the counter's increase per second and per CPU-second, and the CPU use."""
        def sample_at(elapsed_s: float) -> tuple[Event, CpuSample]:
            event = reporter.wait_for_event(
                "progress", lambda event: event["elapsed_s"] >= elapsed_s, elapsed_s + 60)
            return event, self.sample_cpu()

        events = reporter.read_events("progress")
        first, start = sample_at((events[-1]["elapsed_s"] if events else 0) + WARM_UP_S - 0.5)
        profiler = self.options.profile and self.testbed.start_process("perf", [
            "perf", "record", "-g", "-F", 2000, "-C", ",".join(map(str, self.server_cpus)),
            "-o", self.options.profile, "sleep", self.options.seconds - 1])
        last, end = sample_at(first["elapsed_s"] + self.options.seconds - 0.5)
        if profiler:
            profiler.wait()
        rate = (last[counter] - first[counter]) / (last["elapsed_s"] - first["elapsed_s"])
        cpu = self.describe_cpu(start, end)
        return rate, rate / cpu["busy_cores"], cpu

    def get_file_size(self) -> int:
        """The server reserves disk space for two open files per connection: 12 GB at most."""
        return min(64_000_000, 6_000_000_000 // int(self.options.connections) // len(self.ports))

    def get_load_duration(self) -> int:
        return int(WARM_UP_S + self.options.seconds + 1)


def get_peer_binary() -> Path:
    return get_default_binary().with_name("peer_ingest")


def find_napi_threads() -> set[int]:
    return {int(word) for word in subprocess.run(["pgrep", "^napi/eth0"], text=True, check=False,
                                                 capture_output=True).stdout.split()}


def format_mask(cpus: Sequence[int]) -> str:
    digits = f"{sum(1 << cpu for cpu in cpus):x}"
    return ",".join(reversed([digits[max(end - 8, 0):end] for end in range(len(digits), 0, -8)]))


def read_kilobytes(path: str, field: str) -> float:
    match = re.search(rf"^{field}:\s+(\d+) kB", Path(path).read_text(), re.MULTILINE)
    assert match is not None
    return int(match[1]) * 1.024


def select_fields(load: Process, *names: str) -> Event:
    summary = load.wait_for_event("summary", timeout_s=300)
    sys.stderr.write(load.read_stderr())
    return {name: summary.get(name) for name in names}


def measure_throughput(bench: Bench) -> Event:
    options = bench.options
    if options.is_peer:
        bench.add_kernel_subflows()
        bench.start_peer_server()
        bench.start_peer_client("send", options.connections, *filter(None, [options.truck_mbit]))
        reporter = bench.process
    else:
        bench.start_haul_server()
        reporter = bench.start_load(
            "--connections", options.connections, "--busy-connections", options.connections,
            "--duration", bench.get_load_duration(), "--file-size", bench.get_file_size(),
            *(["--truck-mbit", options.truck_mbit] if options.truck_mbit else []))
    rate, efficiency, cpu = bench.measure_interval(reporter, "committed_bytes")
    return {"gbit_per_s": rate * 8e-9, "gbit_per_cpu_s": efficiency * 8e-9, **cpu}


def measure_joins(bench: Bench) -> Event:
    """Every idle connection adds two subflows to its first."""
    options = bench.options
    join_count = 2 * options.connections
    duration_s = join_count / options.join_rate
    if options.is_peer:
        bench.start_peer_server()
        bench.start_peer_client("idle", options.connections)
        time.sleep(WARM_UP_S)
        start = bench.sample_cpu()
        bench.add_kernel_subflows()
        time.sleep(duration_s)
        end = bench.sample_cpu()
        result = {"accepted_join_count": bench.server.read_counters()["MPTcpExtMPJoinAckRx"]}
    else:
        bench.start_haul_server()
        start_time = time.time() + options.connections / 1000 + KEEPALIVE_SETTLING_S
        load = bench.start_load("--connections", options.connections, "--late-paths", "--join-rate",
                                options.join_rate, "--duration", duration_s,
                                "--start-at", start_time)
        time.sleep(max(load.wait_for_event("connected")["start_unix_s"] - time.time(), 0))
        start = bench.sample_cpu()
        time.sleep(duration_s)
        end = bench.sample_cpu()
        result = select_fields(load, "accepted_join_count", "unanswered_join_count", "join_p99_ms")
    return {"joins_per_cpu_s": result["accepted_join_count"] / bench.get_busy_seconds(start, end),
            **result, **bench.describe_cpu(start, end)}


def measure_rejoins(bench: Bench) -> Event:
    """Each join replaces a subflow, so its cost includes a REMOVE_ADDR and two RSTs."""
    options = bench.options
    bench.start_haul_server()
    load = bench.start_load("--connections", options.connections, "--join-rate",
                            options.join_rate, "--duration", bench.get_load_duration())
    rate, efficiency, cpu = bench.measure_interval(load, "accepted_join_count")
    return {"joins_per_s": rate, "joins_per_cpu_s": efficiency, **cpu, **select_fields(
        load, "join_p50_ms", "join_p99_ms", "refused_join_count", "unanswered_join_count")}


def measure_memory(bench: Bench) -> Event:
    """The growth of the resident size. The kernel's slabs hold the sockets of both sides."""
    options = bench.options
    bench.start_peer_server() if options.is_peer else bench.start_haul_server()
    status_path = f"/proc/{bench.process.pid}/status"
    resident_kb = read_kilobytes(status_path, "VmRSS")
    slab_kb = read_kilobytes("/proc/meminfo", "Slab")
    if options.is_peer:
        bench.add_kernel_subflows()
        bench.start_peer_client("idle", options.connections)
    else:
        bench.start_load("--connections", options.connections, "--duration", 60)
    time.sleep(WARM_UP_S)
    start = bench.sample_cpu()
    time.sleep(options.seconds)
    growth_kb = read_kilobytes(status_path, "VmRSS") - resident_kb
    if options.is_peer:
        growth_kb += (read_kilobytes("/proc/meminfo", "Slab") - slab_kb) / 2
    return {"kb_per_connection": growth_kb / options.connections,
            **bench.describe_cpu(start, bench.sample_cpu())}


def measure_storm(bench: Bench) -> Event:
    """Uploads run first alone, then beside the idle connections' real and forged joins."""
    options = bench.options
    bench.start_haul_server()
    uploads = bench.start_load(
        "--connections", 100, "--busy-connections", 100, "--truck-mbit", options.truck_mbit or 10,
        "--file-size", "32MB", "--duration", 3600, "--truck-prefix", "busy-",
        prefix="10.65.0.0/16", thread_count=2)
    quiet_rate = bench.measure_interval(uploads, "committed_bytes")[0]
    load = bench.start_load(
        "--connections", options.connections, "--join-rate", options.join_rate,
        "--forged-join-rate", options.forged_join_rate, "--duration", bench.get_load_duration())
    storm_rate, _, cpu = bench.measure_interval(uploads, "committed_bytes")
    return {"quiet_gbit_per_s": quiet_rate * 8e-9, "storm_gbit_per_s": storm_rate * 8e-9, **cpu,
            "resident_mb": read_kilobytes(f"/proc/{bench.process.pid}/status", "VmRSS") / 1000,
            "connect_s": load.wait_for_event("connected")["connect_s"],
            **select_fields(load, "live_connection_count", "accepted_join_count",
                            "refused_join_count", "unanswered_join_count", "forged_join_count",
                            "attached_forged_join_count", "join_p50_ms", "join_p99_ms")}


def measure_reconnect(bench: Bench) -> Event:
    options = bench.options
    bench.start_haul_server()
    load = bench.start_load(
        "--connections", options.connections, "--busy-connections", options.connections,
        "--trucks", options.connections, "--truck-mbit", options.truck_mbit or 0.5,
        "--file-size", bench.get_file_size(), "--reconnect-at", WARM_UP_S,
        "--duration", bench.get_load_duration())
    return select_fields(load, "resume_p50_s", "resume_p99_s", "resume_max_s", "failed_file_count",
                         "reopened_connection_count")


def measure_small_files(bench: Bench) -> Event:
    bench.start_haul_server()
    load = bench.start_load(
        "--connections", bench.options.connections, "--busy-connections", bench.options.connections,
        "--file-size", 100_000, "--duration", bench.get_load_duration())
    rate, efficiency, cpu = bench.measure_interval(load, "saved_file_count")
    return {"files_per_s": rate, "files_per_cpu_s": efficiency, **cpu}


def measure_overload(bench: Bench) -> Event:
    """Every connection sends as fast as it can and loses packets, so it holds out-of-order data."""
    options = bench.options
    config_path = bench.testbed.make_path("server.toml")
    config_path.write_text(f'[limits]\nmemory = "{options.memory_mib}MiB"\n')
    bench.start_haul_server("--config", config_path)
    status_path = f"/proc/{bench.process.pid}/status"
    idle_kb = read_kilobytes(status_path, "VmRSS")
    load = bench.start_load(
        "--connections", options.connections, "--busy-connections", options.connections,
        "--file-size", bench.get_file_size(), "--loss", 0.03,
        "--duration", bench.get_load_duration())
    rate, _, cpu = bench.measure_interval(load, "committed_bytes")
    return {"gbit_per_s": rate * 8e-9, **cpu, "idle_resident_mb": idle_kb / 1000,
            "peak_resident_mb": read_kilobytes(status_path, "VmHWM") / 1000,
            **select_fields(load, "live_connection_count", "reopened_connection_count",
                            "failed_file_count", "commit_gap_p99_s", "commit_gap_max_s")}


SCENARIOS: dict[str, Callable[[Bench], Event]] = {
    "throughput": measure_throughput, "joins": measure_joins, "memory": measure_memory,
    "rejoins": measure_rejoins, "storm": measure_storm, "reconnect": measure_reconnect,
    "small-files": measure_small_files, "overload": measure_overload}
PEER_SCENARIOS = ("throughput", "joins", "memory")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--systems", default="haul", help="haul, peer or both, run alternately")
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--cores", type=int, default=1)
    parser.add_argument("--first-cpu", type=int, help="of the server (default: it gets the last)")
    parser.add_argument("--threads", type=int, help="packet threads (default: one per core)")
    parser.add_argument("--connections", type=int, default=4)
    parser.add_argument("--truck-mbit", type=float, help="the rate of each connection")
    parser.add_argument("--join-rate", type=int, default=9000)
    parser.add_argument("--forged-join-rate", type=int, default=100_000)
    parser.add_argument("--seconds", type=int, default=5, help="the measured interval")
    parser.add_argument("--moderation-us", type=int, default=0,
                        help="the interval of emulated interrupt moderation (default: none)")
    parser.add_argument("--load-threads", type=int, default=4)
    parser.add_argument("--server-binary", type=Path, default=get_default_binary())
    parser.add_argument("--net-raw-only", action="store_true",
                        help="give the server only CAP_NET_RAW, so that it has no IP bypass")
    parser.add_argument("--replicated", action="store_true", help="run a cluster of three servers")
    parser.add_argument("--rtt-ms", type=int, default=0, help="added by haul's load generator")
    parser.add_argument("--memory-mib", type=int, default=256, help="the limit under overload")
    parser.add_argument("--directory", type=Path, help="where the data goes; not tmpfs")
    parser.add_argument("--profile", type=Path, help="write perf data of the server's cores here")
    options = parser.parse_args()
    if "peer" in options.systems and (reason := find_missing_kernel_mptcp()):
        parser.error(reason)
    if "peer" in options.systems and options.scenario not in PEER_SCENARIOS:
        parser.error(f"the peer runs only {', '.join(PEER_SCENARIOS)}")
    return options


def main() -> None:
    options = parse_arguments()
    for system in options.systems.split(",") * options.runs:
        options.is_peer = system == "peer"
        with tempfile.TemporaryDirectory(dir=options.directory) as directory:
            with Testbed(Path(directory)) as testbed:
                result = SCENARIOS[options.scenario](Bench(testbed, options))
        result = {name: round(value, 3) if isinstance(value, float) else value
                  for name, value in result.items()}
        print(json.dumps({"scenario": options.scenario, "system": system, "cores": options.cores,
                          "connections": options.connections, **result}), flush=True)


if __name__ == "__main__":
    main()
