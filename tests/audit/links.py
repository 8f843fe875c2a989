"""P2 and P6 on real packets. benchmarks/compare.py runs the uploads, with `send` and the agent."""

import collections
import json
import random
import statistics
import subprocess
import sys
from collections.abc import Callable, Iterator
from pathlib import Path

from audit.record import Entry, Recorder, select_entries
from harness import REPOSITORY_ROOT, Testbed

MAX_GAP_S = 2
FAILOVER_WORKLOAD_COUNT = 12
FIRST_INTERVAL_S, INTERVAL_S, INTERVAL_COUNT = 3, 4.5, 4
JOB_COUNT = 7
CONTROL_NAME = "all_paths_fail"
MIDDLEBOXES: list[Entry] = [
    {"type": "strip_options"}, {"type": "strip_options", "scope": "data"}, {"type": "nat"},
    {"type": "rewrite_sequence"}, {"type": "split"}, {"type": "merge", "mtu": 1500},
    {"type": "drop_unseen_ack"}, {"type": "terminating_proxy"}, {"type": "proactive_ack"},
    {"type": "block_after_hole"}]
CELL_SEED_COUNT = 10
# By workload, the limits of the median share.
SHARE_LIMITS = {"shared_cell_cubic": (0.8, 1.2), "shared_cell_reno": (0.8, 1.2),
                "shared_cell_bbr": (0.6, 1.2), "stripped_shared_cell": (0.8, 1.2)}


def generate_failover_workload(seed: int) -> Entry:
    """In each interval all paths but one fail. That one has worked for a second or longer."""
    generator = random.Random(seed)
    paths: list[Entry] = [
        {"name": f"path{index}", "rate_mbit": generator.choice([1, 2, 4]), "outages": [],
         "rtt_ms": generator.choice([20, 50, 100, 200]), "mtu": generator.choice([1500, 1280]),
         "middleboxes": generator.sample(MIDDLEBOXES, generator.randrange(3))}
        for index in range(generator.choice([2, 3, 3]))]
    survivors = [generator.choice(paths) for _ in range(INTERVAL_COUNT)]
    upload_mbit = (FIRST_INTERVAL_S + INTERVAL_COUNT) * sum(path["rate_mbit"] for path in paths)
    for index, survivor in enumerate(survivors):
        upload_mbit += (INTERVAL_S - 1) * survivor["rate_mbit"]
        for path in paths:
            start_s = FIRST_INTERVAL_S + index * INTERVAL_S + generator.uniform(1, 1.5)
            if path is not survivor:
                path["outages"].append({
                    "at_s": start_s, "for_s": FIRST_INTERVAL_S + (index + 1) * INTERVAL_S - start_s,
                    "direction": generator.choice(["both", "both", "uplink", "downlink"])})
    return {"name": f"failover_{seed}", "paths": paths, "upload_bytes": int(upload_mbit * 100_000)}


def record_uploads(testbed: Testbed, recorder: Recorder, workload_paths: list[Path],
                   *arguments: object) -> None:
    output_directory = testbed.make_path("comparison")
    command = [sys.executable, REPOSITORY_ROOT / "benchmarks/compare.py", *workload_paths,
               "--kernel", "none", "--jobs", JOB_COUNT, "--output-dir", output_directory,
               *arguments]
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    uploads = [recorder.add_entry("upload", **json.loads(line))
               for line in (output_directory / "results.jsonl").read_text().splitlines()]
    if result.returncode and all(upload["is_expected"] for upload in uploads):
        raise RuntimeError(f"compare.py could not run every upload: {result.stderr}")


def record_failovers(testbed: Testbed, recorder: Recorder, seed: int) -> None:
    """Also records a control, whose only path fails for longer than MAX_GAP_S."""
    workloads = {workload["name"]: workload for workload in (
        generate_failover_workload(seed * 1000 + index)
        for index in range(FAILOVER_WORKLOAD_COUNT))}
    workloads[CONTROL_NAME] = {"name": CONTROL_NAME, "upload_bytes": 3_000_000, "paths": [
        {"name": "path0", "rate_mbit": 4, "outages": [{"at_s": 3, "for_s": MAX_GAP_S + 0.1}]}]}
    record_uploads(testbed, recorder, list(map(testbed.write_workload, workloads.values())),
                   "--agent", "--seeds", 1, "--first-seed", seed)
    for upload in select_entries(recorder.entries, "upload"):
        for path in workloads[upload["workload"]]["paths"]:
            for outage in path["outages"]:
                if outage["at_s"] < upload["seconds"] and upload["workload"] != CONTROL_NAME:
                    recorder.add_entry("fault", workload=upload["workload"], **outage)


def record_cells(testbed: Testbed, recorder: Recorder, seed: int) -> None:
    record_uploads(testbed, recorder,
                   [REPOSITORY_ROOT / f"workloads/reference/{name}.json" for name in SHARE_LIMITS],
                   "--seeds", CELL_SEED_COUNT, "--first-seed", seed * 1000)


def compute_median_shares(record: list[Entry]) -> dict[str, float]:
    shares = collections.defaultdict(list)
    for upload in select_entries(record, "upload"):
        if upload["share"] is not None:
            shares[upload["workload"]].append(upload["share"])
    return {name: round(statistics.median(values), 2) for name, values in shares.items()}


def list_failover_uploads(record: list[Entry]) -> list[Entry]:
    return [upload for upload in select_entries(record, "upload")
            if upload["workload"] != CONTROL_NAME]


def check_outcomes(record: list[Entry]) -> Iterator[str]:
    """P1, P2: every upload completes, and the stored file has its hash."""
    for upload in select_entries(record, "upload"):
        if upload["outcome"] != "complete":
            yield f"not complete: {upload}"


def check_prefix_gaps(record: list[Entry]) -> Iterator[str]:
    """P2: the server's prefix grows at least every 2 s."""
    for upload in list_failover_uploads(record):
        if upload["longest_gap_s"] > MAX_GAP_S:
            yield f"the prefix paused: {upload}"


def check_shares(record: list[Entry]) -> Iterator[str]:
    """P6: three links of one cell take the median share of one of the kernel's TCP flows."""
    for name, share in compute_median_shares(record).items():
        minimum, maximum = SHARE_LIMITS[name]
        if not minimum <= share <= maximum:
            yield f"{name}: the median share {share} is outside {minimum} to {maximum}"


def rename_control(record: list[Entry]) -> None:
    select_entries(record, "upload", workload=CONTROL_NAME)[0]["workload"] = "failover"


def triple_shares(record: list[Entry]) -> None:
    for upload in select_entries(record, "upload"):
        upload["share"] *= 3


Tamperings = dict[Callable[[list[Entry]], Iterator[str]], Callable[[list[Entry]], None]]
OUTCOME_TAMPERINGS: Tamperings = {
    check_outcomes: lambda record: select_entries(record, "upload")[0].update(outcome="exit 75")}
FAILOVER_TAMPERINGS = OUTCOME_TAMPERINGS | {check_prefix_gaps: rename_control}
CELL_TAMPERINGS = OUTCOME_TAMPERINGS | {check_shares: triple_shares}
