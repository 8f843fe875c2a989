#!/usr/bin/python3
"""Times `haul send` on small and large inputs, and reports its CPU time and peak memory.

Needs root and GNU time: each run has its own network namespaces and a new server.
The builds alternate.
"""

import argparse
import dataclasses
import json
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from harness import find_missing_namespace_support, open_route, write_random_file  # noqa: E402
from harness.testbed import Testbed, get_default_binary  # noqa: E402


@dataclasses.dataclass
class Case:
    file_count: int
    file_size: int
    workload: dict[str, Any] | None = None  # None connects over three veth links.


@dataclasses.dataclass
class Sample:
    first_open_s: float  # From the start of the process, so it includes the hashing pass.
    elapsed_s: float
    cpu_s: float
    peak_memory_mib: float


TRUCK_LINKS = {"paths": [{"name": "modem_a", "rate_mbit": 30, "rtt_ms": 50},
                         {"name": "modem_b", "rate_mbit": 15, "rtt_ms": 70},
                         {"name": "wifi", "rate_mbit": 60, "rtt_ms": 10}]}
CASES = {
    "1x1kB": Case(1, 1_000),
    "10000x1kB": Case(10_000, 1_000),
    "100000x1kB": Case(100_000, 1_000),
    "32x80MB": Case(32, 80_000_000),
    "1x800MB": Case(1, 800_000_000),
    "1x8GB": Case(1, 8_000_000_000),
    "1x100MB-truck": Case(1, 100_000_000, TRUCK_LINKS),
    "1000x100kB-truck": Case(1_000, 100_000, TRUCK_LINKS),
}


def measure_send(binary: Path, case: Case, directory: Path, hashes: dict[str, str]) -> Sample:
    """`hashes` names the files in `directory`."""
    with tempfile.TemporaryDirectory(dir=directory) as scratch, \
            Testbed(Path(scratch), binary) as testbed:
        route = open_route(testbed, "packet", case.workload)
        assert route.client_namespace is not None
        usage_path = testbed.make_path("usage")
        command = route.client_namespace.wrap_command([
            "/usr/bin/time", "--format", "%U %S %M", "--output", usage_path, binary, "send",
            "--json", *route.client_arguments, "--credentials", testbed.get_credentials("truck"),
            *hashes])
        start_time = time.monotonic()
        with subprocess.Popen(list(map(str, command)), cwd=directory,
                              stdout=subprocess.PIPE) as client:
            assert client.stdout is not None
            output = client.stdout.readline()
            first_open_s = time.monotonic() - start_time
            output += client.stdout.read()
        elapsed_s = time.monotonic() - start_time
        saved_hashes = {event["name"]: event["sha256"]
                        for event in map(json.loads, output.splitlines()) if "sha256" in event}
        last_name = next(reversed(hashes))
        if saved_hashes != hashes or route.server.fetch_sha256(last_name) != hashes[last_name]:
            sys.exit(f"{binary} did not save {case}: exit code {client.returncode}")
        user_s, system_s, peak_memory_kib = map(float, usage_path.read_text().split())
    return Sample(first_open_s, elapsed_s, user_s + system_s, peak_memory_kib / 1024)


def format_row(name: str, binary: Path, samples: list[Sample]) -> str:
    cells = [f"{statistics.median(values):.3g} ({min(values):.3g} to {max(values):.3g})"
             for values in zip(*map(dataclasses.astuple, samples))]
    return f"| {name} | {binary.name} | {' | '.join(cells)} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--case", action="append", choices=CASES, help="default: all")
    parser.add_argument("--haul", action="append", type=Path, metavar="BINARY",
                        help="a build to run, repeatable (default: build/release/haul)")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--scratch-dir", type=Path, help="holds the files and the server's data")
    arguments = parser.parse_args()
    if reason := find_missing_namespace_support():
        sys.exit(reason)
    binaries = [path.resolve() for path in arguments.haul or [get_default_binary()]]
    print("| Files | Build | First open (s) | Elapsed (s) | CPU (s) | Peak memory (MiB) |")
    print("|---|---|---|---|---|---|")
    for name in arguments.case or CASES:
        case = CASES[name]
        with tempfile.TemporaryDirectory(dir=arguments.scratch_dir) as directory:
            hashes = {str(index): write_random_file(Path(directory, str(index)), case.file_size,
                                                    index) for index in range(case.file_count)}
            runs = [[measure_send(binary, case, Path(directory), hashes) for binary in binaries]
                    for _ in range(arguments.runs)]
        for binary, samples in zip(binaries, zip(*runs)):
            print(format_row(name, binary, list(samples)), flush=True)


if __name__ == "__main__":
    main()
