"""Checks of what the answers say about stored data. Each check yields its violations."""

import collections
import dataclasses
import functools
import hashlib
import math
from collections.abc import Iterator

from audit.record import Entry, generate_content, select_entries
from audit.trucks import LOG_NAME

# Truck, name and SHA-256.
Identity = tuple[str, str, str]


def has_overlap(intervals: list[tuple[float, float]], start: float, end: float) -> bool:
    return any(first < end and last > start for first, last in intervals)


@dataclasses.dataclass
class Observation:
    """Bounds on a version's progress at some time in [start, end].

    Progress is the committed offset, or size + 1 for a complete version.
    """

    start: float
    end: float
    minimum: float
    maximum: float
    source: str
    generation: int | None = None


@dataclasses.dataclass
class Version:
    file: Entry
    observations: list[Observation] = dataclasses.field(default_factory=list)
    # Intervals in which a request may take effect. One with an unknown outcome never ends.
    uploads: list[tuple[float, float]] = dataclasses.field(default_factory=list)
    # From the start of each `send` to its exit, and from a file's spooling to its deletion.
    attempts: list[tuple[float, float]] = dataclasses.field(default_factory=list)
    # An agent states the hash only in the Seal, so the hash selects none of its prefixes.
    is_spooled: bool = False
    removals: list[tuple[float, float]] = dataclasses.field(default_factory=list)

    def has_removal(self, start: float, end: float) -> bool:
        return has_overlap(self.removals, start, end)

    def has_upload(self, start: float, end: float) -> bool:
        return has_overlap(self.uploads, start, end)

    def add_answer(self, answer: Entry, minimum: float, maximum: float,
                   generation: int | None = None) -> None:
        self.observations.append(Observation(answer["start"], answer["end"], minimum, maximum,
                                             f"{answer['kind']} on {answer['server']}", generation))


def get_identity(entry: Entry) -> Identity:
    return entry["truck"], entry["name"], entry["sha256"]


@functools.cache
def compute_prefix_sha256(seed: str, size: int) -> str:
    return hashlib.sha256(generate_content(seed, size)).hexdigest()


def add_send(versions: dict[Identity, Version], send: Entry) -> None:
    for name, sha256 in send["versions"].items():
        version = versions[send["truck"], name, sha256]
        version.uploads.append((send["start"], send["end"] if send["exit_code"] == 0 else math.inf))
        version.attempts.append((send["start"], send["end"]))
        for event in send["events"]:
            if event["name"] == name:
                progress = event["committed_offset"] + (event["event"] == "completed")
                version.observations.append(Observation(
                    send["start"], event["time"], progress, math.inf,
                    f"send event {event['event']}", event.get("generation") or None))


def add_get(candidates: list[Version], get: Entry) -> None:
    for version in candidates:
        size = version.file["size"]
        if get["sha256"] not in (None, version.file["sha256"]):
            continue
        if get["exit_code"] == 3:
            denies_prefix = get["is_partial"] and not (get["sha256"] and version.is_spooled)
            version.add_answer(get, 0, 0 if denies_prefix else size)
        elif get["exit_code"] == 0 and get["is_partial"]:
            offset = get["output_size"]
            version.add_answer(get, offset, offset + (offset == size))
        elif get["exit_code"] == 0 and get["output_sha256"] == version.file["sha256"]:
            version.add_answer(get, size + 1, size + 1)


def build_versions(record: list[Entry]) -> dict[Identity, Version]:
    versions = {get_identity(file): Version(file) for file in select_entries(record, "file")}
    by_truck = collections.defaultdict(list)
    by_name = collections.defaultdict(list)
    for (truck, name, _), version in versions.items():
        by_truck[truck].append(version)
        by_name[truck, name].append(version)
    for send in select_entries(record, "send"):
        add_send(versions, send)
    for spool in select_entries(record, "spool"):
        version = versions[get_identity(spool)]
        version.uploads.append((spool["start"], spool["end"] or math.inf))
        version.attempts.append(version.uploads[-1])
        version.is_spooled = True
        if spool["end"]:
            version.observations.append(Observation(
                spool["start"], spool["end"], version.file["size"] + 1, math.inf, "agent deletion"))
    for removal in select_entries(record, "remove"):
        version = versions[get_identity(removal)]
        if removal["exit_code"] == 3:
            version.add_answer(removal, 0, version.file["size"] if version.is_spooled else 0)
        else:
            version.removals.append(
                (removal["start"], removal["end"] if removal["exit_code"] == 0 else math.inf))
    for get in select_entries(record, "get"):
        add_get(by_name[get["truck"], get["name"]], get)
    for listing in select_entries(record, "list", exit_code=0):
        rows = {get_identity(row): row for row in listing["rows"]}
        for version in by_truck[listing["truck"]] if listing["truck"] else versions.values():
            row = rows.get(get_identity(version.file), {})
            if row and row["committed_offset"] is None:
                continue
            progress = row["committed_offset"] + row["complete"] if row else 0
            version.add_answer(listing, progress, progress, row.get("generation"))
    return versions


