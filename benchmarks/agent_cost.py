#!/usr/bin/python3
"""Measures `haul agent` on the packet network, and prints one JSON line per scenario and run.

Needs root: each run has its own network namespaces and a new server.
"""

import argparse
import json
import os
import statistics
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from harness import Testbed, find_missing_namespace_support, open_route, wait_until  # noqa: E402
from harness.agents import Agent  # noqa: E402
from harness.testbed import DEFAULT_TRUCK  # noqa: E402
from harness.processes import read_cpu_seconds  # noqa: E402

Figures = dict[str, float]

MODEMS = [{"name": "modem_a", "rate_mbit": 30, "rtt_ms": 55},
          {"name": "modem_b", "rate_mbit": 15, "rtt_ms": 70}]
WIFI = {"name": "wifi", "rate_mbit": 60, "rtt_ms": 10}
SECONDS_PER_DAY = 86_400
HEARTBEAT_INTERVAL_S = 28
IDLE_TIMEOUT_S = 30


def verify_hashes(agent: Agent) -> None:
    entries = agent.list_versions()
    if {entry["name"]: entry["sha256"] for entry in entries if entry["complete"]} != agent.hashes:
        sys.exit(f"the stored hashes differ: {agent.process.describe()}")


def measure_backlog(testbed: Testbed, file_count: int) -> Figures:
    """Queues and then drains files of 100 bytes with names of 47 bytes."""
    agent = Agent(open_route(testbed, "packet"))
    for index in range(file_count):
        agent.add_file(f"telemetry/day-{index // 1000:04}/engine-sample-{index:010}.log", 100)
    start_time = time.monotonic()
    agent.start()
    agent.wait_for_log("saved")
    first_saved_s = time.monotonic() - start_time
    agent.wait_for_log("scanned the spool", 3600)
    while agent.run_control()["backlog_file_count"] > 0 or agent.list_files():
        time.sleep(0.2)
    drain_s = time.monotonic() - start_time
    verify_hashes(agent)
    return {"first_saved_s": first_saved_s, "drain_s": drain_s,
            "peak_memory_mib": agent.process.get_peak_memory() / 2**20}


def measure_cpu(testbed: Testbed, paths: Sequence[object]) -> Figures:
    agent = Agent(open_route(testbed, "packet", {"paths": paths}))
    file_count, file_size = 6, 50_000_000
    for index in range(file_count):
        agent.add_file(f"{index}.mp4", file_size)
    start_time = time.monotonic()
    agent.start()
    agent.wait_until_empty()
    elapsed_s, cpu_s = time.monotonic() - start_time, read_cpu_seconds(agent.process.pid)
    read_bytes = int(Path(f"/proc/{agent.process.pid}/io").read_text().split()[1])
    verify_hashes(agent)
    return {"mbit_per_s": file_count * file_size * 8e-6 / elapsed_s,
            "read_ratio": read_bytes / (file_count * file_size),
            "core_percent": 100 * cpu_s / elapsed_s}


def measure_idle_traffic(testbed: Testbed, network: str) -> Figures:
    """The start and three heartbeats with two metered links, extended to a day."""
    agent = Agent(open_route(testbed, network, {"paths": MODEMS}))
    agent.start("--metered", "modem_a,modem_b")
    time.sleep(10)
    start_bytes = sum(agent.get_link_bytes().values())
    time.sleep(3 * HEARTBEAT_INTERVAL_S)
    heartbeat_bytes = (sum(agent.get_link_bytes().values()) - start_bytes) / 3
    return {"start_bytes": start_bytes, "heartbeat_bytes": heartbeat_bytes,
            "bytes_per_day": start_bytes + heartbeat_bytes * SECONDS_PER_DAY / HEARTBEAT_INTERVAL_S}


