#!/usr/bin/python3
"""Writes random workloads for a truck's links. The same seed always gives the same file."""

import argparse
import json
import math
import random
from collections.abc import Callable
from pathlib import Path
from typing import Any

import depot_workloads
import road_workloads

Fields = dict[str, Any]

MIN_UPLOAD_BYTES = 10_000_000
MAX_UPLOAD_BYTES = 200_000_000


class WorkloadBuilder:
    """Starts from two modems; each scenario of SCENARIOS then changes them."""

    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.paths = [self.draw_modem("modem1"), self.draw_modem("modem2")]
        self.extra_fields: Fields = {}
        # The upload would take this long at the initial rates. Events fall within it.
        self.duration_s = self.draw_logarithmic(6, 30)

    def draw_uniform(self, minimum: float, maximum: float) -> float:
        return round(self.random.uniform(minimum, maximum), 3)

    def draw_logarithmic(self, minimum: float, maximum: float) -> float:
        return float(f"{math.exp(self.random.uniform(math.log(minimum), math.log(maximum))):.3g}")

    def draw_event_time(self) -> float:
        return self.draw_uniform(0.1 * self.duration_s, 0.7 * self.duration_s)

    def draw_modem(self, name: str) -> Fields:
        """Medians: 8 Mbit/s and 55 ms."""
        path = {"name": name, "rate_mbit": self.draw_logarithmic(2, 32),
                "rtt_ms": self.draw_logarithmic(25, 120),
                "queue_ms": self.draw_logarithmic(40, 600)}
        if self.random.random() < 0.5:
            path["jitter_ms"] = self.draw_logarithmic(1, 20)
        if self.random.random() < 0.4:
            path["loss"] = self.draw_logarithmic(0.0002, 0.01)
        return path

    def add_wifi(self) -> Fields:
        path = {"name": "wifi", "rate_mbit": self.draw_logarithmic(15, 150),
                "rtt_ms": self.draw_logarithmic(4, 30), "queue_ms": self.draw_logarithmic(20, 500)}
        self.paths.insert(self.random.choice([0, len(self.paths)]), path)
        return path

    def get_fastest_path(self) -> Fields:
        return max(self.paths, key=lambda path: path["rate_mbit"])

    def draw_steady(self) -> None:
        """Constant links, with or without Wi-Fi."""
        if self.random.random() < 0.5:
            self.add_wifi()

    def draw_lossy(self) -> None:
        """Both modems lose packets without congestion."""
        for path in self.paths:
            path["loss"] = self.draw_logarithmic(0.003, 0.05)
            path["loss_burst_packets"] = self.random.choice([1, 1, 2, 4])

    def draw_driving(self) -> None:
        """Both modems change their rate every few seconds."""
        for path in self.paths:
            path["rate_steps"] = []
            time_s = 0.0
            while (time_s := round(time_s + self.draw_logarithmic(0.5, 5), 3)) < 90:
                rate_mbit = round(path["rate_mbit"] * self.draw_logarithmic(0.25, 2.5), 3)
                path["rate_steps"].append({"at_s": time_s, "rate_mbit": rate_mbit})

    def draw_outages(self) -> None:
        """Each modem may lose coverage for a while; the outages may overlap."""
        for path in self.random.sample(self.paths, self.random.choice([1, 2])):
            path["outages"] = [
                {"at_s": self.draw_event_time(), "for_s": self.draw_logarithmic(0.5, 20)}]

    def draw_departure(self) -> None:
        """Wi-Fi fails permanently."""
        self.add_wifi()["outages"] = [{"at_s": self.draw_event_time() / 2, "for_s": None}]
        self.duration_s /= 2

    def draw_late_path(self) -> None:
        """The fastest path appears after the upload has begun."""
        self.add_wifi()["outages"] = [{"at_s": 0, "for_s": self.draw_event_time()}]

    def draw_collapse(self) -> None:
        """The fastest path nearly stops while it still acknowledges, and may recover."""
        path = self.get_fastest_path()
        time_s = self.draw_event_time()
        path["rate_steps"] = [{"at_s": time_s, "rate_mbit": self.draw_logarithmic(0.03, 0.5)}]
        if self.random.random() < 0.6:
            path["rate_steps"].append({"at_s": round(time_s + self.draw_logarithmic(2, 15), 3),
                                       "rate_mbit": path["rate_mbit"]})

    def draw_long_path(self) -> None:
        """A path with a long round trip holds most of the capacity."""
        path = self.get_fastest_path()
        path["rate_mbit"] = round(path["rate_mbit"] * self.draw_uniform(1, 2), 3)
        path["rtt_ms"] = self.draw_logarithmic(250, 800)

    def draw_deep_queues(self) -> None:
        """The modems queue several seconds of data."""
        for path in self.paths:
            path["queue_ms"] = self.draw_logarithmic(1000, 6000)

    def draw_shared_cell(self) -> None:
        """Both modems use one cell with other users, beside an independent Wi-Fi link."""
        self.extra_fields["bottlenecks"] = {"cell": {
            "rate_mbit": self.draw_logarithmic(10, 50), "queue_ms": self.draw_logarithmic(30, 400)}}
        algorithm = self.random.choice(["reno", "cubic", "bbr"])
        self.extra_fields["competing_flows"] = [
            {"path": self.random.choice(self.paths)["name"], "congestion_control": algorithm}
            for _ in range(self.random.randint(0, 3))]
        for path in self.paths:
            path["bottleneck"] = "cell"
            del path["rate_mbit"]
        self.add_wifi()["rate_mbit"] = self.draw_logarithmic(5, 50)

    def get_upload_bytes(self) -> int:
        total_mbit = sum(path.get("rate_mbit", 4) for path in self.paths)
        size = round(total_mbit * 1e6 / 8 * self.duration_s)
        return int(min(max(size, MIN_UPLOAD_BYTES), MAX_UPLOAD_BYTES))


