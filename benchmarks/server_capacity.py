#!/usr/bin/env python3
"""Measures `haul serve` as packaged, or a peer, over a veth link. Needs root.

The main scenario is `production`: three replicas, and many slow trucks beside a few fast ones.
A third of their links cannot join, so most trucks stripe, and a quarter of their files compress.
The server and the softirq of its packets (RPS) run on --cores processors, and its CPU time is all
non-idle time of those processors. The machine should therefore run nothing else.
Each scenario prints one JSON line per run. A run fails if a file does, or is read back wrong.
"""

import argparse
import json
import re
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from capacity.bench import Bench, read_packaged_capabilities  # noqa: E402
from capacity.minio_peer import measure_minio  # noqa: E402
from harness.namespaces import find_missing_kernel_mptcp  # noqa: E402
from harness.processes import Event, Process  # noqa: E402
from harness.testbed import Testbed  # noqa: E402

KEEPALIVE_SETTLING_S = 5  # A connection sends frequent keepalives after its last data.
PRODUCTION_FILE_S = 16  # The time that each truck of the mix takes for one file.
PRODUCTION_ARGUMENTS = ("--stripped-fraction", 0.33, "--compressible-fraction", 0.25)
RELATIVE_METRICS = {"peer_bytes_per_byte": "cluster_sent_bytes_total",
                    "exported_bytes_per_byte": "exported_bytes_total"}


def read_kilobytes(path: str, field: str) -> float:
    match = re.search(rf"^{field}:\s+(\d+) kB", Path(path).read_text(), re.MULTILINE)
    assert match is not None
    return int(match[1]) * 1.024


def select_fields(load: Process, *names: str) -> Event:
    summary = load.wait_for_event("summary", timeout_s=300)
    sys.stderr.write(load.read_stderr())
    return {name: summary.get(name) for name in names}


def select_save_times(load: Process) -> Event:
    summary = load.wait_for_event("summary")
    return {name: summary[name] for name in summary if name.endswith("_s") and "_saved_" in name}


def check_loads(loads: list[Process]) -> None:
    for load in loads:
        if load.wait(300) != 0 or load.wait_for_event("summary")["failed_file_count"] > 0:
            raise RuntimeError(f"files failed or were read back wrong: {load.describe()}")


def describe_throughput(rate: float, efficiency: float, cpu: Event) -> Event:
    metrics = cpu.get("server", {})
    return {"gbit_per_s": rate * 8e-9, "gbit_per_cpu_s": efficiency * 8e-9,
            "cpu_s_per_gb": 1e9 / efficiency,
            "process_cpu_s_per_gb": 1e9 * cpu["process_cores"] / rate,
            "disk_bytes_per_byte": cpu["events_per_s"]["disk_bytes"] / rate,
            "packets_per_mb": [round(cpu["events_per_s"][name] * 1e6 / rate)
                               for name in ("packets_in", "packets_out")],
            **{name: count / max(metrics.get("cluster_committed_bytes_total", 0), 1)
               for name, metric in RELATIVE_METRICS.items() if (count := metrics.get(metric))},
            **cpu}


def parse_mix(options: argparse.Namespace) -> list[tuple[int, float]]:
    """The number of trucks in each class, and their Mbit/s."""
    classes = [truck_class.split("x") for truck_class in options.mix.split(",")]
    return [(round(float(count) * options.scale), float(mbit)) for count, mbit in classes]


def measure_production(bench: Bench) -> Event:
    mix = parse_mix(bench.options)
    offered = {"offered_gbit_per_s": sum(count * mbit for count, mbit in mix) / 1000}
    if bench.options.is_peer:
        trucks = [(int(mbit * 125_000), int(mbit * 125_000 * PRODUCTION_FILE_S))
                  for count, mbit in mix for _ in range(count)]
        return offered | describe_throughput(*measure_minio(bench, trucks))
    bench.start_haul_server()
    loads = []
    mix_arguments = () if bench.options.plain else PRODUCTION_ARGUMENTS
    for index, (count, mbit) in enumerate(mix):
        loads.append(bench.start_load(
            "--connections", count, "--busy-connections", count, "--trucks", count,
            "--truck-prefix", f"class{index}-", "--truck-mbit", mbit,
            "--file-size", int(mbit * 125_000 * PRODUCTION_FILE_S),
            "--duration", bench.get_load_duration() + 4, *bench.options.load_arguments.split(),
            *mix_arguments, prefix=f"10.{64 + index}.0.0/16"))
    if bench.options.probe_rate:
        loads.append(bench.start_load(
            "--connections", 20, "--trucks", 20, "--truck-prefix", "probe-", "--file-size", 100_000,
            "--start-at", time.time() + bench.options.warm_up - 2,  # After the trucks' slow start.
            "--duration", bench.options.seconds + 4, prefix="10.79.0.0/16", thread_count=1,
            file_rate=bench.options.probe_rate))
    result = describe_throughput(*bench.measure_interval(loads, "committed_bytes"))
    check_loads(loads)
    if bench.options.probe_rate:
        result["probe"] = select_save_times(loads[-1])
    return offered | result


