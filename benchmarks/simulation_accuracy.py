#!/usr/bin/python3
"""Runs generated workloads of all families on real packets and in the simulation.

Needs root. Prints both times over the ideal, and how many agree. With --bbr, also runs `bbr` on
real packets, alternately. A dock's real rate is limited by the emulator's processor time.
"""

import argparse
import json
import os
import statistics
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

import congestion_study  # noqa: E402
import depot_workloads  # noqa: E402
from compare import measure_runs  # noqa: E402
from comparison.contenders import Contender, HaulContender, SimulatedContender  # noqa: E402
from comparison.measurement import Measurement, Run  # noqa: E402
from harness import REPOSITORY_ROOT, find_missing_namespace_support  # noqa: E402
from harness.testbed import get_default_binary  # noqa: E402


def print_summary(measurements: list[Measurement]) -> None:
    ratios: dict[str, dict[str, float]] = {}
    for item in measurements:
        assert item.ideal_seconds
        ratios.setdefault(item.workload, {})[item.contender] = item.seconds / item.ideal_seconds
    for name, row in sorted(ratios.items()):
        print(f"{name:<26}", *(f"{key}={row[key]:.3f}" for key in sorted(row)))
    rows = [row for row in ratios.values() if "real" in row]
    real_ratios = [row["real"] for row in rows]
    print(f"real over ideal: median {statistics.median(real_ratios):.3f}, "
          f"maximum {max(real_ratios):.3f}")
    errors = [abs(row["real"] / row["simulated"] - 1) for row in rows if "simulated" in row]
    print(f"of {len(errors)} simulations, {sum(error <= 0.05 for error in errors)} are within 5% "
          f"and {sum(error <= 0.15 for error in errors)} within 15%")
    if over_bbr := [row["real"] / row["real_bbr"] for row in rows if "real_bbr" in row]:
        print(f"real over bbr: median {statistics.median(over_bbr):.3f}, "
              f"maximum {max(over_bbr):.3f}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--count", type=int, default=40)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--family", choices=depot_workloads.FAMILIES, help="only this one")
    parser.add_argument("--bbr", action="store_true")
    parser.add_argument("--jobs", type=int, default=max(1, (os.cpu_count() or 1) // 4))
    parser.add_argument("--output-dir", type=Path, default=REPOSITORY_ROOT / "build/accuracy")
    arguments = parser.parse_args()
    if reason := find_missing_namespace_support():
        sys.exit(reason)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    workloads = ([depot_workloads.generate_workload(seed, arguments.family) for seed in seeds]
                 if arguments.family else congestion_study.generate_all_families(seeds))
    contenders: dict[str, Contender] = {"real": HaulContender(get_default_binary()),
                                        "simulated": SimulatedContender()}
    if arguments.bbr:
        contenders["real_bbr"] = HaulContender(get_default_binary(),
                                               ("--congestion-control", "bbr"))
    directory = arguments.output_dir.resolve()
    directory.mkdir(parents=True, exist_ok=True)
    runs = []
    for workload in workloads:
        path = directory / f"{workload['name']}.json"
        path.write_text(json.dumps(workload))
        runs += [Run(path, workload["seed"], name, contender, None, 1, {},
                     directory / "logs" / f"{path.stem}-{name}")
                 for name, contender in contenders.items()
                 if name != "real_bbr" or not workload.get("competing_flows")]
    measurements = measure_runs(runs, arguments.jobs, directory / "results.jsonl")
    print_summary(measurements)
    return int(len(measurements) < len(runs) or not all(item.is_expected for item in measurements))


if __name__ == "__main__":
    sys.exit(main())
