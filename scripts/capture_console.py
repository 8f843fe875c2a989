#!/usr/bin/python3
"""Times the console's first page with a generated fleet, and takes the README's screenshot."""

import argparse
import sys
import tempfile
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from harness import REPOSITORY_ROOT, Testbed  # noqa: E402
from harness.browser import Browser, start_console  # noqa: E402
from harness.generated_fleet import (  # noqa: E402
    DAY_S, GeneratedTruck, generate_healthy_trucks, start_fleet)

RUN_COUNT = 5


def generate_trucks(count: int) -> list[GeneratedTruck]:
    trucks = generate_healthy_trucks(count)
    full, silent, expired, metered, expiring = trucks[count // 11::count // 5][:5]
    full.spool_ratio, full.backlog_bytes, full.dropped_file_count = 0.94, 211 * 10**9, 12
    silent.silence_s = 2 * DAY_S
    expired.certificate_lifetime_s, expired.silence_s = -DAY_S // 2, DAY_S // 2
    metered.quota_ratio = 1
    expiring.certificate_lifetime_s = 9 * DAY_S
    return trucks


def measure_first_page(browser: Browser, url: str, truck_count: int) -> tuple[float, float]:
    """Returns the seconds until the first rows, and until they cover the whole fleet."""
    start_s = time.monotonic()
    browser.driver.get(url)
    browser.wait_for_text("#trucks td", "truck-")
    rows_s = time.monotonic() - start_s
    browser.wait_for_text(".tile b", f"{truck_count:,}")
    return rows_s, time.monotonic() - start_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trucks", type=int, default=12_000)
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--output", type=Path, default=REPOSITORY_ROOT / "docs/console.png")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, Testbed(Path(directory)) as testbed:
        server = start_fleet(testbed, generate_trucks(options.trucks), options.servers).servers[0]
        browser = Browser(testbed)
        for _ in range(RUN_COUNT):
            url = start_console(server)[1]
            for label in ("new console", "running console"):
                rows_s, fleet_s = measure_first_page(browser, url, options.trucks)
                print(f"{label}: first rows after {rows_s:.2f} s, all trucks after {fleet_s:.2f} s")
        browser.save_screenshot(options.output, 1100, 494)


if __name__ == "__main__":
    main()