def check_returned_bytes(record: list[Entry]) -> Iterator[str]:
    """P1: `get` returns the requested version, or with --partial a prefix of it."""
    files = {get_identity(file): file for file in select_entries(record, "file")}
    for get in select_entries(record, "get", exit_code=0):
        sha256 = get["sha256"] or get.get("only_sha256") or get["output_sha256"]
        file = files.get((get["truck"], get["name"], sha256))
        if not file or get["output_size"] > file["size"] or get["output_sha256"] != (
                compute_prefix_sha256(file["seed"], get["output_size"]) if get["is_partial"]
                else file["sha256"]):
            yield f"wrong bytes: {get}"


def has_valid_sizes(row: Entry, file: Entry) -> bool:
    if row["committed_offset"] is None:
        return not row["replicated"] and row["size"] in (None, file["size"])
    return not (not row["committed_offset"] <= row["size"] <= file["size"]
                or row["size"] < file["size"] and (row["complete"] or row["name"] != LOG_NAME)
                or row["complete"] and row["committed_offset"] != row["size"])


def check_listed_rows(record: list[Entry]) -> Iterator[str]:
    """`list` shows each version once, under its own truck, with its true size."""
    files = {get_identity(file): file for file in select_entries(record, "file")}
    for listing in select_entries(record, "list", exit_code=0):
        if len(set(map(get_identity, listing["rows"]))) != len(listing["rows"]):
            yield f"duplicate row from {listing['server']} at {listing['start']:.2f} s"
        for row in listing["rows"]:
            file = row if row["truck"].startswith("load-") else files.get(get_identity(row))
            if (not file or listing["truck"] not in (None, row["truck"])
                    or not has_valid_sizes(row, file)):
                yield f"invalid row from {listing['server']} at {listing['start']:.2f} s: {row}"


def check_durability(record: list[Entry]) -> Iterator[str]:
    """P4, P7: no answer shows less than an earlier commit, answer or deletion by an agent."""
    for identity, version in build_versions(record).items():
        commits = [commit for commit in version.observations if commit.minimum > 0]
        for answer in version.observations:
            if answer.maximum > version.file["size"]:
                continue
            for commit in commits:
                if (commit.minimum > answer.maximum and commit.end < answer.start
                        and not version.has_removal(commit.start, answer.end)):
                    yield f"{identity}: {commit} precedes {answer}"
                    break


def check_provenance(record: list[Entry]) -> Iterator[str]:
    """No answer shows data before its upload, or after its removal without another upload."""
    for identity, version in build_versions(record).items():
        for answer in version.observations:
            removal_start = max((start for start, end in version.removals if end < answer.start),
                                default=-math.inf)
            if answer.minimum > 0 and not version.has_upload(removal_start, answer.end):
                yield f"{identity}: no upload explains {answer}"


def check_generations(record: list[Entry]) -> Iterator[str]:
    """Only a removal ends a generation, and within one a client's offset never decreases."""
    versions = build_versions(record)
    for identity, version in versions.items():
        generations = {answer.generation for answer in version.observations} - {None}
        if len(generations) > 1 + len(version.removals):
            yield f"{identity}: generations {generations} with {len(version.removals)} removals"
    for send in select_entries(record, "send"):
        offsets: dict[tuple[str, int], int] = {}
        for event in send["events"]:
            key = event["name"], event.get("generation", 0)
            if event["event"] == "opened":
                continue  # It states where the upload resumes.
            if event["committed_offset"] < offsets.get(key, 0):
                yield f"{send['truck']}: the offset fell from {offsets[key]} in {event}"
            offsets[key] = event["committed_offset"]


