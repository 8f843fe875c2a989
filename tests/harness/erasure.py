"""Runs `haul erase`."""

import json
from typing import Any

from harness.ingest_tier import list_uploads
from harness.testbed import Server


def run_erase(server: Server, *arguments: object,
              expected_exit_code: int = 0) -> tuple[list[dict[str, Any]], dict[str, Any]]:
    """Returns the lines of the versions, and the summary."""
    result = server.run_admin("erase", "--json", *arguments)
    assert result.returncode == expected_exit_code, result.stderr
    *lines, summary = map(json.loads, result.stdout.splitlines())
    return lines, summary


def list_names(server: Server) -> list[tuple[str, str]]:
    return [(upload["truck"], upload["name"]) for upload in list_uploads(server)]
