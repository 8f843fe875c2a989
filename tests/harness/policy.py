"""Runs `haul hold` and `haul retention`."""

import json
import shutil
import subprocess

from harness.ingest_tier import IngestTier
from harness.processes import Event
from harness.testbed import DEFAULT_TRUCK, Server


def add_hold(server: Server, case_id: str, *arguments: object) -> Event:
    result = server.run_admin("hold add", "--json", "--case", case_id, "--truck", DEFAULT_TRUCK,
                              *arguments)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


def list_holds(server: Server, *arguments: object) -> list[Event]:
    result = server.run_admin("hold list", "--json", *arguments)
    assert result.returncode == 0, result.stderr
    return [json.loads(line) for line in result.stdout.splitlines()]


def set_retention(server: Server, text: str,
                  *arguments: object) -> subprocess.CompletedProcess[str]:
    path = server.testbed.make_path("retention.toml")
    path.write_bytes(text.encode())
    return server.run_admin("retention set", path, *arguments)


def remove_upload(server: Server, upload: Event, *options: str) -> subprocess.CompletedProcess[str]:
    return server.run_admin("remove", "--truck", upload["truck"], "--sha256", upload["sha256"],
                            *options, upload["name"])


def rebuild_from_archive(tier: IngestTier) -> None:
    tier.kill()
    for server in tier.servers:
        shutil.rmtree(server.data_directory)
    tier.start()
