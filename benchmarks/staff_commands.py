#!/usr/bin/env python3
"""Times the commands for groups, bulk downloads and submissions on three local servers.

Prints one line per measurement. See docs/performance.md#operator-commands.
"""

import argparse
import functools
import hashlib
import os
import random
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from urllib.parse import urlencode

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from admin_cost import report_seconds, run_admin  # noqa: E402
from harness import Route, wait_until  # noqa: E402
from harness.agents import Agent  # noqa: E402
from harness.generated_fleet import (encode_message, generate_healthy_trucks,  # noqa: E402
                                     start_fleet)
from harness.ingest_tier import IngestTier, list_uploads  # noqa: E402
from harness.testbed import Testbed  # noqa: E402

DEPOT_COUNT = 100
DOCUMENT_SIZE = 700
CURL_CONNECTION_COUNT = 16


def write_configuration(testbed: Testbed) -> str:
    path = testbed.make_path("fleet.toml")
    path.write_text('link.modem1.monthly_quota = "60GB"\n')
    return str(path)


def measure_groups(testbed: Testbed, truck_count: int) -> None:
    trucks = generate_healthy_trucks(truck_count)
    tier = start_fleet(testbed, trucks, 3)
    server = tier.servers[0]

    def label_fleet() -> None:
        for depot in range(DEPOT_COUNT):
            run_admin(server, "fleet label", f"depot=d{depot}", f"region=r{depot % 10}",
                      *(f"--truck={truck.name}" for truck in trucks[depot::DEPOT_COUNT]))

    report_seconds(f"fleet label, {truck_count} trucks in {DEPOT_COUNT} commands", label_fleet, 1)
    path = write_configuration(testbed)
    tier.send_files([Path(path)], trucks[1].name)
    for command, *arguments in (
            ["fleet label", "--truck", trucks[0].name, "model=x"],
            ["fleet configure", "--selector", "depot=d1", "--percent", "5", path],
            ["fleet groups"], ["fleet status", "--selector", "model=x"],
            ["fleet status", "--selector", "depot=d1"], ["fleet status", "--selector", "region=r1"],
            ["fleet status"], ["fleet status", "--json"], ["status"],
            ["request", "--selector", "depot=d1", "camera/*"], ["fleet requests"],
            ["get", "--selector", "depot=d1", "--output-dir", str(testbed.make_path("output"))]):
        report_seconds(f"{command} {' '.join(arguments)}, {truck_count} trucks",
                       functools.partial(run_admin, server, command, *arguments), 3)


def write_documents(directory: Path, truck_count: int) -> None:
    """Three for each truck, as src/server/fleet/document_files.cc stores them."""
    buckets: dict[int, list[bytes]] = {}
    content = "#" * DOCUMENT_SIZE
    for index in range(truck_count):
        for kind in ("certificate", "configuration", "listing-order"):
            key = f"{kind}/truck-{index:05}"
            buckets.setdefault(hashlib.sha256(key.encode()).digest()[0], []).append(
                encode_message([encode_message(key, 1, content)]))
    directory.mkdir(exist_ok=True)
    for index, documents in buckets.items():
        data = b"".join(documents)
        (directory / f"{index:02x}").write_bytes(data + hashlib.sha256(data).digest())


def measure_documents(testbed: Testbed, truck_count: int) -> None:
    tier = IngestTier(testbed, "", 3)
    tier.kill()
    first, second, third = (server.data_directory / "documents" for server in tier.servers)
    write_documents(first, truck_count)
    shutil.copytree(first, second, dirs_exist_ok=True)
    report_seconds(f"start with one empty server, documents of {truck_count} trucks", tier.start, 1)
    size = sum(path.stat().st_size for path in first.iterdir())

    def is_refilled() -> bool:
        return sum(path.stat().st_size for path in third.glob("??")) >= size

    report_seconds("until that server has saved them",
                   lambda: wait_until(is_refilled, "the refill", 600), 1)
    for command, *arguments in (["fleet configure", "--truck", "new", write_configuration(testbed)],
                                ["request", "--truck", "truck-00001", "camera/*"]):
        report_seconds(f"{command}, documents of {truck_count} trucks",
                       functools.partial(run_admin, tier.servers[2], command, *arguments))
    status = Path(f"/proc/{tier.servers[0].process.popen.pid}/status").read_text()
    print(*(line for line in status.splitlines() if line.startswith("VmRSS")))


