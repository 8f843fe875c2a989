"""Checks of timing, availability and exit codes. Each check yields its violations."""

import itertools
import re
from collections.abc import Iterator

from audit.data_checks import get_identity
from audit.placement import compute_replicas
from audit.record import Entry, select_entries

# The 2 s of P2, and the 1 s between commit reports.
MAX_FAILOVER_GAP_S = 3
MIN_DEADLINE_S = 60
# 61 s, the extension of 5 s, and 1 s for starting and ending the process.
MAX_DEADLINE_S = 67
# A SYN every 2 s, perhaps first to a faulty server, then the handshakes and a status poll.
MAX_AGENT_RESUME_S = 10
# A server's connections to its peers may need this long after its fault ends.
RECOVERY_S = 5


def get_progress_times(send: Entry) -> list[float]:
    """The start, each higher offset or completion, and the exit."""
    offsets: dict[tuple[str, int], int] = {}
    times = [send["start"]]
    for event in send["events"]:
        key = event["name"], event.get("generation", 0)
        if event["event"] == "completed" or event["committed_offset"] > offsets.get(key, 0):
            times.append(event["time"])
            offsets[key] = event["committed_offset"]
    return times + [send["end"]]


def get_longest_gap(send: Entry, start: float, end: float) -> float:
    """The longest time without progress within [start, end]."""
    return max(min(last, end) - max(first, start)
               for first, last in itertools.pairwise(get_progress_times(send)))


def get_link_outage(record: list[Entry]) -> Entry:
    return select_entries(record, "fault", fault="link outage")[0]


def check_path_failover(record: list[Entry]) -> Iterator[str]:
    """P2: commits continue while one of two paths is down."""
    for outage in select_entries(record, "path_outage"):
        for send in select_entries(record, "send", truck=outage["truck"]):
            gap_s = get_longest_gap(send, outage["start"], outage["end"])
            if gap_s > MAX_FAILOVER_GAP_S:
                yield f"no commit for {gap_s:.2f} s during {outage}"


def check_deadline(record: list[Entry]) -> Iterator[str]:
    """P5: `send` fails after 60 to 67 s without a commit, and neither earlier nor later."""
    for send in select_entries(record, "send"):
        gap_s = get_longest_gap(send, send["start"], send["end"])
        if gap_s > MAX_DEADLINE_S or (send["exit_code"] == 75 and gap_s < MIN_DEADLINE_S):
            yield (f"{send['truck']} at {send['start']:.2f} s: exit code {send['exit_code']}, "
                   f"longest gap {gap_s:.2f} s: {send['error']}")


def check_send_results(record: list[Entry]) -> Iterator[str]:
    """Each file ends in one event that matches the exit code. Only the link outage fails one."""
    outage = get_link_outage(record)
    for send in select_entries(record, "send", is_killed=False):
        completed = {event["name"]: event["sha256"] for event in send["events"]
                     if event["event"] == "completed"}
        failed = [event["name"] for event in send["events"] if event["event"] == "failed"]
        may_fail = send["truck"] in outage["targets"] and send["start"] < outage["end"]
        if (sorted([*completed, *failed]) != sorted(send["versions"])
                or not completed.items() <= send["versions"].items()
                or send["exit_code"] != (75 if failed else 0) or (failed and not may_fail)):
            yield (f"{send['truck']} at {send['start']:.2f} s: exit code {send['exit_code']}, "
                   f"completed {completed}, failed {failed}: {send['error']}")


def check_agents(record: list[Entry]) -> Iterator[str]:
    """An agent logs an error during the link outage, resumes after it, and empties its spool."""
    outage = get_link_outage(record)
    spools = select_entries(record, "spool")
    for spool in spools:
        if spool["end"] is None:
            yield f"never deleted: {spool}"
    for truck in sorted({spool["truck"] for spool in spools} & set(outage["targets"])):
        logs = select_entries(record, "agent_log", truck=truck)
        if not any("error" in log["line"] and MIN_DEADLINE_S - 1 < log["time"] - outage["start"]
                   < MAX_DEADLINE_S for log in logs):
            yield f"{truck} logged no error at the deadline"
        if not any("sending" in status["states"]
                   and 0 < status["time"] - outage["end"] < MAX_AGENT_RESUME_S
                   for status in select_entries(record, "agent_status", truck=truck)):
            yield f"{truck} did not resume within {MAX_AGENT_RESUME_S} s"


