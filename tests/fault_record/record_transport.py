"""Records `send` through `haul emulate` on random workloads, and checks the record.

Covers P1, P2, P4, P5, P6, B1, B3, T2, T3, T4, S1, S2 and S7. See README.md.
"""
import argparse
import json
import os
import random
import statistics
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import (
    EXIT_UNAVAILABLE,
    HAUL,
    MIB,
    Cluster,
    Process,
    mount_tmpfs,
    parse_json_lines,
    require_condition,
    run_haul,
    run_isolated,
)

MIDDLEBOXES = [
    {"type": "strip_options"},
    {"type": "strip_options", "scope": "data"},
    {"type": "rewrite_sequence"},
    {"type": "split"},
    {"type": "merge"},
    {"type": "nat"},
    {"type": "drop_unseen_ack"},
    {"type": "terminating_proxy"},
]
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--output", type=Path, required=True, help="file of the record")
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--rounds", type=int, default=3)
options = parser.parse_known_args()[0]


def create_workload(kind, generator):
    paths = [
        {
            "name": f"path{index}",
            "rate_mbit": generator.choice([4, 8, 12]),
            "rtt_ms": generator.choice([10, 40, 90, 150]),
        }
        for index in range(3)
    ]
    workload = {"name": kind, "paths": paths, "seed": generator.randrange(1 << 30)}
    if kind in ("outage", "middlebox_outage"):
        for path in generator.sample(paths, 2):
            path["outages"] = [{"at_s": generator.uniform(2, 4), "for_s": generator.uniform(1, 9)}]
    for path in paths:
        if kind == "middlebox_outage":
            path["middleboxes"] = generator.sample(MIDDLEBOXES, generator.randrange(3))
        elif kind == "total_outage":
            path["outages"] = [{"at_s": generator.uniform(1, 3)}]
        elif kind == "rewrite":
            path["middleboxes"] = [
                {
                    "type": "rewrite_payload",
                    "probability": 0.002,
                    "mode": generator.choice(["flip", "swap_words"]),
                }
            ]
    if kind == "asymmetric":
        paths[:] = [
            {"name": "path0", "rate_mbit": 12, "rtt_ms": 30},
            {"name": "path1", "rate_mbit": 12, "rtt_ms": 700, "loss": 0.05},
        ]
    if kind == "shared_cell":
        workload["bottlenecks"] = {"cell": {"rate_mbit": 12}}
        paths[:] = [
            {"name": f"path{index}", "rate_mbit": 50, "rtt_ms": 50, "bottleneck": "cell"}
            for index in range(4)
        ]
    return workload


def record_upload(cluster, name, relay, path_indexes):
    content = os.urandom(16 * MIB)
    path, start = cluster.write_source(name, content), time.monotonic()
    process = subprocess.Popen(
        list(
            map(
                str,
                [
                    HAUL,
                    "send",
                    path,
                    "--json",
                    "--network",
                    "udp",
                    "--server",
                    relay,
                    "--credentials",
                    cluster.get_credentials("truck", "truck-1"),
                    "--interface",
                    ",".join(f"path{index}=127.0.0.{index + 2}" for index in path_indexes),
                ],
            )
        ),
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )
    events = [
        (time.monotonic() - start, event["event"], event["committed_offset"])
        for line in process.stdout
        for event in parse_json_lines(line)
    ]
    download = cluster.run_admin_command("get", "--partial", name).stdout
    path.unlink()
    return content, {
        "events": events,
        "exit_code": process.wait(),
        "stored_size": len(download),
        "is_prefix": content.startswith(download),
        "size": len(content),
    }