def measure_lone_file(testbed: Testbed, size: int) -> Figures:
    """IP bytes on two metered links, from the file's arrival until its connection has closed."""
    agent = Agent(open_route(testbed, "packet", {"paths": MODEMS}))
    agent.start("--metered", "modem_a,modem_b")
    byte_counts = []
    # The first file leaves a TLS ticket.
    for name, file_size in (("first.bin", 10_000), ("telemetry/second.bin", size)):
        agent.add_file(name, file_size)
        agent.wait_until_empty()
        time.sleep(IDLE_TIMEOUT_S + 5)
        byte_counts.append(sum(agent.get_link_bytes().values()))
    verify_hashes(agent)
    return {"wire_bytes": byte_counts[1] - byte_counts[0]}


def measure_request(testbed: Testbed, loses_mapping: bool) -> Figures:
    """Until an idle truck has a request. The NAT forgets it just after its first report."""
    nat = {"type": "nat", "rebind_at_s": [3] if loses_mapping else []}
    agent = Agent(open_route(testbed, "packet", {"paths": [MODEMS[0] | {"middleboxes": [nat]}]}),
                  '[[rule]]\npattern = "*"\non_request = true\n')
    agent.add_file("clip.mp4", 100_000)
    agent.start()
    time.sleep(4)
    start_time = time.monotonic()
    agent.route.server.run_admin("request", "--truck", DEFAULT_TRUCK, "clip.mp4")
    agent.wait_for_log("received the request")
    received_s = time.monotonic() - start_time
    agent.wait_until_empty()
    saved_s = time.monotonic() - start_time
    verify_hashes(agent)
    return {"received_s": received_s, "saved_s": saved_s}


def measure_incident(testbed: Testbed) -> Figures:
    """From the arrival of a 100 kB clip, behind a backlog that fills both modems, until saved."""
    agent = Agent(open_route(testbed, "packet", {"paths": MODEMS}),
                  '[[rule]]\npattern = "incidents/*"\npriority = 9\n')
    agent.add_file("video.mp4", 200_000_000)
    agent.start()
    time.sleep(6)
    agent.add_file("incidents/clip.mp4", 100_000, age_s=0)
    start_time = time.monotonic()
    agent.wait_for_log('saved "incidents/clip.mp4"')
    return {"saved_s": time.monotonic() - start_time}


def measure_wifi_return(testbed: Testbed) -> Figures:
    """From the end of a Wi-Fi outage until the modems carry under 10 kB in 250 ms."""
    outage_s = 10
    wifi = WIFI | {"outages": [{"at_s": 0, "for_s": outage_s}]}
    agent = Agent(open_route(testbed, "packet", {"paths": [*MODEMS, wifi]}),
                  '[[rule]]\npattern = "*"\nlinks = "prefer_unmetered"\n')
    agent.add_file("video.mp4", 200_000_000)
    agent.start("--metered", "modem_a,modem_b")
    assert agent.route.emulator is not None
    return_time = agent.route.emulator.get_start_time() + outage_s
    time.sleep(max(0, return_time - time.monotonic()))

    def are_modems_idle() -> bool:
        before = agent.get_link_bytes()
        time.sleep(0.25)
        after = agent.get_link_bytes()
        return sum(after[name] - before[name] for name in ("modem_a", "modem_b")) < 10_000

    wait_until(are_modems_idle, "idle modems")
    return {"leave_s": time.monotonic() - return_time}


