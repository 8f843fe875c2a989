#!/usr/bin/python3
"""Measures the congestion control in virtual time.

road, varied_road, generated, depot, arrival: time to saved over the ideal, and the causes of the
lost time.
differential: time to saved over that of `bbr`, on all families without competing flows.
fairness: the upload's share of a cell, beside that of one CUBIC flow on one modem.
files: time, longest delivery gap and the median RTT of other traffic in the given workload files.
"""

import argparse
import dataclasses
import json
import math
import os
import statistics
import subprocess
import tempfile
from collections import defaultdict
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import cell_workloads
import depot_workloads
import generate_workloads
import road_workloads
from road_workloads import Fields

MAX_TIME_OVER_BBR = 1.05


@dataclasses.dataclass(frozen=True)
class Simulator:
    program: Path
    algorithm: str
    job_count: int
    has_busy_server: bool = False

    def run_workload(self, workload: Fields) -> Fields:
        with tempfile.NamedTemporaryFile("w", suffix=".json") as file:
            json.dump(workload, file)
            file.flush()
            process = subprocess.run(
                [self.program, "simulate", file.name, "--json", "--congestion-control",
                 self.algorithm, *["--busy-server"] * self.has_busy_server],
                capture_output=True, text=True)
        if not process.stdout:
            raise RuntimeError(f"{workload['name']}: no result, "
                               f"returncode={process.returncode}: {process.stderr}")
        result: Fields = json.loads(process.stdout)
        return result

    def run_workloads(self, workloads: Iterable[Fields]) -> list[Fields]:
        with ThreadPoolExecutor(self.job_count) as executor:
            return list(executor.map(self.run_workload, workloads))


def compute_ratio(result: Fields) -> float:
    if result["outcome"] != "completed":
        return math.inf
    return float(result["time_to_saved_seconds"] / result["ideal_seconds"])


def compute_share(result: Fields) -> float:
    """The rate of the truck's modems over the mean competitor's."""
    delivered_bytes = {path["name"]: path["delivered_bytes"] for path in result["paths"]}
    cell_fraction = 1 - delivered_bytes.get("wifi", 0) / max(sum(delivered_bytes.values()), 1)
    return float(result["share_of_one_competitor"] * cell_fraction)


def format_ratios(label: str, results: list[Fields]) -> str:
    ratios = sorted(map(compute_ratio, results))
    return (f"{label:<20} {len(ratios):5} {statistics.median(ratios):7.3f} "
            + " ".join(f"{ratios[math.ceil(quantile * len(ratios)) - 1]:7.3f}"
                       for quantile in (0.9, 0.99)) + f" {statistics.mean(ratios):7.3f}")


def format_lost_time(results: list[Fields]) -> str:
    percentages: dict[str, float] = defaultdict(float)
    for result in results:
        for cause, seconds in result["lost_seconds"].items():
            percentages[cause] += 100 * seconds / result["ideal_seconds"] / len(results)
    return " ".join(f"{cause}={percentages[cause]:.2f}" for cause in sorted(percentages))


def print_time_study(results: list[Fields], labels: Iterable[str]) -> None:
    print(f"{'time over ideal':<20} {'runs':>5} {'median':>7} {'p90':>7} {'p99':>7} {'mean':>7}")
    groups = {"all": results}
    for label in labels:
        if group := [result for result in results if result["name"].startswith(label)]:
            groups[label] = group
    for label, group in groups.items():
        print(format_ratios(label, group))
    for label, group in groups.items():
        print(f"percent of the ideal lost in {label}: {format_lost_time(group)}")
    print("slowest:", " ".join(f"{result['name']}={compute_ratio(result):.2f}"
                               for result in sorted(results, key=compute_ratio)[:-7:-1]))


def generate_all_families(seeds: range) -> list[Fields]:
    """Consecutive seeds take the depot, road and single-condition generators in turn."""
    generators = (depot_workloads.generate_workload, road_workloads.generate_workload,
                  generate_workloads.generate_workload)
    return [generators[seed % len(generators)](seed) for seed in seeds]


def measure_times_over_bbr(simulator: Simulator, seeds: range) -> dict[str, float]:
    """By workload name. Only where the truck has its links to itself."""
    workloads = [workload for workload in generate_all_families(seeds)
                 if not workload.get("competing_flows")]
    bbr_results = dataclasses.replace(simulator, algorithm="bbr").run_workloads(workloads)
    return {result["name"]: result["elapsed_seconds"] / bbr_result["elapsed_seconds"]
            for result, bbr_result in zip(simulator.run_workloads(workloads), bbr_results)}


def run_differential_study(simulator: Simulator, seeds: range) -> None:
    ratios = measure_times_over_bbr(simulator, seeds)
    slow_names = [name for name in ratios if ratios[name] > MAX_TIME_OVER_BBR]
    print(f"time over bbr: median {statistics.median(ratios.values()):.3f}, maximum "
          f"{max(ratios.values()):.3f}; {len(slow_names)} of {len(ratios)} exceed "
          f"{MAX_TIME_OVER_BBR}:", *(f"{name}={ratios[name]:.2f}" for name in slow_names))