def measure_throughput(bench: Bench) -> Event:
    options = bench.options
    if options.is_peer:
        bench.add_kernel_subflows()
        bench.start_peer_server()
        bench.start_peer_client("send", options.connections, *filter(None, [options.truck_mbit]))
        reporter = bench.servers[0]
    else:
        bench.start_haul_server()
        reporter = bench.start_load(
            "--connections", options.connections, "--busy-connections", options.connections,
            "--duration", bench.get_load_duration(), "--file-size", bench.get_file_size(),
            *(["--truck-mbit", options.truck_mbit] if options.truck_mbit else []))
    result = describe_throughput(*bench.measure_interval([reporter], "committed_bytes"))
    check_loads([] if options.is_peer else [reporter])
    return result


def measure_joins(bench: Bench) -> Event:
    """Every idle connection adds two subflows to its first."""
    options = bench.options
    join_count = 2 * options.connections
    duration_s = join_count / options.join_rate
    if options.is_peer:
        bench.start_peer_server()
        bench.start_peer_client("idle", options.connections)
        time.sleep(options.warm_up)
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
    rate, efficiency, cpu = bench.measure_interval([load], "accepted_join_count")
    return {"joins_per_s": rate, "joins_per_cpu_s": efficiency, **cpu, **select_fields(
        load, "join_p50_ms", "join_p99_ms", "refused_join_count", "unanswered_join_count")}


def measure_memory(bench: Bench) -> Event:
    """The growth of the resident size. The kernel's slabs hold the sockets of both sides."""
    options = bench.options
    bench.start_peer_server() if options.is_peer else bench.start_haul_server()
    status_path = f"/proc/{bench.servers[0].pid}/status"
    resident_kb = read_kilobytes(status_path, "VmRSS")
    slab_kb = read_kilobytes("/proc/meminfo", "Slab")
    if options.is_peer:
        bench.add_kernel_subflows()
        bench.start_peer_client("idle", options.connections)
    else:
        bench.start_load("--connections", options.connections, "--duration", 60)
    time.sleep(options.warm_up)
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
    quiet_rate = bench.measure_interval([uploads], "committed_bytes")[0]
    load = bench.start_load(
        "--connections", options.connections, "--join-rate", options.join_rate,
        "--forged-join-rate", options.forged_join_rate, "--duration", bench.get_load_duration())
    storm_rate, _, cpu = bench.measure_interval([uploads], "committed_bytes")
    return {"quiet_gbit_per_s": quiet_rate * 8e-9, "storm_gbit_per_s": storm_rate * 8e-9, **cpu,
            "resident_mb": read_kilobytes(f"/proc/{bench.servers[0].pid}/status", "VmRSS") / 1000,
            "server": bench.sum_metrics("refused_joins|fallbacks|_drop"),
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
        "--file-size", bench.get_file_size(), "--reconnect-at", options.warm_up,
        "--duration", bench.get_load_duration())
    return select_fields(load, "resume_p50_s", "resume_p99_s", "resume_max_s", "failed_file_count",
                         "reopened_connection_count")


def measure_small_files(bench: Bench) -> Event:
    options = bench.options
    bench.start_haul_server()
    load = bench.start_load(
        "--connections", options.connections, "--trucks", options.connections,
        "--busy-connections", 0 if options.file_rate else options.connections,
        "--file-size", options.file_size, "--duration", bench.get_load_duration(),
        file_rate=options.file_rate)
    rate, efficiency, cpu = bench.measure_interval([load], "saved_file_count")
    check_loads([load])
    return {"files_per_s": rate, "files_per_cpu_s": efficiency, **select_save_times(load), **cpu}


def measure_overload(bench: Bench) -> Event:
    """Every connection sends as fast as it can and loses packets, so it holds out-of-order data."""
    options = bench.options
    config_path = bench.testbed.make_path("server.toml")
    config_path.write_text(f'[limits]\nmemory = "{options.memory_mib}MiB"\n')
    bench.start_haul_server("--config", config_path)
    status_path = f"/proc/{bench.servers[0].pid}/status"
    idle_kb = read_kilobytes(status_path, "VmRSS")
    load = bench.start_load(
        "--connections", options.connections, "--busy-connections", options.connections,
        "--file-size", bench.get_file_size(), "--loss", 0.03,
        "--duration", bench.get_load_duration())
    rate, _, cpu = bench.measure_interval([load], "committed_bytes")
    return {"gbit_per_s": rate * 8e-9, **cpu, "idle_resident_mb": idle_kb / 1000,
            "peak_resident_mb": read_kilobytes(status_path, "VmHWM") / 1000,
            **select_fields(load, "live_connection_count", "reopened_connection_count",
                            "failed_file_count", "commit_gap_p99_s", "commit_gap_max_s")}


