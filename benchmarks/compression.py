#!/usr/bin/python3
"""Uploads 50 MB of each sample's repeated content, and prints link bytes, time and CPU cost.

Needs root. Ranges are compressed independently, so repeating a sample of 1 MB or more does not
improve its ratio.
"""

import argparse
import resource
import sys
import tempfile
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from harness import Testbed, compute_sha256, open_route  # noqa: E402
from harness.processes import read_cpu_seconds  # noqa: E402

UPLOAD_BYTES = 50_000_000


def read_child_cpu_seconds() -> float:
    """Of the child processes that have ended."""
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def measure_sample(testbed: Testbed, sample_path: Path, rate_mbit: float) -> str:
    with sample_path.open("rb") as file:
        sample = file.read(UPLOAD_BYTES)
    path = testbed.make_path("upload.bin")
    path.write_bytes((sample * (UPLOAD_BYTES // len(sample) + 1))[:UPLOAD_BYTES])
    route = open_route(testbed, "packet", {"upload_bytes": UPLOAD_BYTES, "paths": [
        {"name": name, "rate_mbit": rate_mbit, "rtt_ms": 55} for name in ("modem1", "modem2")]})
    assert route.emulator
    testbed.get_credentials("truck")
    cpu_seconds = [read_child_cpu_seconds()]
    exit_code = route.start_send(path).wait()
    cpu_seconds.append(read_child_cpu_seconds())
    result = route.emulator.stop()
    server_cpu_seconds = read_cpu_seconds(route.server.process.pid)
    if exit_code != 0 or route.server.fetch_sha256(path.name) != compute_sha256(path):
        sys.exit(f"{sample_path} was not saved intact; exit code {exit_code}")
    link_bytes = sum(link["uplink"]["sent_bytes"] for link in result["paths"])
    return (f"{sample_path.name}: {link_bytes / UPLOAD_BYTES:.3f} IP bytes per byte, "
            f"{result['elapsed_s'] / route.emulator.workload['ideal_seconds']:.3f} of the "
            f"uncompressed ideal, CPU: truck {cpu_seconds[1] - cpu_seconds[0]:.2f} s, "
            f"server {server_cpu_seconds:.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("samples", nargs="+", type=Path, metavar="FILE")
    parser.add_argument("--rate-mbit", type=float, default=8, help="of each of two links")
    arguments = parser.parse_args()
    for sample_path in arguments.samples:
        with tempfile.TemporaryDirectory() as directory, Testbed(Path(directory)) as testbed:
            print(measure_sample(testbed, sample_path, arguments.rate_mbit), flush=True)


if __name__ == "__main__":
    main()