def get_share_limits(case_name: str, algorithm: str, cubic_share: float) -> tuple[float, float]:
    if case_name in ("shared_cell", "stripped"):
        return 0.6 if algorithm == "bbr" else 0.8, 1.2
    return min(0.7, cubic_share), max(1.3, cubic_share)


def measure_shares(simulator: Simulator, case: cell_workloads.CellCase, algorithm: str,
                   seeds: range) -> list[float]:
    return list(map(compute_share, simulator.run_workloads(
        cell_workloads.generate_workload(case, algorithm, seed) for seed in seeds)))


def measure_cubic_share(simulator: Simulator, case: cell_workloads.CellCase, algorithm: str,
                        seeds: range) -> float:
    return statistics.median(measure_shares(
        dataclasses.replace(simulator, algorithm="cubic"),
        dataclasses.replace(case, modem_count=1, has_wifi=False), algorithm, seeds))


def run_fairness_study(simulator: Simulator, seeds: range) -> None:
    print("median share (that of one CUBIC flow), largest share; ! marks a median off its limits")
    print(" " * 14, *(f"{algorithm:<19}" for algorithm in cell_workloads.COMPETITOR_ALGORITHMS))
    for name, case in cell_workloads.CASES.items():
        columns = []
        for algorithm in cell_workloads.COMPETITOR_ALGORITHMS:
            shares = measure_shares(simulator, case, algorithm, seeds)
            share = statistics.median(shares)
            cubic_share = measure_cubic_share(simulator, case, algorithm, seeds)
            minimum, maximum = get_share_limits(name, algorithm, cubic_share)
            mark = " " if minimum <= share <= maximum else "!"
            columns.append(f"{share:.2f}{mark} ({cubic_share:.2f}) {max(shares):4.1f}  ")
        print(f"{name:<14}", *columns, flush=True)


def run_file_study(simulator: Simulator, workload_paths: list[Path], seeds: range) -> None:
    print(f"{'workload':<34} {'ideal':>7} {'median':>7} {'max':>7} {'gap':>6}  RTTs, ms")
    for workload_path in workload_paths:
        workload = json.loads(workload_path.read_text())
        for link in [*workload["paths"], *workload.get("bottlenecks", {}).values()]:
            if "trace" in link:
                link["trace"] = str((workload_path.parent / link["trace"]).resolve())
        results = simulator.run_workloads(workload | {"seed": seed} for seed in seeds)
        times_s = [result["elapsed_seconds"] for result in results]
        rtts_s = [statistics.median(path["median_rtt_seconds"] for path in runs)
                  for runs in zip(*(result["paths"] for result in results))]
        print(f"{workload_path.stem:<34} {results[0]['ideal_seconds'] or math.inf:7.2f} "
              f"{statistics.median(times_s):7.2f} {max(times_s):7.2f} "
              f"{max(result['longest_delivery_gap_seconds'] for result in results):6.2f} ",
              *(f"{1000 * rtt_s:.0f}" for rtt_s in rtts_s), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("study", choices=["road", "varied_road", "generated", "depot", "arrival",
                                          "differential", "fairness", "files"])
    parser.add_argument("files", type=Path, nargs="*",
                        help="workloads for `files`; recorded uplinks for `varied_road`")
    parser.add_argument("--count", type=int, default=10, help="number of seeds")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--haul", type=Path,
                        default=Path(__file__).resolve().parents[1] / "build/release/haul")
    parser.add_argument("--congestion-control", default="adaptive")
    parser.add_argument("--busy-server", action="store_true", help="see `haul simulate`")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    arguments = parser.parse_args()
    simulator = Simulator(arguments.haul.resolve(), arguments.congestion_control, arguments.jobs,
                          arguments.busy_server)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    if arguments.study == "fairness":
        run_fairness_study(simulator, seeds)
    elif arguments.study == "files":
        run_file_study(simulator, arguments.files, seeds)
    elif arguments.study == "differential":
        run_differential_study(simulator, seeds)
    elif arguments.study in ("depot", "arrival"):
        family = "arrival" if arguments.study == "arrival" else None
        print_time_study(simulator.run_workloads(
            depot_workloads.generate_workload(seed, family) for seed in seeds),
            depot_workloads.FAMILIES)
    elif arguments.study == "generated":
        print_time_study(simulator.run_workloads(map(generate_workloads.generate_workload, seeds)),
                         generate_workloads.SCENARIOS)
    elif arguments.study == "road":
        print_time_study(simulator.run_workloads(map(road_workloads.generate_workload, seeds)),
                         road_workloads.SCENARIOS)
    else:
        trace_paths = [str(path.resolve()) for path in arguments.files]
        print_time_study(simulator.run_workloads(
            road_workloads.vary_workload(road_workloads.generate_workload(seed), seed, trace_paths)
            for seed in seeds), [*road_workloads.VARIATIONS, "trace"])


if __name__ == "__main__":
    main()