SCENARIOS: dict[str, Callable[[Bench], Event]] = {
    "production": measure_production,
    "throughput": measure_throughput, "joins": measure_joins, "memory": measure_memory,
    "rejoins": measure_rejoins, "storm": measure_storm, "reconnect": measure_reconnect,
    "small-files": measure_small_files, "overload": measure_overload}
PEER_SCENARIOS = {"peer": ("throughput", "joins", "memory"), "minio": ("production",)}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--systems", default="haul",
                        help="to run alternately: haul, peer, minio, or the path of another build")
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--cores", type=int, help="of all servers (default: one for each)")
    parser.add_argument("--first-cpu", type=int, help="of the server (default: it gets the last)")
    parser.add_argument("--threads", type=int,
                        help="packet threads (default: one per core, unless replicated)")
    parser.add_argument("--connections", type=int, default=4)
    parser.add_argument("--truck-mbit", type=float, help="the rate of each connection")
    parser.add_argument("--join-rate", type=int, default=9000)
    parser.add_argument("--forged-join-rate", type=int, default=100_000)
    parser.add_argument("--seconds", type=int, default=8, help="the measured interval")
    parser.add_argument("--warm-up", type=int, default=12,
                        help="seconds before it; the peer's 400 connections need 10")
    parser.add_argument("--mix", default="1000x0.5,100x2,20x10", help="production: COUNTxMBIT,...")
    parser.add_argument("--scale", type=float, default=1, help="production: multiplies the counts")
    parser.add_argument("--plain", action="store_true",
                        help="production: every link joins and no file compresses")
    parser.add_argument("--paced", action="store_true",
                        help="senders limit their own rate, as those of the peer and of 0.1.1 do")
    parser.add_argument("--export", action="store_true",
                        help="the servers export to MinIO over TLS; give --warm-up 20 or more")
    parser.add_argument("--load-arguments", default="", help="production: more for `haul load`")
    parser.add_argument("--probe-rate", type=float, default=0,
                        help="production: further files of 100 kB a second, whose time is reported")
    parser.add_argument("--file-size", type=int, default=100_000, help="small-files: in bytes")
    parser.add_argument("--file-rate", type=float, default=0,
                        help="small-files: files a second (default: as many as are saved)")
    parser.add_argument("--moderation-us", type=int, default=0,
                        help="the interval of emulated interrupt moderation (default: none)")
    parser.add_argument("--load-threads", type=int, default=4)
    parser.add_argument("--server-binary", type=Path, help="default: the generator's")
    parser.add_argument("--capabilities", default=read_packaged_capabilities(),
                        help="of the servers (default: %(default)s, as packaged)")
    parser.add_argument("--network", choices=("packet", "udp"), default="packet")
    parser.add_argument("--replicated", action="store_true", help="run a cluster")
    parser.add_argument("--servers", type=int, default=3, help="of the cluster")
    parser.add_argument("--rtt-ms", type=int, help="default: 55 for production, and else 0")
    parser.add_argument("--memory-mib", type=int, default=256, help="the limit under overload")
    parser.add_argument("--directory", type=Path, help="where the data goes; not tmpfs")
    parser.add_argument("--profile", type=Path, help="write perf data of the server's cores here")
    options = parser.parse_args()
    options.replicated |= options.scenario == "production"
    options.cores = options.cores or (options.servers if options.replicated else 1)
    if options.rtt_ms is None:
        options.rtt_ms = 55 if options.scenario == "production" else 0
    for peer in PEER_SCENARIOS.keys() & options.systems.split(","):
        if options.scenario not in PEER_SCENARIOS[peer]:
            parser.error(f"{peer} runs only {', '.join(PEER_SCENARIOS[peer])}")
        if options.rtt_ms or options.export:
            parser.error(f"{peer} is comparable only with --rtt-ms 0 and without --export")
        if peer == "peer" and (reason := find_missing_kernel_mptcp()):
            parser.error(reason)
    if options.export and options.scenario == "overload":
        parser.error("overload has its own server configuration, which excludes --export")
    return options


def main() -> None:
    options = parse_arguments()
    for system in options.systems.split(",") * options.runs:
        options.is_peer = system in PEER_SCENARIOS
        binary = None if system == "haul" or options.is_peer else Path(system).resolve()
        with tempfile.TemporaryDirectory(dir=options.directory) as directory:
            with Testbed(Path(directory), binary) as testbed:
                result = SCENARIOS[options.scenario](Bench(testbed, options))
        result = {name: round(value, 3) if isinstance(value, float) else value
                  for name, value in result.items()}
        print(json.dumps({"scenario": options.scenario, "system": system, "cores": options.cores,
                          "connections": options.connections, **result}), flush=True)


if __name__ == "__main__":
    main()
