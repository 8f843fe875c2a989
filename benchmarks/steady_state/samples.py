"""Samples the resources of processes and of the archive, and judges the recorded series."""

import collections
import contextlib
import json
import os
import re
import time
import urllib.request
from collections.abc import Mapping
from pathlib import Path

from harness.export_targets import BUCKET, INTERNAL_PREFIX, PREFIX, S3Target
from harness.processes import read_cpu_seconds
from steady_state.trend import Tolerance, compute_trend

MEGABYTE = 10**6
# By the name of a series. Others are recorded, but not judged.
TOLERANCES = {
    "memory_bytes": Tolerance(0.1, 2 * MEGABYTE),
    "open_file_count": Tolerance(0.1, 8),
    "thread_count": Tolerance(0, 1),
    "index_bytes": Tolerance(0.25, 2 * MEGABYTE),
    "data_bytes": Tolerance(0.25, 16 * MEGABYTE),
    "state_bytes": Tolerance(0.25, MEGABYTE),
    "listed_file_count": Tolerance(0.15, 0),
    "file_object_count": Tolerance(0.15, 0),
    "internal_object_count": Tolerance(0.25, 100),
    "requests_per_minute": Tolerance(0.25, 0),
    "saved_p50_s": Tolerance(0.5, 0.02),
    "saved_p99_s": Tolerance(0.5, 0.5),
}


class SampleLog:
    """Appends one JSON line for each sample. Any thread may call it."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._start_time = time.monotonic()

    def append(self, source: str, values: Mapping[str, object]) -> None:
        sample = {"time_s": round(time.monotonic() - self._start_time, 1), "source": source}
        with self._path.open("a") as file:
            file.write(json.dumps(sample | dict(values)) + "\n")


def judge_samples(path: Path) -> list[str]:
    """Prints the trend of each judged series, and returns the names of those that grow."""
    samples = [json.loads(line) for line in path.read_text().splitlines()]
    series: dict[tuple[str, str], list[tuple[float, float]]] = collections.defaultdict(list)
    for sample in samples:
        for name in sample.keys() & TOLERANCES.keys():
            series[name, sample["source"]].append((sample["time_s"], sample[name]))
    growing_names = [name for name in TOLERANCES if not any(key[0] == name for key in series)]
    for (name, source), points in sorted(series.items()):
        trend = compute_trend(points, samples[-1]["time_s"], TOLERANCES[name])
        print(f"{name:22} {source:9}", *(f"{median:10.4g}" for median in trend.window_medians),
              " level" if trend.is_level else " GROWS")
        if not trend.is_level:
            growing_names.append(f"{name} of {source}")
    return growing_names


def sample_process(process_id: int) -> dict[str, float]:
    status = dict(re.findall(r"(\w+):\s+(\d+)", Path(f"/proc/{process_id}/status").read_text()))
    return {"memory_bytes": 1024 * (int(status["RssAnon"]) + int(status["VmSwap"])),
            "thread_count": int(status["Threads"]),
            "open_file_count": len(os.listdir(f"/proc/{process_id}/fd")),
            "cpu_seconds": read_cpu_seconds(process_id)}


def measure_allocated_bytes(directory: Path, pattern: str = "*") -> int:
    byte_count = 0
    for path in directory.rglob(pattern):
        with contextlib.suppress(FileNotFoundError):  # The owner deletes files meanwhile.
            byte_count += path.stat().st_blocks * 512
    return byte_count


def list_objects(archive: S3Target) -> dict[str, int]:
    """The size by key, over all of a key's versions."""
    sizes: dict[str, int] = collections.Counter()
    for page in archive.client.get_paginator("list_object_versions").paginate(Bucket=BUCKET):
        for version in page.get("Versions", []) + page.get("DeleteMarkers", []):
            sizes[version["Key"].removeprefix(PREFIX)] += version.get("Size", 0)
    return dict(sizes)


def summarize_objects(sizes: Mapping[str, int]) -> dict[str, object]:
    """The catalog's roots are never deleted (models/root.m), so their count is not judged."""
    internal_counts = collections.Counter(
        "roots" if "/roots/" in key else key.split("/")[1]
        for key in sizes if key.startswith(INTERNAL_PREFIX))
    return {"file_object_count": len(sizes) - internal_counts.total(),
            "internal_object_count": internal_counts.total() - internal_counts["roots"],
            "internal_counts": internal_counts,
            "internal_bytes": sum(size for key, size in sizes.items()
                                  if key.startswith(INTERNAL_PREFIX)),
            "archive_bytes": sum(sizes.values())}


def read_request_counts(archive: S3Target) -> collections.Counter[str]:
    """By operation, since MinIO's start. It needs MINIO_PROMETHEUS_AUTH_TYPE=public."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"{archive.url}/minio/metrics/v3/api/requests", timeout=60) as response:
        matches = re.findall(r'^minio_api_requests_total\{name="(\w+)".* (\S+)$',
                             response.read().decode(), re.MULTILINE)
    return collections.Counter({name: int(float(count)) for name, count in matches})
