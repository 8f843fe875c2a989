"""Merges the JSON lines of one run's generators, sinks and monitor."""

import collections
import json
import math
import re
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

Event = dict[str, Any]

SMALL_FILE_SIZE = 200e3
SIZE_CLASSES = {"under 200 kB": (0, SMALL_FILE_SIZE), "200 kB to 10 MB": (SMALL_FILE_SIZE, 10e6),
                "10 MB and more": (10e6, math.inf)}
SUMMED_FIELDS = ["live_connection_count", "reopened_connection_count", "saved_file_count",
                 "failed_file_count", "accepted_join_count", "refused_join_count",
                 "unanswered_join_count", "forged_join_count", "attached_forged_join_count",
                 "verified_file_count", "committed_gbit_per_s"]
# A connection's first files include its slow start, and would raise the healthy p99 alone.
WARM_UP_FILE_COUNT = 3
# Files that are queued this long before a fault or after its end do not count as healthy.
MARGIN_S = 1
RECOVERY_S = 3


class Fault(NamedTuple):
    start_s: float
    end_s: float
    addresses: list[str]


def read_events(directory: Path) -> dict[str, list[Event]]:
    """Groups the complete lines of every *.jsonl file by their `event`."""
    events = collections.defaultdict(list)
    for path in sorted(directory.rglob("*.jsonl")):
        for line in path.read_text().splitlines(keepends=True):
            if line.endswith("\n"):
                event = json.loads(line)
                events[event.get("event")].append(event)
    return events


def compute_quantile(values: Sequence[float], fraction: float) -> float:
    return sorted(values)[math.ceil(fraction * len(values)) - 1] if values else math.nan


def format_quantiles(values: Sequence[float]) -> str:
    """The median, the 99th percentile and the maximum."""
    return " / ".join(f"{compute_quantile(values, fraction):.3f}"
                      for fraction in (0.5, 0.99, 1)) if values else "-"


def print_totals(summaries: list[Event]) -> None:
    print(f"generator_count={len(summaries)}",
          *(f"{field}={sum(summary[field] for summary in summaries):.7g}"
            for field in SUMMED_FIELDS))
    for field in ("join_p99_ms", "resume_p99_s", "resume_max_s"):
        if values := [summary[field] for summary in summaries if field in summary]:
            worst = max(math.inf if value is None else value for value in values)
            print(f"{field} of the worst generator: {worst}")


def print_time_to_saved(files: list[Event]) -> None:
    for name, (minimum, maximum) in SIZE_CLASSES.items():
        pairs = [(math.inf if file["saved_s"] is None else file["saved_s"], file["ideal_s"])
                 for file in files if minimum <= file["size"] < maximum]
        if pairs:
            unsaved_count = sum(saved == math.inf for saved, _ in pairs)
            print(f"{name}: {len(pairs)} files, {unsaved_count} unsaved, median / p99 / worst:",
                  format_quantiles([saved for saved, _ in pairs]), "s; over ideal",
                  format_quantiles([saved / ideal for saved, ideal in pairs if ideal]),
                  "; minus ideal", format_quantiles([saved - ideal for saved, ideal in pairs]))


def print_fault_gaps(gaps: list[Event], fault: Fault) -> None:
    """Each truck's longest commit gap during the fault. Gaps under 0.2 s are not recorded."""
    longest: dict[tuple[bool, str], float] = collections.defaultdict(float)
    for gap in gaps:
        if gap["start_s"] < fault.end_s and gap["start_s"] + gap["gap_s"] > fault.start_s:
            key = gap["server"].rpartition(":")[0] in fault.addresses, gap["truck"]
            longest[key] = max(longest[key], gap["gap_s"])
    for is_affected, group in ((True, "its trucks"), (False, "other trucks")):
        values = [value for (has_host, _), value in longest.items() if has_host == is_affected]
        print(f"from {fault.start_s} s to {fault.end_s} s, {group}: {len(values)} gaps,",
              format_quantiles(values), "s")


def omit_warm_up_files(files: list[Event]) -> list[Event]:
    files_by_truck = collections.defaultdict(list)
    for file in sorted(files, key=lambda file: file["arrival_s"]):
        files_by_truck[file["truck"]].append(file)
    return [file for truck_files in files_by_truck.values()
            for file in truck_files[WARM_UP_FILE_COUNT:]]


def group_by_interval(files: list[Event], faults: Sequence[Fault]) -> dict[str, list[Event]]:
    """`faulty` starts with each fault, so it includes the time that a system takes to react."""
    starts_s = [-math.inf, *(fault.end_s + RECOVERY_S for fault in faults)]
    ends_s = [*(fault.start_s - MARGIN_S for fault in faults), math.inf]
    healthy = list(zip(starts_s, ends_s))
    groups = {"faulty": [(fault.start_s, fault.end_s) for fault in faults],
              "recovering": [(fault.end_s, fault.end_s + RECOVERY_S) for fault in faults],
              "healthy": healthy, "healthy, even": healthy[::2], "healthy, odd": healthy[1::2],
              "healthy, first": healthy[:1]}
    return {name: [file for file in files
                   if any(start_s <= file["arrival_s"] < end_s for start_s, end_s in intervals)]
            for name, intervals in groups.items()}


