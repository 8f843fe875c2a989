#!/usr/bin/env python3
"""Times start-up, `list`, `get` and export of a real server with many stored uploads.

Prints one JSON line. See journal/figures-0.1.1.md.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness.export_targets import DirectoryTarget, S3Target  # noqa: E402
from harness.ingest_tier import IngestTier  # noqa: E402
from harness.processes import Event  # noqa: E402
from harness.testbed import Testbed, get_default_binary  # noqa: E402

TRUCK_COUNT = 300


def measure_seconds(operation: Callable[[], object]) -> float:
    start = time.monotonic()
    operation()
    return round(time.monotonic() - start, 3)


def measure_queries(tier: IngestTier) -> Event:
    server = tier.servers[0]

    def run_command(command: str, *arguments: object) -> None:
        process = tier.testbed.start_haul(command, *server.get_admin_arguments(), *arguments,
                                          stdout=subprocess.DEVNULL)
        assert process.wait() == 0, process.describe()

    tier.kill()
    return {
        "start_s": measure_seconds(server.start),
        "start_mb": server.process.get_peak_memory() // 10**6,
        "get_s": measure_seconds(
            lambda: run_command("get", "--truck", "truck-0", "camera/000000001.bin")),
        "list_truck_s": measure_seconds(lambda: run_command("list", "--truck", "truck-0")),
        "list_s": measure_seconds(lambda: run_command("list", "--json"))}


def measure_export(tier: IngestTier, options: argparse.Namespace) -> Event:
    config = (S3Target(tier.testbed).get_config() if options.target == "s3"
              else DirectoryTarget(tier.testbed, options.export_directory).get_config())
    tier.config_path.write_text("[export]\n" + config)
    tier.kill()
    tier.servers[0].start()
    start = time.monotonic()
    count = 0
    while count < options.file_count and time.monotonic() < start + options.export_seconds:
        time.sleep(0.2)
        count = tier.sum_metric("exported_objects_total")
    rate = count / (time.monotonic() - start)
    peak_memory = tier.servers[0].process.get_peak_memory()
    tier.kill()
    return {"export_files_per_s": round(rate), "export_mb": peak_memory // 10**6,
            "export_gbit_per_s": round(rate * options.file_size * 8e-9, 2)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--file-count", type=int, default=1_000_000)
    parser.add_argument("--file-size", type=int, default=1000)
    parser.add_argument("--target", choices=["directory", "s3"], default="directory")
    parser.add_argument("--export-directory", type=Path, default=Path("/dev/shm"))
    parser.add_argument("--export-seconds", type=float, default=10)
    parser.add_argument("--directory", help="for the data; default: the temporary directory")
    options = parser.parse_args()
    with (tempfile.TemporaryDirectory(dir=options.directory) as directory,
          Testbed(Path(directory)) as testbed):
        data_directory = testbed.make_path("data")
        fill_s = measure_seconds(lambda: subprocess.run(
            [get_default_binary().with_name("storage_benchmark"), data_directory, "seconds=3600",
             f"upload_count={TRUCK_COUNT}", f"file_count={options.file_count}",
             f"file_size={options.file_size}"], check=True, stdout=subprocess.DEVNULL))
        index_size = sum(path.stat().st_size for path in data_directory.glob("index-*"))
        tier = IngestTier(testbed, "", data_directory=data_directory)
        print(json.dumps({"files": options.file_count, "size": options.file_size, "fill_s": fill_s,
                          "index_mb": index_size // 10**6, **measure_queries(tier),
                          **measure_export(tier, options)}))


if __name__ == "__main__":
    main()
