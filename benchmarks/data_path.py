#!/usr/bin/env python3
"""Times `send` and `get` on loopback, for several builds in turn, and checks every download.

Prints the wall time and the processor time of each job. See journal/cost-of-the-fixes.md.
"""

import argparse
import collections
import os
import resource
import shutil
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness.files import compute_sha256, write_random_file  # noqa: E402
from harness.ingest_tier import IngestTier  # noqa: E402
from harness.processes import read_cpu_seconds  # noqa: E402
from harness.testbed import DEFAULT_TRUCK, Testbed  # noqa: E402

SEND_BATCH_SIZE = 10_000
FIRST_UNIX_SECONDS = 1_700_000_000
RANGE_UNIX_SECONDS = 1_750_000_000

# By job: the wall time, the servers' processor time and the client's.
Samples = dict[str, list[tuple[float, float, float]]]


def measure_job(tier: IngestTier, job: Callable[[], object]) -> tuple[float, float, float]:
    def read_times() -> tuple[float, float, float]:
        usage = resource.getrusage(resource.RUSAGE_CHILDREN)
        return (time.monotonic(),
                sum(read_cpu_seconds(server.process.pid) for server in tier.servers),
                usage.ru_utime + usage.ru_stime)

    start = read_times()
    job()
    end = read_times()
    return end[0] - start[0], end[1] - start[1], end[2] - start[2]


def send_files(tier: IngestTier, paths: list[Path], batch_size: int) -> None:
    for index in range(0, len(paths), batch_size):
        client = tier.start_send(paths[index:index + batch_size])
        assert client.popen.wait() == 0, client.describe()


def run_get(tier: IngestTier, *arguments: object) -> Path:
    """Returns the file with the command's output."""
    client = tier.testbed.start_haul("get", *tier.servers[0].get_admin_arguments(),
                                     "--truck", DEFAULT_TRUCK, *arguments)
    assert client.popen.wait() == 0, client.describe()
    return client.stdout_path


def measure_large_file(tier: IngestTier, hashes: dict[Path, str], samples: Samples) -> None:
    [(path, sha256)] = hashes.items()
    samples["send"].append(measure_job(tier, lambda: send_files(tier, [path], 1)))
    outputs = []
    samples["get"].append(measure_job(tier, lambda: outputs.append(run_get(tier, path.name))))
    assert compute_sha256(outputs[0]) == sha256


def measure_small_files(tier: IngestTier, hashes: dict[Path, str], samples: Samples) -> None:
    paths = list(hashes)
    samples["send"].append(measure_job(tier, lambda: send_files(tier, paths, SEND_BATCH_SIZE)))
    recent_paths = [path for path in paths if path.stat().st_mtime >= RANGE_UNIX_SECONDS]
    for name, expected_paths in [("get --output-dir", paths),
                                 ("get --output-dir --since", recent_paths)]:
        arguments = ["--since", RANGE_UNIX_SECONDS] if name.endswith("--since") else []
        directory = tier.testbed.make_path("output")
        samples[name].append(
            measure_job(tier, lambda: run_get(tier, "--output-dir", directory, *arguments)))
        assert ({path.name: compute_sha256(path) for path in (directory / DEFAULT_TRUCK).iterdir()}
                == {path.name: hashes[path] for path in expected_paths})
    samples["50 commands of one file"].append(measure_job(tier, lambda: [
        tier.start_send([path], "truck-2").popen.wait() for path in paths[:50]]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", type=Path, nargs="+")
    parser.add_argument("--servers", type=int, choices=[1, 3], default=3)
    parser.add_argument("--file-count", type=int, default=1)
    parser.add_argument("--file-size", type=int, default=2 << 30)
    parser.add_argument("--stride", type=int, default=1,
                        help="the time range selects every Nth name")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--directory", help="for the data; default: the temporary directory")
    options = parser.parse_args()
    results: dict[Path, Samples] = {
        binary: collections.defaultdict(list) for binary in options.binaries}
    measure = measure_large_file if options.file_count == 1 else measure_small_files
    with tempfile.TemporaryDirectory(dir=options.directory) as name:
        directory = Path(name)
        hashes = {}
        for index in range(options.file_count):
            path = directory / f"{index:07}.bin"
            hashes[path] = write_random_file(path, options.file_size, index)
            unix_seconds = FIRST_UNIX_SECONDS if index % options.stride else RANGE_UNIX_SECONDS
            os.utime(path, (unix_seconds, unix_seconds))
        for _ in range(options.runs):
            for binary, samples in results.items():
                with Testbed(directory / "run", binary.resolve()) as testbed:
                    measure(IngestTier(testbed, "", options.servers), hashes, samples)
                shutil.rmtree(directory / "run")
    for job in results[options.binaries[0]]:
        for binary, samples in results.items():
            wall, servers, client = zip(*samples[job])
            print(f"{job:26} {binary}: {statistics.median(wall):.2f} s "
                  f"({min(wall):.2f}-{max(wall):.2f}); processor time: servers "
                  f"{statistics.median(servers):.2f} s, client {statistics.median(client):.2f} s")


if __name__ == "__main__":
    main()