def print_comparison(directory: Path, faults: Sequence[Fault]) -> None:
    """Time to saved during and between the faults, with and without the time on the truck's link.

    The even and odd healthy intervals show the noise. The first shows a lasting effect of a fault,
    which would raise every later healthy interval.
    """
    groups = group_by_interval(omit_warm_up_files(read_events(directory)["file"]), faults)
    for title, is_ideal_subtracted in (("time to saved", False), ("minus ideal", True)):
        latencies_ms = {
            name: [math.inf if file["saved_s"] is None
                   else 1e3 * (file["saved_s"] - (file["ideal_s"] if is_ideal_subtracted else 0))
                   for file in files]
            for name, files in groups.items()}
        healthy_p99_ms = compute_quantile(latencies_ms["healthy"], 0.99)
        print(f"{title}, median / p99 / worst, and the p99 against the healthy one:")
        for name, values in latencies_ms.items():
            print(f"  {name}: {len(values)} files, {format_quantiles(values)} ms,",
                  f"{compute_quantile(values, 0.99) / healthy_p99_ms - 1:+.0%}")


def sum_metric(sample: Event, name: str) -> float:
    return float(sum(server.get(name, 0) for server in sample["servers"]))


def sum_rate(first: Event, last: Event, name: str) -> float:
    """Omits the servers that restarted or did not answer."""
    increase = sum(max(0, after.get(name, 0) - before.get(name, 0))
                   for before, after in zip(first["servers"], last["servers"]) if before)
    return float(increase / (last["unix_s"] - first["unix_s"]))


def print_timeline(samples: list[Event], start_unix_s: float) -> None:
    print("time_s up map Gbit/s cores max_GB connections messages/s stale repairs repair_MB/s "
          "stored_GB unavailable/s")
    for first, last in zip(samples, samples[1:]):
        servers = last["servers"]
        print(f"{last['unix_s'] - start_unix_s:6.0f} {sum(map(bool, servers)):2}",
              f"{max(server.get('cluster_map_version', 0) for server in servers):3.0f}",
              f"{sum_rate(first, last, 'cluster_committed_bytes_total') * 8e-9:6.2f}",
              f"{sum_rate(first, last, 'cpu_seconds_total'):5.1f}",
              f"{max(server.get('resident_memory_bytes', 0) for server in servers) / 1e9:6.2f}",
              f"{sum_metric(last, 'connections'):11.0f}",
              f"{sum_rate(first, last, 'cluster_sent_messages_total'):10.0f}",
              f"{sum_metric(last, 'cluster_stale_partitions'):5.0f}",
              f"{sum_metric(last, 'cluster_pending_repairs'):7.0f}",
              f"{sum_rate(first, last, 'cluster_repaired_bytes_total') / 1e6:11.1f}",
              f"{sum_metric(last, 'stored_bytes') / 1e9:9.1f}",
              f"{sum_rate(first, last, 'cluster_unavailable_total'):13.1f}")


def count_unexported_files(saved_files: list[Event], objects: list[Event]) -> int:
    """The generator's names have no extension, so a key starts with TRUCK/NAME@SHA256."""
    keys = {re.sub(r"(@[0-9a-f]{64}).*", r"\1", event["key"])
            for event in objects if event["is_intact"]}
    return sum(f"{file['truck']}/{file['name']}@{file['sha256']}" not in keys
               for file in saved_files)


def list_failures(events: dict[str, list[Event]]) -> list[str]:
    """Every saved file must be in the archive or, in a run without one, have been read back."""
    def sum_field(name: str) -> int:
        return sum(summary[name] for summary in events["summary"])

    saved_files = events["saved"]
    counts = {
        "generators printed no summary": max(len(events["connected"]), 1) - len(events["summary"]),
        "forged joins attached": sum_field("attached_forged_join_count"),
        "files were not saved": sum(file["saved_s"] is None for file in events["file"]),
        "saved files have no record": sum_field("saved_file_count") - len(saved_files),
        "requests returned no intact clip": sum(not event["is_intact"]
                                                for event in events["request"]),
        "agents have no intact log": len(events["agent"]) - sum(
            event["is_intact"] for event in events["followed_log"]),
        "objects have a wrong SHA-256": sum(not event["is_intact"] for event in events["object"])}
    if events["object"]:
        counts["saved files are not in the archive"] = count_unexported_files(saved_files,
                                                                              events["object"])
    else:
        counts["saved files were not read back"] = (len(saved_files)
                                                    - sum_field("verified_file_count"))
    return [f"{count} {text}" for text, count in counts.items() if count > 0]


def print_report(directory: Path, faults: Sequence[Fault],
                 arrival_range: Sequence[float], sample_step: int) -> bool:
    """Returns False if list_failures() finds any."""
    events = read_events(directory)
    print_totals(events["summary"])
    print_time_to_saved([file for file in events["file"]
                         if arrival_range[0] <= file["arrival_s"] < arrival_range[1]])
    for fault in faults:
        print_fault_gaps(events["gap"], fault)
    if events["sample"] and events["connected"]:
        print_timeline(events["sample"][::sample_step],
                       min(event["start_unix_s"] for event in events["connected"]))
    if events["object"]:
        sizes = {event["key"]: event["size"] for event in events["object"]}
        print(f"the sinks received {len(sizes)} objects ({sum(sizes.values()) / 1e9:.1f} GB) in "
              f"{len(events['object'])} exports")
    if events["agent"]:
        print(f"{len(events['agent'])} real agents:",
              sum(event["version_count"] for event in events["followed_log"]), "log versions,",
              f"{len(events['request'])} requests, saved after",
              format_quantiles([event["saved_s"] for event in events["request"]]), "s")
    failures = list_failures(events)
    for failure in failures:
        print("FAILED:", failure)
    return not failures
