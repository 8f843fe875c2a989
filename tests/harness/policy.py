"""Runs `haul hold` and `haul retention`."""

import contextlib
import itertools
import json
import shutil
import subprocess
import threading
from collections.abc import Iterator

from harness.ingest_tier import IngestTier
from harness.processes import Event
from harness.s3_proxy import S3Proxy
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


@contextlib.contextmanager
def delay_next_manifest(proxy: S3Proxy, skip_count: int = 0) -> Iterator[threading.Event]:
    """Withholds the reply to one manifest until the exit. The event is set once it has arrived."""
    is_delayed, may_reply = threading.Event(), threading.Event()
    indexes = itertools.count()

    def delay_reply(method: str, path: str) -> None:
        if method == "PUT" and "/index/" in path and next(indexes) == skip_count:
            is_delayed.set()
            may_reply.wait()

    proxy.before_response = delay_reply
    try:
        yield is_delayed
    finally:
        may_reply.set()
