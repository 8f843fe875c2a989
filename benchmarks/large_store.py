#!/usr/bin/env python3
"""Times start-up, `list`, `get`, uploads and export of a real server with many stored uploads.

Prints one JSON line. See journal/figures-0.1.1.md and journal/scale-0.3.md.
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
from harness.processes import Event, read_cpu_seconds, wait_until  # noqa: E402
from harness.testbed import Testbed, get_default_binary  # noqa: E402
from measured_load import measure_load  # noqa: E402

TIMEOUT_S = 1800
IDLE_INTERVAL_S = 5
MAX_IDLE_CORES = 0.1


def measure_seconds(operation: Callable[[], object]) -> float:
    start = time.monotonic()
    operation()
    return round(time.monotonic() - start, 3)


def measure_start_scan(process_id: int) -> Event:
    """Waits until the server is idle. After a start, it reads each unexported record once."""
    def is_idle() -> bool:
        start_cpu_s = read_cpu_seconds(process_id)
        time.sleep(IDLE_INTERVAL_S)
        return read_cpu_seconds(process_id) - start_cpu_s < MAX_IDLE_CORES * IDLE_INTERVAL_S

    scan_s = measure_seconds(lambda: wait_until(is_idle, "an idle server", TIMEOUT_S))
    return {"scan_s": round(scan_s - IDLE_INTERVAL_S),
            "scan_cpu_s": round(read_cpu_seconds(process_id), 1)}


def measure_queries(tier: IngestTier) -> Event:
    server = tier.servers[0]

    def run_command(command: str, *arguments: object) -> None:
        process = tier.testbed.start_haul(command, *server.get_admin_arguments(), *arguments,
                                          stdout=subprocess.DEVNULL)
        assert process.wait(TIMEOUT_S) == 0, process.describe()

    tier.kill()
    return {
        "start_s": measure_seconds(server.start),
        "start_mb": server.process.get_peak_memory() // 10**6,
        "get_s": measure_seconds(
            lambda: run_command("get", "--truck", "truck-0", "camera/000000001.bin")),
        "list_truck_s": measure_seconds(lambda: run_command("list", "--truck", "truck-0")),
        **measure_start_scan(server.process.pid),
        "list_s": measure_seconds(lambda: run_command("list", "--json"))}


def measure_uploads(tier: IngestTier, options: argparse.Namespace, size_scale: float) -> Event:
    """The generator's trucks are those of the stored uploads."""
    server, testbed = tier.servers[0], tier.testbed
    return {"size_scale": size_scale} | measure_load(
        testbed, [server.process.pid], options.load_seconds, "--network", "udp",
        "--server", server.address, "--ca-dir", testbed.authority_directory,
        "--admin", server.admin_address,
        "--operator-credentials", testbed.get_credentials("operator"),
        "--trucks", options.trucks, "--connections", options.trucks, "--truck-prefix", "truck-",
        "--subscribe", "--threads", options.threads, "--file-rate", options.file_rate,
        "--size-scale", size_scale)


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
    parser.add_argument("--trucks", type=int, default=300)
    parser.add_argument("--size-scales", nargs="+", type=float, default=[],
                        help="one run of `haul load` for each, with this factor on its file sizes")
    parser.add_argument("--file-rate", type=float, default=87, help="of those runs, per second")
    parser.add_argument("--load-seconds", type=float, default=10)
    parser.add_argument("--threads", type=int, default=1, help="of the server and of the generator")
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
             f"upload_count={options.trucks}", f"file_count={options.file_count}",
             f"file_size={options.file_size}"], check=True, stdout=subprocess.DEVNULL))
        index_size = sum(path.stat().st_size for path in data_directory.glob("index-*"))
        tier = IngestTier(testbed, "", data_directory=data_directory)
        server_arguments = tier.servers[0].arguments
        server_arguments[server_arguments.index("--threads") + 1] = options.threads
        print(json.dumps({"files": options.file_count, "size": options.file_size, "fill_s": fill_s,
                          "index_mb": index_size // 10**6, **measure_queries(tier),
                          "uploads": [measure_uploads(tier, options, size_scale)
                                      for size_scale in options.size_scales],
                          **measure_export(tier, options)}))


if __name__ == "__main__":
    main()
