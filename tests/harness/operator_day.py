"""Two trucks' compressed day against three servers with S3 export and a webhook.

The day: depot, road, a server's power loss, tunnel, road, both trucks' power loss, depot.
"""

import collections
import dataclasses
import datetime
import functools
import json
import math
import os
import random
import re
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TextIO

from harness.deployment import Deployment, Truck
from harness.files import write_random_file
from harness.processes import Event, wait_until
from harness.testbed import Testbed

ODD_NAMES = [
    "with space.txt", "-dash", "line\nbreak.log", ".hidden", "ünï/日本語.csv", "a%20b", "*",
    os.fsdecode(b"invalid-\xff\xfe.bin"), "q?x=1&y#z", "n" * 255, "a@b.c.d", "back\\slash", "dot.",
    "\x1b[31mescape", "/".join(["d" * 100] * 9)]
VIDEO_LINK_POLICIES = {"truck-1": "prefer_unmetered", "truck-2": "unmetered_only"}
# The agent overshoots a quota by about 20 ms of traffic, and more on a loaded host.
QUOTA_TOLERANCE_BYTES = 500_000
DRAIN_TIMEOUT_S = 300
ERROR_METRICS = ["haul_hash_mismatches_total", "haul_damaged_uploads", "haul_disk_errors_total",
                 "haul_protocol_errors_total", "haul_cluster_lost_uploads_total",
                 "haul_cluster_unrepairable_total"]


@dataclasses.dataclass(frozen=True)
class Day:
    """Times are seconds since the trucks' first start. Counts and sizes are per truck."""

    file_count: int
    large_file_size: int
    quota_bytes: int
    departure_s: float
    server_power_loss_s: float
    tunnel_entry_s: float
    tunnel_exit_s: float
    truck_power_loss_s: float
    truck_restart_s: float
    arrival_s: float
    server_restart_s: float


@dataclasses.dataclass
class SpoolFile:
    name: str
    size: int
    creation_s: float
    sha256: str = ""
    close_timestamp: float = 0


