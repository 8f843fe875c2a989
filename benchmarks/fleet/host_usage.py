"""Samples how this host's processors, threads, disks and network are used."""

import collections
import contextlib
import json
import os
import re
import time
from pathlib import Path

CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
KERNEL_THREAD_FLAG = 0x00200000
MIN_RUNNING_S = 0.1


def read_cpu_seconds() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    return {state: int(count) / os.sysconf("SC_CLK_TCK") for state, count in zip(CPU_STATES, ticks)}


def read_thread_seconds() -> tuple[dict[str, float], dict[str, float]]:
    """The time that the living threads of each name have run, and have waited for a processor."""
    running: dict[str, float] = collections.defaultdict(float)
    queued: dict[str, float] = collections.defaultdict(float)
    for process in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # It has ended.
            flags = int(Path(f"/proc/{process}/stat").read_text().rpartition(")")[2].split()[6])
            for task in Path(f"/proc/{process}/task").iterdir():
                name = "kernel" if flags & KERNEL_THREAD_FLAG else re.sub(
                    r"-\d+$", "", (task / "comm").read_text().strip())
                running_ns, queued_ns, _ = map(int, (task / "schedstat").read_text().split())
                running[name] += running_ns / 1e9
                queued[name] += queued_ns / 1e9
    names = [name for name in running if running[name] > MIN_RUNNING_S]
    return ({name: round(running[name], 3) for name in names},
            {name: round(queued[name], 3) for name in names})


def read_disk_counters() -> dict[str, float]:
    """Of the disks that have a device, so that a loop device is not counted twice."""
    rows = [(path.parent / "stat").read_text().split()
            for path in Path("/sys/block").glob("*/device")]
    return {"disk_written_bytes": sum(int(row[6]) * 512 for row in rows),
            "disk_busy_s": max((int(row[9]) / 1e3 for row in rows), default=0)}


def read_sent_bytes() -> int:
    """Of the busiest interface but the loopback, so that a tunnel is not counted twice."""
    paths = Path("/sys/class/net").glob("*/statistics/tx_bytes")
    return max((int(path.read_text()) for path in paths if path.parts[-3] != "lo"), default=0)


def read_packet_counts() -> dict[str, int]:
    """TCP includes the loopback interface."""
    rows = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines()]
    counts = {names[0] + name: int(value) for names, values in zip(rows[::2], rows[1::2])
              for name, value in zip(names[1:], values[1:])}
    for path in Path("/sys/class/net").glob("*/statistics/?x_*"):
        if path.name[3:] in ("packets", "bytes", "dropped"):
            counts[f"{path.parts[-3]}:{path.name}"] = int(path.read_text())
    return {name: count for name, count in counts.items()
            if count and not name.startswith(("Ip", "Icmp"))}


def print_usage(role: str, index: int, interval_s: float, duration_s: float) -> None:
    """Prints one JSON line of counters per interval."""
    end_time = time.time() + duration_s
    while (sample_time := time.time()) < end_time:
        running_s, queued_s = read_thread_seconds()
        print(json.dumps({"event": "usage", "role": role, "index": index, "unix_s": sample_time,
                          "core_count": os.cpu_count(), "cpu_s": read_cpu_seconds(),
                          "running_s": running_s, "queued_s": queued_s,
                          "sent_bytes": read_sent_bytes(), "packets": read_packet_counts()}
                         | read_disk_counters()), flush=True)
        time.sleep(max(0, sample_time + interval_s - time.time()))