def start_paused_agent(tier: IngestTier, file_count: int, file_size: int) -> Agent:
    agent = Agent(Route(tier.testbed, tier.servers[0],
                        ["--network=udp", "--server", ",".join(tier.addresses)]))
    agent.start()
    agent.run_control("pause")
    for index in range(file_count):
        (agent.spool / f"{index:06}").write_bytes(random.randbytes(file_size))
    wait_until(lambda: agent.run_control()["backlog_file_count"] == file_count, "the scan")
    return agent


def measure_submissions(testbed: Testbed, file_count: int) -> None:
    agent = start_paused_agent(IngestTier(testbed, "", 3), file_count, 2000)

    def call_agent(command: str, *arguments: object) -> int:
        return testbed.run_haul("agent", command, "--state-dir", agent.state_directory,
                                *arguments).returncode

    def submit_file() -> None:
        path = testbed.make_path("submitted")
        path.write_bytes(b"content")
        assert call_agent("submit", path, "--label", "trip=T-991") == 0

    report_seconds(f"agent submit, {file_count} files", submit_file)
    report_seconds(f"agent drain while paused, {file_count} files", lambda: call_agent("drain"), 3)


def measure_files(testbed: Testbed, file_count: int, file_size: int) -> None:
    tier = IngestTier(testbed, "", 3)
    server = tier.servers[0]
    agent = start_paused_agent(tier, file_count, file_size)
    agent.run_control("resume")
    agent.wait_until_empty(900)
    suffix = f"{file_count} files of {file_size} bytes"
    for arguments in (["--json"], ["--label", "trip=T-991"]):
        report_seconds(f"list {' '.join(arguments)}, {suffix}",
                       functools.partial(run_admin, server, "list", *arguments), 3)

    directory, config_path = testbed.make_path("output"), testbed.make_path("curl.config")
    port = server.admin_address.split(":")[1]
    config_path.write_text("".join(
        f'url = "https://haul-server:{port}/v1/upload/content?'
        f'{urlencode({key: row[key] for key in ("truck", "name", "upload_id")})}"\n'
        f'output = "{directory}/{row["name"]}"\n' for row in list_uploads(server)))
    credentials = testbed.get_credentials("operator")

    def run_curl() -> None:
        subprocess.run(
            ["curl", "--silent", "--fail", "--noproxy", "*", "--create-dirs", "--parallel",
             "--parallel-immediate", "--parallel-max", str(CURL_CONNECTION_COUNT),
             "--resolve", f"haul-server:{port}:127.0.0.1", "--cacert", credentials / "ca.pem",
             "--cert", credentials / "certificate.pem", "--key", credentials / "key.pem",
             "--config", config_path], check=True, stderr=subprocess.DEVNULL)
        subprocess.run(["sync", "--file-system", directory], check=True)

    def run_get() -> None:
        run_admin(server, "get", "--truck", "truck-1", "--output-dir", str(directory))

    for _ in range(3):
        for name, download in (("curl --parallel", run_curl), ("get --output-dir", run_get)):
            shutil.rmtree(directory, ignore_errors=True)
            os.sync()
            report_seconds(f"{name}, {suffix}", download, 1)
    report_seconds(f"get --output-dir again, {suffix}", run_get, 1)


def main() -> None:
    measurements = {
        "groups": functools.partial(measure_groups, truck_count=120_000),
        "documents": functools.partial(measure_documents, truck_count=250_000),
        "submissions": functools.partial(measure_submissions, file_count=100_000),
        "small-files": functools.partial(measure_files, file_count=100_000, file_size=2000),
        "clips": functools.partial(measure_files, file_count=50, file_size=30_000_000)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", nargs="+", choices=measurements)
    for name in parser.parse_args().measurement:
        with tempfile.TemporaryDirectory() as directory, \
                Testbed(Path(directory)) as testbed:
            measurements[name](testbed)


if __name__ == "__main__":
    main()
