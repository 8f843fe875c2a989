"""Checks a record of record_history.py against PROMISES.md: check_history.py history.jsonl."""
import hashlib
import json
import sys
from collections import Counter, defaultdict

from check_operations import OperationChecker
from check_probes import EXIT_NOT_FOUND, EXIT_UNAVAILABLE, generate_content


class NameHistory:
    """The operations on one name of one truck."""

    def __init__(self):
        self.versions, self.sends, self.removals, self.reads = {}, [], [], []

    def list_removals(self, sha256):
        return [entry for entry in self.removals if entry.get("sha256") in (None, sha256)]

    def may_be_removed(self, sha256, start, end):
        """A removal, failed or not, can affect only uploads that began before it ended."""
        return any(
            entry["end"] > start and entry["start"] < end for entry in self.list_removals(sha256)
        )

    def list_saved_sends(self, read):
        return [
            send
            for send in self.sends
            if send["exit_code"] == 0
            and send["end"] < read["start"]
            and not self.may_be_removed(send["sha256"], send["start"], read["end"])
        ]

    def is_absent(self, sha256, read):
        """An unsuccessful send may take effect at any later time."""
        return all(
            send["exit_code"] == 0
            and any(
                entry["exit_code"] in (0, EXIT_NOT_FOUND)
                and send["end"] < entry["start"]
                and entry["end"] < read["start"]
                for entry in self.list_removals(sha256)
            )
            for send in self.sends
            if send["sha256"] == sha256 and send["start"] < read["end"]
        )

    def get_committed_size(self, sha256, start, end):
        """The highest offset that a truck or reader was told before `start`, unless removed."""
        sizes = [
            offset
            for send in self.sends
            if send["sha256"] == sha256 and not self.may_be_removed(sha256, send["start"], end)
            for time, _, offset, _ in send.get("events", [])
            if time < start
        ]
        if (
            len(self.versions) == 1
            and self.sends
            and not self.may_be_removed(sha256, self.sends[0]["start"], end)
        ):
            sizes += [
                read["output_size"]
                for read in self.reads
                if read["exit_code"] == 0 and read["end"] < start
            ]
        return max(sizes, default=0)

    def check_read(self, read):
        saved = [
            send for send in self.list_saved_sends(read) if read["sha256"] in (None, send["sha256"])
        ]
        if read["exit_code"] == EXIT_NOT_FOUND and saved:
            yield "P4 P7 P8 U7", "a saved file is absent"
        if read["mode"] == "partial":
            ((sha256, version),) = self.versions.items()
            if read["exit_code"] in (0, EXIT_NOT_FOUND) and read["output_size"] < (
                self.get_committed_size(sha256, read["start"], read["end"])
            ):
                yield "P4 U8", "the prefix is below a reported offset"
            prefix = generate_content(version["seed"], min(read["output_size"], version["size"]))
            if hashlib.sha256(prefix).hexdigest() != read["output_sha256"]:
                yield "P1 O1", "the prefix has wrong bytes"
            return
        sha256 = read["output_sha256"]
        if (
            read["exit_code"] == EXIT_NOT_FOUND
            and read["sha256"]
            and any(
                other["exit_code"] == 0
                and other["output_sha256"] == read["sha256"]
                and other["mode"] != "partial"
                and other["end"] < read["start"]
                for other in self.reads
                if not self.may_be_removed(read["sha256"], 0, read["end"])
            )
        ):
            yield "U8 C2", "a file that was read is absent"
        if read["exit_code"] != 0:
            return
        if sha256 not in self.versions or read["sha256"] not in (None, sha256):
            yield "P1 U1", "wrong bytes"
        elif self.is_absent(sha256, read):
            yield "U7 O3 O4 O14", "a removed version is returned"
        elif read["mode"] == "latest":
            last_end = max(
                send["end"]
                for send in self.sends
                if send["sha256"] == sha256 and send["start"] < read["end"]
            )
            if any(send["start"] > last_end for send in saved):
                yield "U6 O1 A5", "an older version is the latest"

    def check_rows(self, listing, rows):
        complete_hashes = {row["sha256"] for row in rows if row["complete"]}
        unknown_hashes = {row["sha256"] for row in rows if row["complete"] is None}
        saved_hashes = {send["sha256"] for send in self.list_saved_sends(listing)}
        if saved_hashes - complete_hashes - unknown_hashes:
            yield "P7 C2 U7", "list omits a saved file"
        if listing.get("is_final") and saved_hashes & (unknown_hashes - complete_hashes):
            yield "P7 C2", "a saved file has a null offset after the faults have ended"
        if any(self.is_absent(sha256, listing) for sha256 in complete_hashes):
            yield "U7 O4", "list shows a removed version"
        null_offset = 0 if listing.get("is_final") else float("inf")
        for sha256 in self.versions:
            size = max(
                (
                    null_offset if row["committed_offset"] is None else row["committed_offset"]
                    for row in rows
                    if row["sha256"] == sha256 or len(self.versions) == 1
                ),
                default=0,
            )
            if size < self.get_committed_size(sha256, listing["start"], listing["end"]):
                yield "U8", "list shows less than a reported offset"

    def check_send(self, send):
        events = send.get("events", [])
        may_be_removed = self.may_be_removed(send["sha256"], send["start"], send["end"])
        offsets = [offset for _, kind, offset, _ in events if kind != "failed"]
        if not may_be_removed and offsets != sorted(offsets):
            yield "P4", "a reported offset decreases"
        if (
            offsets
            and not send["lacks_archive"]
            and offsets[0] < self.get_committed_size(send["sha256"], send["start"], send["end"])
        ):
            yield "P4 U3", "an upload resumes below a committed offset"
        times = [send["start"]] + [event[0] for event in events] + [send["end"]]
        if "events" in send and max(b - a for a, b in zip(times, times[1:])) > 68:
            yield "P5 U2", "an upload stalls"
        if send["exit_code"] is None:
            yield "A1 A6 P9", "the agent keeps a file after the faults have ended"
        elif send["exit_code"] not in (0, EXIT_UNAVAILABLE) and not (
            send["is_killed"] and send["exit_code"] == -9 or may_be_removed
        ):
            yield "L1 P4", "an upload fails permanently"