def measure_freshness(testbed: Testbed) -> Figures:
    """Appends 100 random bytes every 10 ms, and times each until `get --follow` returns it."""
    agent = Agent(open_route(testbed, "packet", {"paths": MODEMS}),
                  '[[rule]]\npattern = "*.log"\nfollow = true\n')
    server = agent.route.server
    record_size, record_count, interval_s = 100, 3000, 0.01
    with (agent.spool / "engine.log").open("wb", buffering=0) as writer:
        writer.write(b"#")
        agent.start()
        agent.wait_for_commit()
        reader = testbed.start_haul("get", *server.get_admin_arguments(), "--truck", DEFAULT_TRUCK,
                                    "--follow", "engine.log", namespace=server.namespace)
        start_bytes = sum(agent.get_link_bytes().values())
        write_times: list[float] = []
        delays: list[float] = []
        start_time = time.monotonic()
        while len(delays) < record_count and reader.is_running():
            now = time.monotonic()
            if len(write_times) < min(record_count, (now - start_time) / interval_s):
                writer.write(os.urandom(record_size))
                write_times.append(now)
            read_count = reader.stdout_path.stat().st_size // record_size
            delays += [now - write_time for write_time in write_times[len(delays):read_count]]
            time.sleep(interval_s / 4)
    if reader.stdout_path.read_bytes() != (agent.spool / "engine.log").read_bytes():
        sys.exit(f"the followed bytes differ: {reader.describe()}")
    link_bytes = sum(agent.get_link_bytes().values()) - start_bytes
    return {"median_s": statistics.median(delays), "p99_s": statistics.quantiles(delays, n=100)[-1],
            "overhead_percent": 100 * (link_bytes / (record_size * record_count) - 1)}


def measure_first_commit(testbed: Testbed) -> Figures:
    """An 8 GB file. strace delays each read of 256 KiB as a card of 50 MB/s would."""
    agent = Agent(open_route(testbed, "packet", {"paths": MODEMS}))
    path = agent.add_file("video.mp4", 20_000_000)
    os.truncate(path, 8_000_000_000)
    os.utime(path, (time.time() - 60,) * 2)
    start_time = time.monotonic()
    agent.start(wrapper=["strace", "-D", "-f", "--seccomp-bpf", "-o", os.devnull, "-P", path,
                         "-e", "trace=pread64", "-e", f"inject=pread64:delay_enter={2**18 // 50}"])
    agent.wait_for_commit()
    return {"first_commit_s": time.monotonic() - start_time}


SCENARIOS: dict[str, Callable[[Testbed], Figures]] = {
    "backlog-1": lambda testbed: measure_backlog(testbed, 1),
    "backlog-10000": lambda testbed: measure_backlog(testbed, 10_000),
    "backlog-100000": lambda testbed: measure_backlog(testbed, 100_000),
    "cpu": lambda testbed: measure_cpu(testbed, [*MODEMS, WIFI]),
    "cpu-depot": lambda testbed: measure_cpu(testbed, [WIFI | {"rate_mbit": 150, "rtt_ms": 2}]),
    "first-commit": measure_first_commit,
    "freshness": measure_freshness,
    "idle": lambda testbed: measure_idle_traffic(testbed, "packet"),
    "idle-udp": lambda testbed: measure_idle_traffic(testbed, "udp"),
    "incident": measure_incident,
    "lone-10kB": lambda testbed: measure_lone_file(testbed, 10_000),
    "lone-1MB": lambda testbed: measure_lone_file(testbed, 1_000_000),
    "request": lambda testbed: measure_request(testbed, False),
    "request-after-nat": lambda testbed: measure_request(testbed, True),
    "wifi-return": measure_wifi_return,
}
# Past the limit of 2,000,000 tracked files. Needs 10 GB in the temporary directory.
LONG_SCENARIOS = {"backlog-2100000": lambda testbed: measure_backlog(testbed, 2_100_000)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    scenarios = SCENARIOS | LONG_SCENARIOS
    parser.add_argument("--scenario", action="append", choices=scenarios,
                        help=f"default: all but {', '.join(LONG_SCENARIOS)}")
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    if reason := find_missing_namespace_support():
        sys.exit(reason)
    for name in arguments.scenario or SCENARIOS:
        for _ in range(arguments.runs):
            with tempfile.TemporaryDirectory() as directory, Testbed(Path(directory)) as testbed:
                figures = {key: round(value, 3) for key, value in scenarios[name](testbed).items()}
            print(json.dumps({"scenario": name, **figures}), flush=True)


if __name__ == "__main__":
    main()