def check_links(record: list[Entry]) -> Iterator[str]:
    """Each agent uses both of its modems, whatever their middleboxes."""
    for truck in sorted({spool["truck"] for spool in select_entries(record, "spool")}):
        lines = [log["line"] for log in select_entries(record, "agent_log", truck=truck)]
        for link in ("modem1", "modem2"):
            if not any(f'link "{link}" state=active' in line for line in lines):
                yield f"{truck} never used {link}"


def is_altered_read(record: list[Entry], answer: Entry) -> bool:
    """Whether `answer` is that of a read of a version whose object the scenario has damaged."""
    return answer["kind"] == "get" and any(
        alteration["time"] < answer["end"]
        # A read of the latest version names it only in its error.
        and (get_identity(alteration) == get_identity(answer)
             or answer.get("only_sha256") == alteration["sha256"]
             or not answer["sha256"] and alteration["sha256"] in answer["error"])
        for alteration in select_entries(record, "alteration"))


def is_replica_timeout(answer: Entry, active_faults: list[Entry]) -> bool:
    """Whether a read timed out on its replicas while `active_faults` affected one of them."""
    return (answer["exit_code"] == 75
            and bool(re.search(r"no copy of .* can be read .*: no answer", answer["error"]))
            and any(compute_replicas(answer["truck"]) & set(fault["targets"])
                    for fault in active_faults))


def check_availability(record: list[Entry]) -> Iterator[str]:
    """A healthy server answers during one server's or zone's fault. No error is permanent."""
    faults = [fault for fault in select_entries(record, "fault") if fault["fault"] != "link outage"]
    for answer in record:
        if answer["kind"] not in ("get", "list", "remove") or answer["exit_code"] in (0, 3):
            continue
        active = [fault for fault in faults
                  if fault["start"] < answer["end"] and answer["start"] < fault["end"]]
        # An altered object is a fault too, and an absent replica may still have a copy of it.
        if is_altered_read(record, answer) and (answer["exit_code"] == 1
                                                or is_replica_timeout(answer, active)):
            continue
        is_faulty = any(answer["server"] in fault["targets"] and fault["start"] < answer["end"]
                        and answer["start"] < fault["end"] + RECOVERY_S
                        and len(fault["targets"]) <= 2 for fault in faults)
        if answer["exit_code"] != 75 or not (is_faulty or len(active) > 1):
            yield f"during {[fault['fault'] for fault in active]}: {answer}"


def check_forged_joins(record: list[Entry]) -> Iterator[str]:
    """P3: no forged join attaches, according to the load generator."""
    summary = select_entries(record, "load")[0]["summary"]
    if summary["attached_forged_join_count"] or not summary["forged_join_count"]:
        yield f"load summary: {summary}"


def check_replacement(record: list[Entry]) -> Iterator[str]:
    """A destroyed server is drained automatically, and an isolated zone is not."""
    destroyed = [name for fault in select_entries(record, "fault", fault="destruction")
                 for name in fault["targets"]]
    for snapshot in select_entries(record, "map"):
        for name, state in snapshot["states"].items():
            is_lost = snapshot["phase"] == "final" and name in destroyed
            if state != ("drained" if is_lost else "active"):
                yield f"{name} is {state} in the phase '{snapshot['phase']}'"


def check_process_exits(record: list[Entry]) -> Iterator[str]:
    """No server, agent or generator crashes, and no server reports damaged or lost data."""
    for result in select_entries(record, "exit"):
        if result["exit_code"] != 0:
            yield f"{result['process']} exited with {result['exit_code']}"
    for status in select_entries(record, "status"):
        for name in ("damaged_uploads", "hash_mismatches_total", "cluster_lost_uploads_total"):
            if status["metrics"][name]:
                yield f"{status['server']}: {name} is {status['metrics'][name]}"
