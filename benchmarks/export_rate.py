#!/usr/bin/env python3
"""Times the export and eviction of a backlog, and compares every object with its file.

Prints one JSON line. HAUL_BINARY selects another build. See docs/performance.md#export.
"""

import argparse
import json
import random
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness import wait_until, write_random_file  # noqa: E402
from harness.export_checks import Target  # noqa: E402
from harness.export_targets import DirectoryTarget, S3Target  # noqa: E402
from harness.ingest_tier import IngestTier  # noqa: E402
from harness.processes import Event  # noqa: E402
from harness.s3_stub import WEBHOOK_PATH, Request, Response, S3Stub, make_error  # noqa: E402
from harness.testbed import Testbed  # noqa: E402
from harness.processes import read_cpu_seconds  # noqa: E402

TRUCK_COUNT = 10
REFUSED_TRUCK = "refused"
REFUSED_FILE_COUNT = 250  # And as many empty ones: together, the files of one day.
FAILURE_PROBABILITY = 0.05
TIMEOUT_S = 900


def inject_fault(request: Request) -> Response | None:
    if request.key == WEBHOOK_PATH:
        return Response(400) if json.loads(request.body)["truck"] == REFUSED_TRUCK else None
    if request.key.startswith(REFUSED_TRUCK + "/"):
        # Its empty files are accepted, so that it also has events to be rejected.
        return make_error(403, "AccessDenied") if request.body else None
    return make_error(503, "SlowDown") if random.random() < FAILURE_PROBABILITY else None


def start_target(testbed: Testbed, options: argparse.Namespace) -> tuple[Target, str]:
    if options.target == "directory":
        directory = DirectoryTarget(testbed, options.export_directory)
        return directory, directory.get_config()
    if options.target == "minio":
        minio = S3Target(testbed, uses_tls=True)
        return minio, minio.get_config() + f'ca_file = "{minio.certificate_path}"\n'
    stub = S3Stub(testbed, echoes_checksums=not options.no_checksum_echo)
    stub.discards_content = not options.no_checksum_echo
    stub.get_delay_s = lambda request: options.latency_ms / 1000
    if options.faults:
        stub.intercept_request = inject_fault
    return stub, stub.get_config() + (stub.get_webhook_config() if options.webhook else "")


def save_files(tier: IngestTier, truck: str, indices: range, file_size: int) -> list[str]:
    """Returns their SHA-256 digests."""
    directory = tier.testbed.make_path("source")
    paths = {index: directory / f"{index}-{file_size}.bin" for index in indices}
    digests = [write_random_file(path, file_size, index) for index, path in paths.items()]
    if paths:
        client = tier.start_send(list(paths.values()), truck)
        assert client.wait(TIMEOUT_S) == 0, client.describe()
    for path in paths.values():
        path.unlink()
    return digests


def measure_export(testbed: Testbed, options: argparse.Namespace) -> Event:
    tier = IngestTier(testbed, "", options.servers)
    count, size = options.file_count, options.file_size
    refused_indices = range(count, count + (REFUSED_FILE_COUNT if options.faults else 0))
    refused_size = min(size, 100_000)
    for file_size in (0, refused_size):
        save_files(tier, REFUSED_TRUCK, refused_indices, file_size)
    digests = [digest for index in range(TRUCK_COUNT) for digest
               in save_files(tier, f"truck-{index}", range(index, count, TRUCK_COUNT), size)]
    tier.wait_for_metric("stored_bytes",
                         options.servers * (count * size + len(refused_indices) * refused_size))
    kept_bytes = options.servers * refused_size * len(refused_indices)
    tier.kill()
    target, config = start_target(testbed, options)
    tier.config_path.write_text("[export]\n" + config)
    start_time = time.monotonic()
    tier.start()
    while tier.sum_metric("stored_bytes") > kept_bytes:
        assert time.monotonic() < start_time + TIMEOUT_S, "the export did not finish"
        time.sleep(0.05)
    seconds = time.monotonic() - start_time
    cpu_seconds = sum(read_cpu_seconds(server.process.pid) for server in tier.servers)
    result: Event = {
        "files_per_s": round(count / seconds, 1),
        "gbit_per_s": round(count * size * 8e-9 / seconds, 2),
        "cpu_s_per_gb": round(cpu_seconds / (count * size / 1e9), 2),
        "cpu_ms_per_file": round(cpu_seconds / count * 1000, 2),
        "peak_mb": max(server.process.get_peak_memory() for server in tier.servers) // 10**6}
    if isinstance(target, S3Stub):
        if options.webhook:
            events = target.events
            wait_until(lambda: len(events) >= count, "every event", TIMEOUT_S)
            result["events_per_s"] = round(count / (time.monotonic() - start_time), 1)
        result["requests_per_file"] = round(target.request_counts.total() / count, 2)
        result["traffic_ratio"] = round(
            (target.received_bytes + target.sent_bytes) / (count * size), 3)
    tier.kill()
    assert sorted(digests) == sorted(target.fetch_sha256(key) for key in target.list_keys()
                                     if key.startswith("truck-")), "the objects differ"
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--file-count", type=int, default=20_000)
    parser.add_argument("--file-size", type=int, default=100_000)
    parser.add_argument("--servers", type=int, choices=[1, 3], default=1)
    parser.add_argument("--target", choices=["stub", "minio", "directory"], default="stub")
    parser.add_argument("--export-directory", type=Path, default=Path("/dev/shm"))
    parser.add_argument("--directory", help="for the data; default: the temporary directory")
    stub = parser.add_argument_group("with --target stub, which holds large objects in memory")
    stub.add_argument("--latency-ms", type=float, default=25)
    stub.add_argument("--no-checksum-echo", action="store_true")
    stub.add_argument("--webhook", action="store_true")
    stub.add_argument("--faults", action="store_true",
                      help="fail 5%% of the requests, and refuse a further truck's keys and events")
    options = parser.parse_args()
    with (tempfile.TemporaryDirectory(dir=options.directory) as directory,
          Testbed(Path(directory)) as testbed):
        print(json.dumps(measure_export(testbed, options)))


if __name__ == "__main__":
    main()
