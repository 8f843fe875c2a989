#!/usr/bin/env python3
"""Times how long a replica with an empty disk takes to merge the records of evicted uploads.

Prints one JSON line. See journal/figures-0.1.1.md.
"""

import argparse
import json
import shutil
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness.export_targets import DirectoryTarget  # noqa: E402
from harness.ingest_tier import IngestTier, read_status  # noqa: E402
from harness.processes import wait_until  # noqa: E402
from harness.testbed import Server, Testbed  # noqa: E402

FILES_PER_TRUCK = 5000
TIMEOUT_S = 3600


def measure_refill_seconds(server: Server, record_count: int) -> float:
    server.process.kill()
    shutil.rmtree(server.data_directory)
    start = time.monotonic()
    server.start()
    wait_until(lambda: read_status(server)["ready"], "the catch-up", TIMEOUT_S)
    seconds = time.monotonic() - start
    assert read_status(server)["metrics"]["exported_uploads"] == record_count
    return round(seconds, 2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--truck-count", type=int, default=40,
                        help=f"each sends {FILES_PER_TRUCK} files")
    options = parser.parse_args()
    record_count = options.truck_count * FILES_PER_TRUCK
    with tempfile.TemporaryDirectory() as directory, Testbed(Path(directory)) as testbed:
        tier = IngestTier(testbed, "[export]\n" + DirectoryTarget(testbed).get_config(), 3)
        paths = [testbed.directory / f"{index:09}.bin" for index in range(FILES_PER_TRUCK)]
        for path in paths:
            path.write_text(path.name)
        for index in range(options.truck_count):
            tier.send_files(paths, f"truck-{index}")
        wait_until(lambda: tier.sum_metric("stored_bytes") == 0, "the eviction", TIMEOUT_S)
        print(json.dumps({
            "records": record_count,
            "refill_s": [measure_refill_seconds(server, record_count) for server in tier.servers]}))


if __name__ == "__main__":
    main()
