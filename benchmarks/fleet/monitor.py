"""Samples the servers' Prometheus metrics."""

import collections
import concurrent.futures
import http.client
import json
import re
import time
import urllib.request
from collections.abc import Sequence

SAMPLE_PATTERN = re.compile(r"^haul_(?!truck_)(\w+)(?:\{.*\})? (\S+)$", re.MULTILINE)
SCRAPE_TIMEOUT_S = 1.5


def scrape_metrics(address: str) -> dict[str, float]:
    """Sums each metric over its labels. The result is empty if the server does not answer."""
    metrics: dict[str, float] = collections.defaultdict(float)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://{address}/metrics", timeout=SCRAPE_TIMEOUT_S) as response:
            text = response.read().decode()
    except (OSError, http.client.IncompleteRead):
        return {}
    for name, value in SAMPLE_PATTERN.findall(text):
        metrics[name] += float(value)
    return {name: value for name, value in metrics.items() if value}


def print_samples(addresses: Sequence[str], interval_s: float, duration_s: float) -> None:
    """Prints one JSON line per interval."""
    end_time = time.time() + duration_s
    with concurrent.futures.ThreadPoolExecutor(len(addresses)) as executor:
        while (sample_time := time.time()) < end_time:
            servers = list(executor.map(scrape_metrics, addresses))
            print(json.dumps({"event": "sample", "unix_s": sample_time, "servers": servers}),
                  flush=True)
            time.sleep(max(0, sample_time + interval_s - time.time()))


def wait_until_ready(addresses: Sequence[str], timeout_s: float) -> None:
    deadline = time.monotonic() + timeout_s
    for address in addresses:
        while not scrape_metrics(address).get("ready"):
            if time.monotonic() > deadline:
                raise TimeoutError(f"{address} is not ready after {timeout_s} s")
            time.sleep(0.1)
