#!/usr/bin/python3
"""Uploads each workload's file with haul and its peers, through the same emulated links.

Needs root. Every run has its own network namespaces and verifies the stored hash. Writes
results.jsonl, results.md and results.png, and exits with 1 if a run of haul ends unexpectedly.
"""

import argparse
import concurrent.futures
import dataclasses
import json
import os
import shlex
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from comparison.contenders import (  # noqa: E402
    KERNEL_CONTENDERS, Contender, HaulContender, PipeContender, QuicContender, SimulatedContender)
from comparison.measurement import Measurement, Run, measure_run  # noqa: E402
from comparison.report import Report  # noqa: E402
from harness import REPOSITORY_ROOT, find_missing_namespace_support  # noqa: E402
from harness.testbed import get_default_binary  # noqa: E402


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="+", type=Path, metavar="WORKLOAD.json")
    parser.add_argument(
        "--haul", action="append", metavar="'NAME=BINARY [SEND_ARGUMENT...]'",
        help="a build to run, repeatable, or 'none' (default: build/release/haul, which also "
             "emulates the links in every run)")
    parser.add_argument(
        "--kernel", default="mptcp-bbr,mptcp-bbr-timers,mptcp-bbr-buffers,tcp-bbr",
        help=f"'none', or some of {', '.join(KERNEL_CONTENDERS)} (default: %(default)s)")
    parser.add_argument("--agent", action="store_true",
                        help="also run each build's agent, on the same bytes as mixed files")
    parser.add_argument("--link-policies", action="store_true",
                        help="also run each agent under the other two link policies")
    parser.add_argument("--pipe", action="store_true", help="also run `haul pipe` with TLS")
    parser.add_argument("--quic", type=Path, metavar="DIRECTORY",
                        help="also run a multipath QUIC uploader; see QuicContender")
    parser.add_argument("--simulate", action="store_true", help="also run `haul simulate`")
    parser.add_argument("--patch", type=json.loads, default={}, metavar="JSON",
                        help="fields to merge into every workload")
    parser.add_argument("--file-count", type=int, default=1,
                        help="divides the upload into equal files; needs --kernel none")
    parser.add_argument("--seeds", type=int, default=3, help="runs per cell (default: 3)")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--receive-buffer", type=int, metavar="BYTES")
    parser.add_argument("--jobs", type=int, default=max(1, (os.cpu_count() or 1) // 2),
                        help="simultaneous runs (default: half the cores)")
    parser.add_argument("--output-dir", type=Path, default=REPOSITORY_ROOT / "build/comparison")
    arguments = parser.parse_args()
    if arguments.file_count != 1 and arguments.kernel != "none":
        parser.error("--file-count needs --kernel none")
    return arguments


def select_contenders(arguments: argparse.Namespace) -> dict[str, Contender]:
    contenders: dict[str, Contender] = {}
    if not arguments.haul:
        contenders["haul"] = HaulContender(get_default_binary())
    for specification in arguments.haul or []:
        if specification != "none":
            program, *send_arguments = shlex.split(specification)
            name, _, binary = program.rpartition("=")
            contenders[name or specification] = HaulContender(Path(binary).resolve(),
                                                              tuple(send_arguments))
    if arguments.agent:
        contenders |= {f"{name} agent": dataclasses.replace(contender, is_agent=True)
                       for name, contender in contenders.items()
                       if isinstance(contender, HaulContender)}
    if arguments.link_policies:
        contenders |= {f"{name} {policy}": dataclasses.replace(contender, link_policy=policy)
                       for name, contender in contenders.items()
                       if isinstance(contender, HaulContender) and contender.is_agent
                       for policy in ("prefer_unmetered", "unmetered_only")}
    if arguments.pipe:
        contenders["pipe"] = PipeContender()
    if arguments.quic:
        contenders["quic"] = QuicContender(arguments.quic.resolve())
    if arguments.simulate:
        contenders["simulated"] = SimulatedContender()
    for name in arguments.kernel.split(","):
        if name in KERNEL_CONTENDERS:
            contenders[name] = KERNEL_CONTENDERS[name]
        elif name != "none":
            sys.exit(f"unknown --kernel '{name}'; expected one of {', '.join(KERNEL_CONTENDERS)}")
    return contenders


def measure_runs(runs: list[Run], job_count: int, results_path: Path) -> list[Measurement]:
    """A run that cannot be set up is reported on stderr and left out."""
    measurements = []
    with concurrent.futures.ProcessPoolExecutor(job_count) as pool, results_path.open("w") as file:
        futures = {pool.submit(measure_run, run): run for run in runs}
        for future in concurrent.futures.as_completed(futures):
            if error := future.exception():
                print(f"{futures[future].directory}: {error!r}", file=sys.stderr)
                continue
            item = future.result()
            measurements.append(item)
            print(json.dumps(dataclasses.asdict(item)), file=file, flush=True)
            print(f"[{len(measurements)}/{len(runs)}] {item.workload} {item.contender} seed "
                  f"{item.seed}: {item.outcome}, {item.seconds:.2f} s", file=sys.stderr)
    return measurements


def main() -> int:
    arguments = parse_arguments()
    if reason := find_missing_namespace_support():
        sys.exit(reason)
    contenders = select_contenders(arguments)
    output_directory = arguments.output_dir.resolve()
    output_directory.mkdir(parents=True, exist_ok=True)
    # The contenders alternate, so that other load on the machine affects them alike.
    runs = [Run(path, seed, name, contender, arguments.receive_buffer, arguments.file_count,
                arguments.patch,
                output_directory / "logs" / f"{path.stem}-seed{seed}-contender{index}")
            for seed in range(arguments.first_seed, arguments.first_seed + arguments.seeds)
            for path in arguments.workloads
            for index, (name, contender) in enumerate(contenders.items())]
    measurements = measure_runs(runs, arguments.jobs, output_directory / "results.jsonl")
    if not measurements:
        return 1
    report = Report(measurements, list(contenders))
    (output_directory / "results.md").write_text(report.format_tables())
    print(report.format_tables())
    report.write_plot(output_directory / "results.png")
    return int(len(measurements) < len(runs) or any(
        not item.is_expected and item.contender not in [*KERNEL_CONTENDERS, "quic"]
        for item in measurements))


if __name__ == "__main__":
    sys.exit(main())
