"""Shows where a run's time went: when each phase ended, and what the hosts did meanwhile."""

import collections
import math
import statistics
from collections.abc import Callable, Sequence
from pathlib import Path

from fleet.report import (SMALL_FILE_SIZE, Event, compute_quantile, format_quantiles,
                          print_time_to_saved, read_events)

# A server has finished a phase when this counter has its final value.
SERVER_PHASES = {"server stores": "committed_bytes_total",
                 "server exports": "exported_objects_total",
                 "server evicts": "evicted_uploads_total"}
LISTED_SERVER_COUNT = 3
MIN_LISTED_CORES = 0.02


def print_phase(name: str, end_times_s: Sequence[float]) -> None:
    print(f"{name} ({len(end_times_s)}): half, 90%, last at",
          ", ".join(f"{compute_quantile(end_times_s, fraction):.1f}" for fraction in (0.5, 0.9, 1)),
          "s")


def list_truck_end_times(files: list[Event], duration_field: str) -> list[float]:
    end_times_s: dict[str, float] = collections.defaultdict(float)
    for file in files:
        duration_s = math.inf if file[duration_field] is None else file[duration_field]
        end_times_s[file["truck"]] = max(end_times_s[file["truck"]], file["arrival_s"] + duration_s)
    return list(end_times_s.values())


def find_counter_end(samples: list[Event], index: int, metric: str) -> tuple[float, float]:
    """The Unix time at which the counter of server `index` last grew, and its total growth."""
    values = [(sample["unix_s"], sample["servers"][index].get(metric, 0))
              for sample in samples if sample["servers"][index]]
    increases = [(unix_s, after - before)
                 for (_, before), (unix_s, after) in zip(values, values[1:]) if after > before]
    return increases[-1][0] if increases else math.nan, sum(size for _, size in increases)


class UsageInterval:
    """One host's rates between two Unix times, or between the nearest samples."""

    def __init__(self, samples: list[Event], start_unix_s: float, end_unix_s: float) -> None:
        self.first, self.last = (min(samples, key=lambda sample: abs(sample["unix_s"] - unix_s))
                                 for unix_s in (start_unix_s, end_unix_s))

    def compute_rate(self, field: str, name: str | None = None) -> float:
        before, after = (sample[field].get(name, 0) if name else sample[field]
                         for sample in (self.first, self.last))
        return float((after - before) / max(self.last["unix_s"] - self.first["unix_s"], 1e-9))


def print_role_usage(role: str, intervals: list[UsageInterval]) -> None:
    def format_means(field: str) -> str:
        names = {name for interval in intervals for name in interval.last[field]}
        means = {name: statistics.fmean(usage.compute_rate(field, name) for usage in intervals)
                 for name in names}
        return ", ".join(f"{name} {mean:.2f}" for name, mean in sorted(
            means.items(), key=lambda item: -item[1]) if mean >= MIN_LISTED_CORES)

    def format_spread(compute_value: Callable[[UsageInterval], float]) -> str:
        values = [compute_value(interval) for interval in intervals]
        return f"{statistics.fmean(values):.2f} (at most {max(values):.2f})"

    print(f"{role}: mean of {len(intervals)} hosts with {intervals[0].last['core_count']} cores")
    print("  cores by state:", format_means("cpu_s"))
    print("  cores by thread:", format_means("running_s"))
    print("  threads that wait for a core:", format_means("queued_s"))
    print("  UDP datagrams a second, received and sent:", *(
        format_spread(lambda usage: usage.compute_rate("packets", name))
        for name in ("Udp:InDatagrams", "Udp:OutDatagrams")))
    print("  Gbit/s sent:", format_spread(lambda usage: usage.compute_rate("sent_bytes") * 8e-9),
          "MB/s written:", format_spread(
              lambda usage: usage.compute_rate("disk_written_bytes") / 1e6),
          "disk busy:", format_spread(lambda usage: usage.compute_rate("disk_busy_s")))


def measure_usage(events: list[Event], start_unix_s: float,
                  end_unix_s: float) -> dict[str, dict[int, UsageInterval]]:
    """By role and host index."""
    samples = collections.defaultdict(list)
    for event in events:
        samples[event["role"], event["index"]].append(event)
    intervals: dict[str, dict[int, UsageInterval]] = collections.defaultdict(dict)
    for (role, index), host_samples in samples.items():
        intervals[role][index] = UsageInterval(host_samples, start_unix_s, end_unix_s)
    return intervals


def print_last_servers(ends: list[tuple[float, float]], usage: dict[int, UsageInterval]) -> None:
    mean_work = statistics.fmean(work for _, work in ends)
    for index in sorted(range(len(ends)), key=lambda index: -ends[index][0])[:LISTED_SERVER_COUNT]:
        idle_cores, stolen_cores = (usage[index].compute_rate("cpu_s", state) if index in usage
                                    else math.nan for state in ("idle", "steal"))
        print(f"  server {index}: {ends[index][1] / mean_work:.2f} of the mean work,",
              f"{idle_cores:.2f} idle and {stolen_cores:.2f} stolen cores")


def print_phases(directory: Path) -> None:
    """Times count from the first file, except that of connecting."""
    events = read_events(directory)
    start_unix_s = min(event["start_unix_s"] for event in events["connected"])
    files, samples = events["file"], events["sample"]
    print(f"{len(files)} files, {sum(file['size'] for file in files) / 1e9:.1f} GB")
    print_phase("generator connects", [event["connect_s"] for event in events["connected"]])
    truck_end_times_s = list_truck_end_times(files, "saved_s")
    print_phase("truck saves, limited by its links alone", list_truck_end_times(files, "ideal_s"))
    print_phase("truck saves", truck_end_times_s)
    bulk_trucks = {file["truck"] for file in files if file["size"] >= SMALL_FILE_SIZE}
    print("truck with only small files saves: median / p99 / worst", format_quantiles(
        list_truck_end_times([file for file in files if file["truck"] not in bulk_trucks],
                             "saved_s")), "s")
    usage = measure_usage(events["usage"], start_unix_s, min(
        start_unix_s + compute_quantile(truck_end_times_s, 0.9), samples[-1]["unix_s"]))
    for name, metric in SERVER_PHASES.items():
        ends = [find_counter_end(samples, index, metric)
                for index in range(len(samples[0]["servers"]))]
        if all(work for _, work in ends):
            print_phase(name, [unix_s - start_unix_s for unix_s, _ in ends])
            print_last_servers(ends, usage.get("server", {}))
    print_time_to_saved(files)
    print("Until 90% of the trucks have saved their files:")
    for role, intervals in usage.items():
        print_role_usage(role, list(intervals.values()))