def plan_files(day: Day, generator: random.Random) -> list[SpoolFile]:
    """Returns one truck's files in the order of their creation."""
    def draw_road_time() -> float:
        return generator.uniform(day.departure_s, day.arrival_s)

    large_size = day.large_file_size
    files = [SpoolFile(name, generator.randint(1, 5000), draw_road_time()) for name in ODD_NAMES]
    files += [SpoolFile("video/overnight.mp4", large_size, 0),
              SpoolFile("video/departure.mp4", large_size, day.departure_s * 0.7),
              SpoolFile("video/road.mp4", large_size, day.server_power_loss_s),
              SpoolFile("lidar/scan.bin", large_size // 2, day.server_power_loss_s - 3)]
    for index in range(day.file_count // 25):
        files += [SpoolFile(f"empty/{index}", 0, draw_road_time()),
                  SpoolFile(f"video/{index}.mp4", large_size // 50, draw_road_time()),
                  SpoolFile(f"incidents/{index}.mp4", generator.randint(1, large_size // 100),
                            draw_road_time())]
    files += [SpoolFile(f"telemetry/{index}.json", int(10 ** generator.uniform(2, 5.5)),
                        max(0, generator.uniform(-0.3, 1.05) * day.arrival_s))
              for index in range(day.file_count - len(files))]
    return sorted(files, key=lambda file: file.creation_s)


def build_workload(day: Day, seed: int) -> dict[str, Any]:
    tunnel = [{"at_s": day.tunnel_entry_s, "for_s": day.tunnel_exit_s - day.tunnel_entry_s}]
    return {"seed": seed, "paths": [
        {"name": "wlan0", "rate_mbit": 100, "rtt_ms": 6,
         "outages": [{"at_s": day.departure_s, "for_s": day.arrival_s - day.departure_s}]},
        {"name": "wwan0", "rate_mbit": 15, "rtt_ms": 50, "loss": 0.002, "outages": tunnel},
        {"name": "wwan1", "rate_mbit": 10, "rtt_ms": 80, "loss": 0.005, "jitter_ms": 10,
         "outages": tunnel}]}


def build_agent_config(day: Day, video_links: str) -> str:
    return (f'[link.wwan0]\nmetered = true\n[link.wwan1]\nmonthly_quota = {day.quota_bytes}\n'
            '[[rule]]\npattern = "incidents/*"\npriority = 9\n'
            f'[[rule]]\npattern = "*.mp4"\nlinks = "{video_links}"\n')


def read_save_timestamps(truck: Truck) -> dict[str, float]:
    """By name as logged, which differs from the file's name only for ODD_NAMES."""
    log = "".join(process.read_stderr() for process in truck.processes)
    return {name: datetime.datetime.fromisoformat(timestamp).timestamp()
            for timestamp, name in re.findall(r'^(\S+) info saved "(.*)" size=', log, re.MULTILINE)}


class OperatorDay:
    """Writes the status commands' output during the day to `transcript`."""

    def __init__(self, testbed: Testbed, day: Day, transcript: TextIO, seed: int = 1) -> None:
        self.day = day
        self.transcript = transcript
        self.deployment = Deployment(testbed)
        self.generator = random.Random(seed)
        self.files = {
            Truck(self.deployment, name, build_workload(day, self.generator.getrandbits(31)),
                  build_agent_config(day, video_links)): plan_files(day, self.generator)
            for name, video_links in VIDEO_LINK_POLICIES.items()}
        self.trucks = list(self.files)
        self.start_timestamp = 0.0

    def run_day(self) -> Event:
        """Returns the figures, with `violations`: an empty list if every check passed."""
        self.start_timestamp = time.time()
        self._start_trucks()
        with ThreadPoolExecutor() as executor:
            writers = [executor.submit(self._write_files, truck, self.generator.getrandbits(31))
                       for truck in self.trucks]
            self._run_events()
            for writer in writers:
                writer.result()
        figures = self._wait_for_drain()
        self._record_status("end of the day")
        return figures | self._compute_figures() | {"violations": [
            *self._check_bucket(), *self._check_link_policies(), *self._check_metrics()]}

    def _get_elapsed_s(self) -> float:
        return time.time() - self.start_timestamp

    def _sleep_until(self, elapsed_s: float) -> None:
        time.sleep(max(0, elapsed_s - self._get_elapsed_s()))

    def _write_files(self, truck: Truck, first_seed: int) -> None:
        for seed, file in enumerate(self.files[truck], first_seed):
            self._sleep_until(file.creation_s)
            file.sha256 = write_random_file(truck.spool / file.name, file.size, seed)
            file.close_timestamp = time.time()

    def _run_events(self) -> None:
        def record_status_before(elapsed_s: float, name: str) -> tuple[float, Callable[[], None]]:
            return elapsed_s - 1, lambda: self._record_status(f"before the {name}")

        # The emulators apply the departure, the tunnel and the arrival.
        for elapsed_s, action in [
                record_status_before(self.day.departure_s, "departure"),
                (self.day.server_power_loss_s, self._cut_server_power),
                record_status_before(self.day.tunnel_entry_s, "tunnel entry"),
                record_status_before(self.day.tunnel_exit_s, "tunnel exit"),
                (self.day.truck_power_loss_s, self._cut_truck_power),
                (self.day.truck_restart_s, self._start_trucks),
                record_status_before(self.day.arrival_s, "arrival"),
                (self.day.server_restart_s, self._restart_server)]:
            self._sleep_until(elapsed_s)
            action()

    def _start_trucks(self) -> None:
        for truck in self.trucks:
            truck.start()

    def _cut_truck_power(self) -> None:
        for truck in self.trucks:
            truck.cut_power()

    def _cut_server_power(self) -> None:
        max(self.deployment.servers,
            key=lambda server: server.fetch_metric("haul_open_uploads")).cut_power()

    def _restart_server(self) -> None:
        for server in self.deployment.servers:
            if not server.process.is_running():
                server.start()

    def _record_status(self, event_name: str) -> None:
        print(f"=== {self._get_elapsed_s():.0f} s: {event_name}",
              *(truck.run_status() for truck in self.trucks), self.deployment.run_admin("status"),
              sep="\n", file=self.transcript, flush=True)

    def _get_expected_uploads(self) -> set[tuple[str, str, str]]:
        return {(truck.name, os.fsencode(file.name).hex(), file.sha256)
                for truck, files in self.files.items() for file in files}

    def _get_export_keys(self) -> dict[tuple[str, str, str], str]:
        """From the webhook, by truck, hexadecimal name and SHA-256."""
        return {(event["truck"], event["name_hex"], event["sha256"]): event["export_key"]
                for event in list(self.deployment.webhook.accepted_events)}

    def _wait_for_drain(self) -> Event:
        """Returns the seconds from the arrival to each condition."""
        expected_uploads = self._get_expected_uploads()
        conditions: dict[str, Callable[[], bool]] = {
            "spools_empty_s": lambda: all(truck.is_spool_empty() for truck in self.trucks),
            "webhooks_delivered_s": lambda: expected_uploads <= self._get_export_keys().keys(),
            "servers_empty_s": lambda: all(
                server.is_ready() and server.fetch_metric("haul_stored_bytes") == 0
                for server in self.deployment.servers)}
        figures = {}
        for name, condition in conditions.items():
            try:
                wait_until(condition, name, DRAIN_TIMEOUT_S)
            except TimeoutError:
                self._record_status(f"timeout of {name}")
                raise
            figures[name] = round(self._get_elapsed_s() - self.day.arrival_s, 1)
        return figures

    def _compute_figures(self) -> Event:
        outages = [(self.day.tunnel_entry_s, self.day.tunnel_exit_s),
                   (self.day.truck_power_loss_s, self.day.truck_restart_s)]
        # The incidents that were created at least 5 s before the next outage, and in none.
        latencies = []
        for truck, files in self.files.items():
            save_timestamps = read_save_timestamps(truck)
            latencies += [save_timestamps[file.name] - file.close_timestamp for file in files
                          if file.name.startswith("incidents/") and file.name in save_timestamps
                          and not any(start - 5 < file.creation_s < end for start, end in outages)]
        return {
            "file_count": sum(map(len, self.files.values())),
            "file_bytes": sum(file.size for files in self.files.values() for file in files),
            "object_count": len(self._object_keys),
            "webhook_count": len(self.deployment.webhook.accepted_events),
            "webhook_id_count": len({event["id"]
                                     for event in self.deployment.webhook.accepted_events}),
            "link_bytes": {truck.name: truck.fetch_link_bytes() for truck in self.trucks},
            "incident_latency_s": latencies and {
                "count": len(latencies), "median": round(statistics.median(latencies), 2),
                "maximum": round(max(latencies), 2)}}

    @functools.cached_property
    def _object_keys(self) -> list[str]:
        return self.deployment.bucket.list_keys()

    def _check_bucket(self) -> list[str]:
        export_keys = self._get_export_keys()
        violations = [f"the webhook announced the unknown upload {upload}"
                      for upload in export_keys.keys() - self._get_expected_uploads()]
        write_counts = collections.Counter(self._object_keys)
        for (_, _, expected_sha256), key in export_keys.items():
            if (write_count := write_counts.pop(key, 0)) != 1:
                violations.append(f"{key} was written {write_count} times, expected once")
            elif (sha256 := self.deployment.bucket.fetch_sha256(key)) != expected_sha256:
                violations.append(f"{key} has sha256={sha256}, expected {expected_sha256}")
        violations += [f"the object {key} belongs to no file" for key in write_counts]
        listed_keys = [str(json.loads(line)["export_key"])
                       for line in self.deployment.run_admin("list", "--json").splitlines()]
        if sorted(listed_keys) != sorted(export_keys.values()):
            violations.append(f"the {len(listed_keys)} export keys of haul list differ from the "
                              f"webhook's: {set(listed_keys) ^ set(export_keys.values())}")
        return violations

    def _check_link_policies(self) -> list[str]:
        violations = []
        for truck in self.trucks:
            # The emulator's count is independent of the agent's, and survives its power loss.
            path = next(path for path in truck.emulator.stop()["paths"] if path["name"] == "wwan1")
            link_bytes = path["uplink"]["sent_bytes"] + path["downlink"]["delivered_bytes"]
            if link_bytes > self.day.quota_bytes + QUOTA_TOLERANCE_BYTES:
                violations.append(f"wwan1 of {truck.name} carried {link_bytes} bytes, above "
                                  f"monthly_quota={self.day.quota_bytes}")
            if VIDEO_LINK_POLICIES[truck.name] == "unmetered_only":
                violations += [f"{truck.name} saved {name} without an unmetered link"
                               for name in self._list_saved_on_road(truck)
                               if name.startswith("video/")]
        return violations

    def _list_saved_on_road(self, truck: Truck) -> list[str]:
        """The files that were both created and saved during the emulator's Wi-Fi outage."""
        start_timestamp = time.time() - time.monotonic() + truck.emulator.get_start_time()
        save_timestamps = read_save_timestamps(truck)
        return [file.name for file in self.files[truck]
                if file.close_timestamp > start_timestamp + self.day.departure_s
                and save_timestamps.get(file.name, math.inf) < start_timestamp + self.day.arrival_s]

    def _check_metrics(self) -> list[str]:
        return [f"{server.name} has {series}={value}, expected 0"
                for server in self.deployment.servers for series in ERROR_METRICS
                if (value := server.fetch_metric(series))]
