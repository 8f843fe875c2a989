#!/usr/bin/env python3
"""Times the operator's commands, a scrape and a restart, on small and large inputs.

Prints one line per measurement. See docs/performance.md#operator-commands.
"""

import argparse
import functools
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness import Route, wait_until  # noqa: E402
from harness.agents import Agent  # noqa: E402
from harness.ingest_tier import IngestTier  # noqa: E402
from harness.monitoring import MonitoredServer  # noqa: E402
from harness.testbed import Server, Testbed, get_default_binary  # noqa: E402

RUN_COUNT = 5


def report_seconds(name: str, operation: Callable[[], object], run_count: int = RUN_COUNT) -> None:
    seconds = []
    for _ in range(run_count):
        start = time.monotonic()
        operation()
        seconds.append(time.monotonic() - start)
    print(f"{name}: {statistics.median(seconds):.3f} s ({min(seconds):.3f} to {max(seconds):.3f})",
          flush=True)


def run_admin(server: Server, command: str, *arguments: str) -> None:
    subprocess.run([server.testbed.binary, *command.split(),
                    *map(str, server.get_admin_arguments()), *arguments],
                   stdout=subprocess.DEVNULL, check=True)


def restart_server(server: MonitoredServer) -> None:
    server.process.stop()
    server.start()


def measure_get(testbed: Testbed, size: int) -> None:
    server = MonitoredServer(testbed)
    server.save_file(size=size)
    report_seconds(f"get, {size} bytes",
                   lambda: run_admin(server, "get", "--truck", "truck-1", "file.bin"))


def measure_list(testbed: Testbed, upload_count: int) -> None:
    data_directory = testbed.make_path("data")
    subprocess.run([get_default_binary().with_name("storage_benchmark"), data_directory,
                    "seconds=3600", "upload_count=300", f"file_count={upload_count}",
                    "file_size=1000"], check=True, stdout=subprocess.DEVNULL)
    server = MonitoredServer(testbed, data_directory=data_directory)
    for arguments in (["list"], ["list", "--json"], ["list", "--truck", "truck-0"], ["status"],
                      ["get", "--truck", "truck-0", "camera/000000001.bin"]):
        report_seconds(f"{' '.join(arguments)}, {upload_count} uploads",
                       functools.partial(run_admin, server, *arguments))
    report_seconds(f"restart, {upload_count} uploads", lambda: restart_server(server))


def measure_status(testbed: Testbed, truck_count: int) -> None:
    server = MonitoredServer(testbed)
    load = testbed.start_haul(
        "load", "--json", "--network", "udp", "--server", server.address, "--threads", 4,
        "--ca-dir", testbed.authority_directory, "--trucks", truck_count, "--connections",
        truck_count, "--file-rate", 0, "--duration", 3600)
    load.wait_for_event("connected", timeout_s=3600)
    trucks = f"{server.fetch_metrics()['trucks']:.0f} trucks"
    report_seconds(f"status, {trucks}", lambda: run_admin(server, "status"))
    report_seconds(f"status --json, {trucks}", lambda: run_admin(server, "status", "--json"))
    report_seconds(f"fleet status, {trucks}", lambda: run_admin(server, "fleet status"))
    report_seconds(f"scrape, {trucks}", lambda: server.fetch_path("/metrics"))
    report_seconds(f"health check, {trucks}", lambda: server.fetch_path("/healthz"))
    load.kill()
    report_seconds(f"restart, {trucks}", lambda: restart_server(server))


def measure_spool(testbed: Testbed, file_count: int) -> None:
    server = IngestTier(testbed, "", 3).servers[0]
    agent = Agent(Route(testbed, server, ["--network", "udp", "--server", server.address]),
                  '[[rule]]\npattern = "*"\non_request = true\n')
    for index in range(file_count):
        agent.add_file(f"camera-{index % 8}/{index:09}.mp4", 1, age_s=60 + index)
    agent.start()
    truck, files = ["--truck", "truck-1"], f"{file_count} files on the truck"

    def has_listed_all_files() -> bool:
        result = server.run_admin("list", "--on-truck", "--refresh", "--json", *truck)
        omitted_counts = map(int, re.findall(r"omits (\d+)", result.stderr))
        return result.stdout.count("\n") + sum(omitted_counts) == file_count

    wait_until(has_listed_all_files, "the listing", 600)
    for option in ("--json", "--refresh"):
        report_seconds(f"list --on-truck {option}, {files}",
                       functools.partial(run_admin, server, "list", "--on-truck", option, *truck))
    names = iter(agent.hashes)
    report_seconds(f"request --wait, {files}",
                   lambda: run_admin(server, "request", "--wait", *truck, next(names)))


def measure_orders(testbed: Testbed, truck_count: int) -> None:
    server, trucks = IngestTier(testbed, "", 3).servers[0], f"{truck_count} trucks"

    def add_truck(index: int) -> None:
        testbed.get_credentials("truck", f"truck-{index}")
        run_admin(server, "request", "--truck", f"truck-{index}", "*")

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(add_truck, range(truck_count)))
    for arguments in (["request", "--truck", "truck-0", "*"], ["fleet requests"],
                      ["fleet configure", "/dev/null"]):
        report_seconds(f"{arguments[0]}, {trucks} with a request each",
                       functools.partial(run_admin, server, *arguments))
    report_seconds(f"fleet renew, {trucks}", functools.partial(
        run_admin, server, "fleet renew", "--dir", str(testbed.authority_directory),
        "--within-days", "1000"), run_count=1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sizes", type=int, nargs="*", default=[1000, 80_000_000, 2_000_000_000])
    parser.add_argument("--uploads", type=int, nargs="*", default=[1000, 100_000, 1_000_000])
    parser.add_argument("--trucks", type=int, nargs="*", default=[10, 12_000, 120_000])
    parser.add_argument("--spool-files", type=int, nargs="*", default=[10, 100_000])
    parser.add_argument("--ordered-trucks", type=int, nargs="*", default=[10, 12_000])
    parser.add_argument("--directory", help="for the data; default: the temporary directory")
    options = parser.parse_args()
    for measure, counts in ((measure_get, options.sizes), (measure_list, options.uploads),
                            (measure_status, options.trucks), (measure_spool, options.spool_files),
                            (measure_orders, options.ordered_trucks)):
        for count in counts:
            with (tempfile.TemporaryDirectory(dir=options.directory) as directory,
                  Testbed(Path(directory)) as testbed):
                measure(testbed, count)


if __name__ == "__main__":
    main()
