#!/usr/bin/python3
"""Times `haul erase` and retention on three servers, without an archive and with MinIO."""

import argparse
import sys
import tempfile
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from harness import Testbed, wait_until  # noqa: E402
from harness.export_checks import write_files  # noqa: E402
from harness.export_targets import BUCKET, PREFIX, S3Target  # noqa: E402
from harness.ingest_tier import IngestTier, list_uploads  # noqa: E402
from harness.policy import set_retention  # noqa: E402

ARCHIVES = ["none", "plain", "versioned"]  # The last two are buckets of MinIO.
SERVER_COUNT = 3
TIMEOUT_S = 900
# Truck N has 1 / (N + 1) times as many files as the first.
TRUCK_COUNT = 12


def save_files(tier: IngestTier, file_count: int) -> int:
    """Returns the exact count."""
    shares = [1 / (index + 1) for index in range(TRUCK_COUNT)]
    counts = [round(file_count * share / sum(shares)) for share in shares]
    paths = list(write_files(tier.testbed, {f"clip-{index:06}": 100 for index in range(counts[0])}))
    for index, count in enumerate(counts):
        for start in range(0, count, 5000):
            tier.send_files(paths[start:min(start + 5000, count)], f"truck-{index}")
    return sum(counts)


def sum_cpu_seconds(tier: IngestTier) -> float:
    return sum(int(path.read_text().split()[0]) for server in tier.servers
               for path in Path(f"/proc/{server.process.popen.pid}/task").glob("*/schedstat")) / 1e9


def measure_rate(command: str, file_count: int, archive: str) -> str:
    with tempfile.TemporaryDirectory() as directory, Testbed(Path(directory)) as testbed:
        target = S3Target(testbed) if archive != "none" else None
        bucket = BUCKET if archive == "versioned" else "plain"
        if target:
            target.client.create_bucket(Bucket="plain")
        tier = IngestTier(testbed, target.get_config(bucket=bucket) if target else "", SERVER_COUNT)
        server = tier.servers[0]
        file_count = save_files(tier, file_count)
        if target:
            wait_until(lambda: tier.sum_metric("stored_bytes") == 0, "the eviction", TIMEOUT_S)
        time.sleep(3)  # The lowest max_age, twice.
        start_s, start_cpu_s = time.monotonic(), sum_cpu_seconds(tier)
        if command == "erase":
            testbed.run_haul("erase", *server.get_admin_arguments(), "--prefix", "clip", "--yes",
                             timeout_s=TIMEOUT_S)
        else:
            set_retention(server, 'rule = [{pattern = "*", max_age = "1s"}]', "--yes",
                          "--allow-short").check_returncode()
            wait_until(lambda: tier.sum_metric("retention_deleted_uploads_total") >= file_count,
                       "the deletions", TIMEOUT_S)
        duration_s, cpu_s = time.monotonic() - start_s, sum_cpu_seconds(tier) - start_cpu_s
        if list_uploads(server) or (target and "Contents" in target.client.list_objects_v2(
                Bucket=bucket, Prefix=PREFIX + "truck")):
            raise RuntimeError(f"files remain after {command}")
    return f"{file_count / duration_s:.0f} files/s, {cpu_s / file_count * 1e6:.0f} CPU-us per file"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=20_000)
    parser.add_argument("--commands", nargs="+", choices=["erase", "retention"],
                        default=["erase", "retention"])
    parser.add_argument("--archives", nargs="+", choices=ARCHIVES, default=ARCHIVES)
    arguments = parser.parse_args()
    for command in arguments.commands:
        for archive in arguments.archives:
            result = measure_rate(command, arguments.files, archive)
            print(f"{command}, archive={archive}: {result}", flush=True)


if __name__ == "__main__":
    main()