def check_entry(entry, names):
    operation, exit_code = entry["operation"], entry.get("exit_code")
    history = names.get((entry.get("truck"), entry.get("name")))
    if operation == "crash":
        yield "P7", "a server exited"
    elif operation == "unrepaired":
        yield "C8 C14", "repair does not finish"
    elif operation == "membership" and exit_code not in (0, EXIT_UNAVAILABLE):
        yield "C5", "a membership change does not finish"
    elif operation == "load" and entry["summary"]["attached_forged_join_count"]:
        yield "P3", "a forged join attached"
    elif operation == "revoked_send" and any(event[1] != "failed" for event in entry["events"]):
        yield "S4", "a revoked truck was admitted"
    elif entry.get("role") == "viewer":
        if exit_code in (0, EXIT_NOT_FOUND):
            yield "S3", "a viewer's removal was not refused"
    elif operation in ("send", "agent_send"):
        yield from history.check_send(entry)
    elif operation in ("get", "list", "remove", "erase"):
        if exit_code not in (0, EXIT_NOT_FOUND, EXIT_UNAVAILABLE):
            yield "L1 C10", "a permanent failure or a hang"
        # Invariant 7: a repaired copy cannot confirm a prefix while another copy is damaged.
        if exit_code == EXIT_UNAVAILABLE and (
            entry.get("is_final")
            or entry.get("finds_damage") and "cannot be compared" not in entry["stderr"]
        ):
            yield "P7 C2", "unavailable after the faults have ended"
        if operation == "get":
            yield from history.check_read(entry)
        if operation == "remove" and exit_code == EXIT_NOT_FOUND:
            others = [
                other for other in history.list_removals(entry["sha256"]) if other is not entry
            ]
            if any(
                send["sha256"] == entry["sha256"]
                and send["exit_code"] == 0
                and send["end"] < entry["start"]
                and not any(
                    other["end"] > send["start"] and other["start"] < entry["end"]
                    for other in others
                )
                for send in history.sends
            ):
                yield "L1 O14", "remove calls a saved file absent"
        is_listing = operation == "list" and exit_code == 0
        for (truck, name), history in names.items() if is_listing else []:
            if truck == entry["truck"]:
                rows = [row for row in entry["rows"] if row["name"] == name]
                for promises, description in history.check_rows(entry, rows):
                    yield promises, f"{description}: {name}"


def read_entries(path):
    with open(path) as file:
        return [json.loads(line) for line in file]


def group_by_name(entries):
    archive_outages = [
        entry for entry in entries
        if entry.get("kind") in ("missing_archive", "archive_outage")
        or entry["operation"] == "archive_move"
    ]
    names = defaultdict(NameHistory)
    for entry in entries:
        operation, key = entry["operation"], (entry.get("truck"), entry.get("name"))
        if operation == "version":
            names[key].versions[entry["sha256"]] = entry
        elif operation in ("send", "agent_send"):
            # Without its object, an evicted file is rightly sent again.
            entry["lacks_archive"] = any(
                outage["start"] < entry["end"] and entry["start"] < outage["end"] + 2
                for outage in archive_outages
            )
            names[key].sends.append(entry)
        elif operation == "get":
            names[key].reads.append(entry)
        elif operation == "remove" and entry["role"] == "operator":
            names[key].removals.append(entry)
    for entry in entries:
        for (truck, name), history in names.items() if entry["operation"] == "erase" else []:
            if truck == entry["truck"] and name.startswith(entry["prefix"]):
                history.removals.append(entry)
    return names


def check_file(path):
    """Prints counts and violations, and returns the number of violations."""
    entries = read_entries(path)
    names, counts, violations = group_by_name(entries), Counter(), defaultdict(list)
    checker = OperationChecker(entries, names)
    for entry in entries:
        outcome = entry.get("kind", entry.get("exit_code", entry.get("status", "")))
        counts[f"{entry['operation']}:{outcome}"] += 1
        for promises, description in [*check_entry(entry, names), *checker.list_violations(entry)]:
            violations[promises, description.split(":")[0]].append((description, entry))
    final_rows = {}
    for entry in entries:
        if entry["operation"] == "list" and entry.get("is_final") and entry["exit_code"] == 0:
            if final_rows.setdefault(entry["truck"], entry["rows"]) != entry["rows"]:
                violations["C2", "final lists differ"].append(("final lists differ", entry))
    print(dict(sorted(counts.items())))
    for (promises, _), cases in violations.items():
        for description, entry in cases[:2]:
            fields = {
                key: value[-4:] if key == "events" else value
                for key, value in entry.items()
                if key not in ("rows", "previous_rows", "objects", "keys")
            }
            print(f"VIOLATION {promises} ({len(cases)} times): {description}: {fields}")
    return sum(map(len, violations.values()))


if __name__ == "__main__":
    sys.exit(1 if check_file(sys.argv[1]) else 0)
