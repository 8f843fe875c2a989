#!/usr/bin/python3
"""Runs two trucks' compressed day with 1,000 files against three servers that export to S3.

Prints the status commands' output on stderr and the figures as JSON. Exits with 1 unless every file
is in the bucket once with the right hash. Needs root, nftables, MinIO, 4 GB of disk and 4 minutes.
"""

import argparse
import json
import shutil
import sys
import tempfile
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from harness import Testbed, find_missing_namespace_support  # noqa: E402
from harness.export_targets import find_minio  # noqa: E402
from harness.operator_day import Day, OperatorDay  # noqa: E402

# The tunnel outlasts the upload deadline of 61 s.
FULL_DAY = Day(file_count=500, large_file_size=120_000_000, quota_bytes=20_000_000,
               departure_s=25, server_power_loss_s=45, tunnel_entry_s=65, tunnel_exit_s=140,
               truck_power_loss_s=155, truck_restart_s=160, arrival_s=180, server_restart_s=185)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="of the files and the packet loss")
    parser.add_argument("--keep", action="store_true", help="keep the data and logs of a success")
    arguments = parser.parse_args()
    if reason := find_missing_namespace_support():
        sys.exit(reason)
    if not find_minio():
        sys.exit("minio is not on PATH; conda-forge has it as minio-server")
    directory = Path(tempfile.mkdtemp(prefix="haul-operator-day-"))
    print(f"data and logs: {directory}", file=sys.stderr)
    with Testbed(directory) as testbed:
        result = OperatorDay(testbed, FULL_DAY, sys.stderr, arguments.seed).run_day()
    print(json.dumps(result, indent=2))
    if result["violations"]:
        return 1
    if not arguments.keep:
        shutil.rmtree(directory)
    return 0


if __name__ == "__main__":
    sys.exit(main())
