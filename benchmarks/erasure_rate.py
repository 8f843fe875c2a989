#!/usr/bin/python3
"""Times `haul erase` of one truck on three servers, without an archive and with MinIO."""

import argparse
import sys
import tempfile
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from harness import Testbed  # noqa: E402
from harness.export_checks import make_config, write_files  # noqa: E402
from harness.export_targets import S3Target  # noqa: E402
from harness.ingest_tier import IngestTier, list_uploads  # noqa: E402

SERVER_COUNT = 3


def measure_rate(file_count: int, has_archive: bool) -> float:
    with tempfile.TemporaryDirectory() as directory, Testbed(Path(directory)) as testbed:
        target = S3Target(testbed) if has_archive else None
        tier = IngestTier(testbed, make_config(target) if target else "", SERVER_COUNT)
        tier.send_files(list(write_files(testbed, dict.fromkeys(map(str, range(file_count)), 100))))
        if target:
            tier.wait_for_metric("exported_uploads", SERVER_COUNT * file_count)
        start_s = time.monotonic()
        result = tier.servers[0].run_admin("erase", "--truck", "truck-1", "--yes")
        duration_s = time.monotonic() - start_s
        if result.returncode or list_uploads(tier.servers[0]) or (target and target.list_keys()):
            raise RuntimeError(f"files remain after the erasure: {result.stderr}")
    return file_count / duration_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=3000)
    file_count = parser.parse_args().files
    for has_archive in (False, True):
        print(f"has_archive={has_archive}: {measure_rate(file_count, has_archive):.0f} files/s")


if __name__ == "__main__":
    main()
