"""Checks that apply to one scenario of variants.py. Each check yields its violations."""

import math
from collections.abc import Iterator

from audit.cluster import ZONES
from audit.data_checks import Identity, compute_prefix_sha256, get_identity
from audit.progress_checks import get_link_outage, get_longest_gap, is_altered_read
from audit.record import Entry, select_entries

# What one dead server behind a proxy cost in release 0.1.0.
MAX_SERVER_FAILOVER_GAP_S = 5


def check_upgrade(record: list[Entry]) -> Iterator[str]:
    """Every old server runs until its SIGTERM, and then exits with 0."""
    exit_codes = [upgrade["exit_code"] for upgrade in select_entries(record, "upgrade")]
    if exit_codes != [0] * len(ZONES):
        yield f"the old servers exited with {exit_codes}"


def check_altered_prefixes(record: list[Entry]) -> Iterator[str]:
    """A read of an altered prefix writes no wrong byte before it fails, and the case occurs."""
    files = select_entries(record, "file")
    gets = [get for get in select_entries(record, "get", exit_code=1)
            if is_altered_read(record, get)]
    if not gets:
        yield "no read of an altered prefix exited with 1"
    for get in gets:
        # A read of the latest version names it only in its error.
        sha256 = get["sha256"] or get["only_sha256"] or get["error"]
        if get["output_sha256"] not in {compute_prefix_sha256(file["seed"], get["output_size"])
                                        for file in files if file["sha256"] in sha256}:
            yield f"wrong bytes before the failure: {get}"


def list_restored_versions(record: list[Entry]) -> set[Identity]:
    """Those that a `send` completed which began after the loss of their object."""
    loss_times = {get_identity(loss): loss["time"] for loss in select_entries(record, "alteration")}
    return {identity for send in select_entries(record, "send", exit_code=0)
            for name, sha256 in send["versions"].items()
            if loss_times.get(identity := (send["truck"], name, sha256), math.inf) < send["start"]}


def check_restored_objects(record: list[Entry]) -> Iterator[str]:
    """P8: no completion rests on a lost object, so a file that was sent again is readable."""
    final_gets = {get_identity(get): get for get in select_entries(record, "get")}
    for identity in list_restored_versions(record):
        if final_gets[identity]["exit_code"] not in (0, 3):
            yield f"saved after the loss of its object, but unreadable: {final_gets[identity]}"


def check_read_errors(record: list[Entry]) -> Iterator[str]:
    """Each server counts its read errors, and has repaired every copy 40 s after its restart."""
    for result in select_entries(record, "read_errors"):
        if not result["error_count"] or result["damaged_upload_count"]:
            yield f"expected errors and no damaged upload: {result}"


def check_server_failover(record: list[Entry]) -> Iterator[str]:
    """A truck behind a proxy leaves a dead or paused server sooner than release 0.1.0 did."""
    disconnected_trucks = get_link_outage(record)["targets"]
    for fault in select_entries(record, "fault")[:-1]:
        if fault["fault"] not in ("power loss", "pause", "destruction"):
            continue
        for send in select_entries(record, "send"):
            gap_s = get_longest_gap(send, fault["start"], fault["end"])
            if send["truck"] not in disconnected_trucks and gap_s >= MAX_SERVER_FAILOVER_GAP_S:
                yield f"{send['truck']} at {send['start']:.2f} s: gap of {gap_s:.2f} s in {fault}"


def check_spool_limit(record: list[Entry]) -> Iterator[str]:
    """An agent whose spool grows beyond `max_files` during the link outage logs a warning."""
    agents = {spool["truck"] for spool in select_entries(record, "spool")}
    for truck in sorted(agents & set(get_link_outage(record)["targets"])):
        if not any("max_files=2" in log["line"]
                   for log in select_entries(record, "agent_log", truck=truck)):
            yield f"{truck} logged no warning about max_files"