def check_latest_version(record: list[Entry]) -> Iterator[str]:
    """`get` without --sha256 returns no version whose senders ended before a saved one began."""
    versions = build_versions(record)
    completions = collections.defaultdict(list)
    for send in select_entries(record, "send", exit_code=0):
        for name, sha256 in send["versions"].items():
            completions[send["truck"], name].append((send, versions[send["truck"], name, sha256]))
    for spool in select_entries(record, "spool"):
        if spool["end"]:
            completions[spool["truck"], spool["name"]].append(
                (spool, versions[get_identity(spool)]))
    for get in select_entries(record, "get", exit_code=0, sha256=None, is_partial=False):
        returned = versions.get((get["truck"], get["name"], get["output_sha256"]))
        for upload, version in completions[get["truck"], get["name"]]:
            if (returned and upload["end"] < get["start"]
                    and not has_overlap(returned.attempts, upload["start"], get["end"])
                    and not version.has_removal(upload["start"], get["end"])):
                yield f"{get} is older than {version.file}, saved at {upload['end']:.2f} s"
                break


def check_final_agreement(record: list[Entry]) -> Iterator[str]:
    """Without traffic, every server gives the same listing."""
    first, *others = select_entries(record, "list", is_final=True)
    for listing in others:
        if listing["rows"] != first["rows"]:
            difference = set(map(str, listing["rows"])) ^ set(map(str, first["rows"]))
            yield f"{listing['server']} and {first['server']} differ in {sorted(difference)[:4]}"


def check_replica_count(record: list[Entry]) -> Iterator[str]:
    """After the replacement, each zone stores as many bytes as are committed and not exported."""
    rows = select_entries(record, "list", is_final=True)[-1]["rows"]
    damaged = {alteration["sha256"] for alteration in select_entries(record, "alteration")}
    expected_bytes = sum(row["committed_offset"] for row in rows
                         if not row["export_key"] and row["sha256"] not in damaged)
    stored_bytes: collections.Counter[str] = collections.Counter()
    for status in select_entries(record, "status"):
        stored_bytes[status["zone"]] += status["metrics"]["stored_bytes"]
    for zone, byte_count in stored_bytes.items():
        if byte_count < expected_bytes:
            yield f"zone {zone} stores {byte_count} of {expected_bytes} committed bytes"


def check_webhook(record: list[Entry]) -> Iterator[str]:
    """Each complete version has an event, and each event describes an uploaded file."""
    files = set(map(get_identity, select_entries(record, "file")))
    announced = set(map(get_identity, select_entries(record, "webhook")))
    for identity in announced - files:
        if not identity[0].startswith("load-"):
            yield f"event for the unknown file {identity}"
    for row in select_entries(record, "list", is_final=True)[-1]["rows"]:
        if row["complete"] and get_identity(row) not in announced:
            yield f"no event for {row}"


def check_exported_objects(record: list[Entry]) -> Iterator[str]:
    """With an export target, each complete version's object has its SHA-256."""
    damaged = {alteration["sha256"] for alteration in select_entries(record, "alteration")}
    for export in select_entries(record, "export"):
        is_lost = not export["object_sha256"] and export["sha256"] in damaged
        if export["object_sha256"] != export["sha256"] and not is_lost:
            yield f"absent or wrong object: {export}"


def check_event_ids(record: list[Entry]) -> Iterator[str]:
    """A completion has one event id, and a spooled file has one completion, also across a kill."""
    spooled = (set(map(get_identity, select_entries(record, "spool")))
               - set(map(get_identity, select_entries(record, "remove"))))
    event_ids = collections.defaultdict(set)
    for event in select_entries(record, "webhook"):
        identity = get_identity(event)
        sequence = None if identity in spooled else event["completion_sequence"]
        event_ids[identity, sequence].add(event["id"])
    for completion, ids in event_ids.items():
        if len(ids) > 1:
            yield f"{completion} has the event ids {sorted(ids)}"


def check_removed_objects(record: list[Entry]) -> Iterator[str]:
    """`remove` deletes the objects, so each one belongs to a version that is still listed."""
    listed = {row["sha256"] for row in select_entries(record, "list", is_final=True)[-1]["rows"]}
    kept = {removal["sha256"] for removal in select_entries(record, "remove", is_old_release=True)}
    removed = {removal["sha256"] for removal in select_entries(record, "remove", exit_code=0)}
    for entry in select_entries(record, "object"):
        if entry["key"].partition("@")[2][:64] in removed - listed - kept:
            yield f"the removed {entry['key']} remains"