def record_run(cluster, index, kind):
    name, relay = f"secret-name-{index}", f"127.0.0.1:{9000 + index}"
    workload = create_workload(kind, random.Random(options.seed * 1000 + index))
    path = cluster.directory / f"{name}.json"
    path.write_text(json.dumps(workload))
    capture_path = path.with_suffix(".pcap")
    emulator = Process(
        [
            HAUL,
            "emulate",
            path,
            "--json",
            "--listen",
            relay,
            "--server",
            cluster.servers[0].listen,
            "--pcap",
            capture_path,
        ],
        path.with_suffix(".log"),
    ).start()
    require_condition(lambda: emulator.list_events("ready"), 10, "the emulator")
    with ThreadPoolExecutor(1) as executor:
        competitor = kind == "shared_cell" and executor.submit(
            record_upload, cluster, f"{name}-competitor", relay, [3]
        )
        content, entry = record_upload(cluster, name, relay, range(len(workload["paths"][:3])))
    emulator.stop()
    capture = capture_path.read_bytes()
    capture_path.unlink()
    entry |= {
        "kind": kind,
        "name": name,
        "workload": workload,
        "has_plaintext": name.encode() in capture or content[5000:5016] in capture,
        "competitor": competitor and competitor.result()[1],
    }
    entry["truck_get_exit_code"] = run_haul(
        "get",
        "--admin",
        cluster.servers[0].admin,
        "--truck",
        "truck-1",
        name,
        "--credentials",
        cluster.get_credentials("truck", "truck-1"),
    ).returncode
    access_log = (cluster.servers[0].data_directory / "access.log").read_text()
    return entry | {"is_logged": name in access_log}


def check_run(entry):
    kind, events = entry["kind"], entry["events"]
    commit_times = [time for time, event, _ in events if event in ("committed", "completed")]
    gap_s = max((b - a for a, b in zip(commit_times, commit_times[1:])), default=0)
    may_fail = kind in ("total_outage", "rewrite")
    checks = {
        "P1 P4": entry["is_prefix"] and entry["stored_size"] >= max(event[2] for event in events),
        "T2 T3 T4": entry["exit_code"] == 0 or may_fail and entry["exit_code"] == EXIT_UNAVAILABLE,
        f"P2 gap_s={gap_s:.2f}": kind not in ("outage", "middlebox_outage") or gap_s <= 2,
        "P5": (
            kind != "total_outage"
            or entry["exit_code"] == EXIT_UNAVAILABLE
            and 60 <= events[-1][0] - max(commit_times, default=0) <= 67
        ),
        "B1": kind != "asymmetric" or events[-1][0] < 1.4 * entry["size"] * 8 / 12e6,
        "S1": not entry["has_plaintext"],
        "S2": entry["truck_get_exit_code"] not in (0, 3),
        "S7": entry["is_logged"],
    }
    return [f"{entry['name']} ({kind}): {key}" for key, is_kept in checks.items() if not is_kept]


def compute_share(entry):
    """Bytes of three subflows per byte of one, until the first upload ends."""
    end = min(entry["events"][-1][0], entry["competitor"]["events"][-1][0])
    sizes = [
        max(offset for time, _, offset in upload["events"] if time <= end)
        for upload in (entry, entry["competitor"])
    ]
    return round(sizes[0] / max(sizes[1], 1), 2)


def run_scenario(directory):
    mount_tmpfs(directory, "3g")
    cluster = Cluster(directory, 1).start()
    cluster.get_credentials("truck", "truck-1"), cluster.get_credentials("operator", "operator")
    kinds = ["total_outage"] + [
        "outage",
        "outage",
        "middlebox_outage",
        "middlebox_outage",
        "asymmetric",
        "rewrite",
        "shared_cell",
    ] * options.rounds
    with ThreadPoolExecutor(6) as executor:
        entries = list(executor.map(lambda item: record_run(cluster, *item), enumerate(kinds)))
    options.output.write_text("".join(json.dumps(entry) + "\n" for entry in entries))
    violations = [violation for entry in entries for violation in check_run(entry)]
    shares = [compute_share(entry) for entry in entries if entry["competitor"]]
    violations += ["P6 B3"] * (statistics.median(shares) > 2)
    return bool(violations), f"upload_count={len(entries)} {shares=} {violations=}"


run_isolated(run_scenario)
