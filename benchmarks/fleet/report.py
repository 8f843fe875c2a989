"""Merges the JSON lines of one run's generators, sinks and monitor."""

import collections
import json
import math
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

Event = dict[str, Any]

SIZE_CLASSES = {"under 200 kB": (0, 200e3), "200 kB to 10 MB": (200e3, 10e6),
                "10 MB and more": (10e6, math.inf)}
SUMMED_FIELDS = ["live_connection_count", "reopened_connection_count", "saved_file_count",
                 "failed_file_count", "accepted_join_count", "refused_join_count",
                 "unanswered_join_count", "forged_join_count", "attached_forged_join_count",
                 "verified_file_count", "committed_gbit_per_s"]
# A comparison omits the files queued at the start, around a fault's limits and after its end.
WARM_UP_S = 4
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


def format_quantiles(values: Sequence[float]) -> str:
    """The median, the 99th percentile and the maximum."""
    ordered = sorted(values)
    return " / ".join(f"{ordered[math.ceil(fraction * len(ordered)) - 1]:.3f}"
                      for fraction in (0.5, 0.99, 1)) if ordered else "-"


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


def print_comparison(directory: Path, faults: Sequence[Fault]) -> None:
    """Time to saved during and between the faults. Alternate healthy intervals are the control."""
    starts_s = [-math.inf, *(fault.end_s for fault in faults)]
    ends_s = [*(fault.start_s for fault in faults), math.inf]
    files = [file for file in read_events(directory)["file"] if file["arrival_s"] >= WARM_UP_S]
    healthy = [(start_s + RECOVERY_S, end_s - MARGIN_S) for start_s, end_s in zip(starts_s, ends_s)]
    faulty = [(fault.start_s + MARGIN_S, fault.end_s - MARGIN_S) for fault in faults]
    for name, intervals in (("faulty", faulty), ("healthy", healthy),
                            ("healthy, even", healthy[::2]), ("healthy, odd", healthy[1::2])):
        values = [1e3 * (file["saved_s"] or math.inf) for file in files
                  if any(start_s <= file["arrival_s"] < end_s for start_s, end_s in intervals)]
        print(f"{name}: {len(values)} files, median / p99 / worst: {format_quantiles(values)} ms")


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


def print_report(directory: Path, faults: Sequence[Fault],
                 arrival_range: Sequence[float], sample_step: int) -> bool:
    """Returns False if a sink received wrong bytes."""
    events = read_events(directory)
    print_totals(events["summary"])
    print_time_to_saved([file for file in events["file"]
                         if arrival_range[0] <= file["arrival_s"] < arrival_range[1]])
    for fault in faults:
        print_fault_gaps(events["gap"], fault)
    if events["sample"] and events["connected"]:
        print_timeline(events["sample"][::sample_step],
                       min(event["start_unix_s"] for event in events["connected"]))
    damaged_count = sum(not event["is_intact"] for event in events["object"])
    if events["object"]:
        sizes = {event["key"]: event["size"] for event in events["object"]}
        print(f"the sinks received {len(sizes)} objects ({sum(sizes.values()) / 1e9:.1f} GB) in "
              f"{len(events['object'])} exports; {damaged_count} had a wrong SHA-256")
    return damaged_count == 0