SCENARIOS: dict[str, Callable[[WorkloadBuilder], None]] = {
    "steady": WorkloadBuilder.draw_steady,
    "lossy": WorkloadBuilder.draw_lossy,
    "driving": WorkloadBuilder.draw_driving,
    "outages": WorkloadBuilder.draw_outages,
    "departure": WorkloadBuilder.draw_departure,
    "late_path": WorkloadBuilder.draw_late_path,
    "collapse": WorkloadBuilder.draw_collapse,
    "long_path": WorkloadBuilder.draw_long_path,
    "deep_queues": WorkloadBuilder.draw_deep_queues,
    "shared_cell": WorkloadBuilder.draw_shared_cell,
}


def generate_workload(seed: int, scenario: str | None = None) -> Fields:
    """Without `scenario`, consecutive seeds take the scenarios in turn."""
    scenario = scenario or list(SCENARIOS)[seed % len(SCENARIOS)]
    builder = WorkloadBuilder(seed)
    SCENARIOS[scenario](builder)
    return {"name": f"{scenario}_{seed}", "description": SCENARIOS[scenario].__doc__, "seed": seed,
            "upload_bytes": builder.get_upload_bytes(), "timeout_s": 900,
            **builder.extra_fields, "paths": builder.paths}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--count", type=int, default=100)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument(
        "--scenario", choices=[*SCENARIOS, *depot_workloads.FAMILIES, "road", "varied_road"],
        help="`road` combines varying rates, handovers, small MTUs and carrier middleboxes, and "
             "`varied_road` adds one more condition (default: each from `steady` to "
             "`shared_cell` in turn)")
    parser.add_argument("--trace", type=Path, action="append", default=[],
                        help="a recorded uplink for `varied_road`; repeatable")
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    for seed in range(arguments.first_seed, arguments.first_seed + arguments.count):
        if arguments.scenario in ("road", "varied_road"):
            workload = road_workloads.generate_workload(seed)
        elif arguments.scenario in depot_workloads.FAMILIES:
            workload = depot_workloads.generate_workload(seed, arguments.scenario)
        else:
            workload = generate_workload(seed, arguments.scenario)
        if arguments.scenario == "varied_road":
            workload = road_workloads.vary_workload(
                workload, seed, [str(path.resolve()) for path in arguments.trace])
        path = arguments.output_directory / f"{workload['name']}.json"
        path.write_text(json.dumps(workload, indent=2) + "\n")


if __name__ == "__main__":
    main()
