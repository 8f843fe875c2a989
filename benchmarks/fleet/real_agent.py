"""A real agent beside the generated trucks: it follows a rotating log, and answers requests."""

import concurrent.futures
import hashlib
import json
import os
import random
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from fleet.plan import ADMIN_PORT, LISTEN_PORT, Plan

# The sinks keep the content of these names.
LOG_NAME = "recorded-engine.log"
CLIP_PREFIX = "recorded-clip-"
CONFIG = f"""[[rule]]
pattern = "{LOG_NAME}*"
follow = true
[[rule]]
pattern = "{CLIP_PREFIX}*"
on_request = true
"""
NOT_FOUND = 3
TEMPORARY_FAILURE = 75


def print_event(**fields: object) -> None:
    print(json.dumps(fields) + "\n", end="", flush=True)


def write_log(path: Path, duration_s: float) -> str:
    """Appends 10 kB a second to a new file, and returns the SHA-256."""
    digest = hashlib.sha256()
    with open(path, "xb", buffering=0) as log:
        for _ in range(round(duration_s * 10)):
            line = os.urandom(500).hex().encode() + b"\n"
            log.write(line)
            digest.update(line)
            time.sleep(0.1)
    return digest.hexdigest()


class RealAgent:
    """Prints one `request` event per clip, and a `followed_log` event at the end."""

    def __init__(self, plan: Plan, index: int, server_count: int, directory: Path) -> None:
        self._plan = plan
        self._truck = f"agent-{index}"
        self._server_count = server_count
        self._directory = directory
        self._spool = directory / "spool"
        self._deadline = 0.0

    def run_workload(self, duration_s: float, rotation_interval_s: float, drain_s: float) -> None:
        end_time = time.monotonic() + duration_s
        self._deadline = end_time + drain_s
        print_event(event="agent", truck=self._truck)
        process = self._start_agent()
        try:
            hashes: list[str] = []
            with concurrent.futures.ThreadPoolExecutor(32) as executor:
                requests = []
                while time.monotonic() < end_time:
                    requests.append(executor.submit(self._request_clip, len(hashes)))
                    hashes.append(write_log(self._spool / LOG_NAME, rotation_interval_s))
                    (self._spool / LOG_NAME).rename(self._spool / f"{LOG_NAME}.{len(hashes)}")
                for request in requests:
                    request.result()
            print_event(event="followed_log", truck=self._truck, version_count=len(hashes),
                        is_intact=self._check_log(hashes))
        finally:
            process.terminate()
            process.wait()

    def _start_agent(self) -> subprocess.Popen[bytes]:
        self._spool.mkdir(parents=True)
        (self._directory / "agent.toml").write_text(CONFIG)
        self._plan.issue_credentials("truck", self._truck, self._directory / "credentials")
        servers = self._plan.list_addresses(LISTEN_PORT, self._server_count)
        return subprocess.Popen([
            self._plan.binary, "agent", "--network", "udp", "--server", ",".join(servers),
            "--config", self._directory / "agent.toml", "--spool-dir", self._spool,
            "--state-dir", self._directory / "state",
            "--credentials", self._directory / "credentials"])

    def _request_clip(self, index: int) -> None:
        name, content = f"{CLIP_PREFIX}{index}", os.urandom(1_000_000)
        (self._spool / name).write_bytes(content)
        time.sleep(3)  # The default settle_time is 2 s.
        start_time = time.monotonic()
        is_saved = self._run_admin("request", "--wait", name) is not None
        elapsed_s = time.monotonic() - start_time
        print_event(event="request", truck=self._truck, name=name, saved_s=elapsed_s,
                    is_intact=is_saved and self._run_admin("get", name) == content)

    def _check_log(self, hashes: list[str]) -> bool:
        return self._wait_until(lambda: self._list_log_hashes() == hashes) and all(
            hashlib.sha256(self._run_admin("get", "--sha256", sha256, LOG_NAME) or b"").hexdigest()
            == sha256 for sha256 in hashes)

    def _list_log_hashes(self) -> list[str]:
        lines = (self._run_admin("list", "--json", "--prefix", LOG_NAME) or b"").splitlines()
        versions = [version for version in map(json.loads, lines) if version["complete"]]
        return [version["sha256"]
                for version in sorted(versions, key=lambda version: version["completion_sequence"])]

    def _wait_until(self, predicate: Callable[[], bool]) -> bool:
        while not (is_true := predicate()) and time.monotonic() < self._deadline:
            time.sleep(1)
        return is_true

    def _run_admin(self, command: str, *arguments: str) -> bytes | None:
        """Tries random servers while the failure is temporary. Returns stdout, or None."""
        addresses = self._plan.list_addresses(ADMIN_PORT, self._server_count)
        is_repeated = False
        while (timeout_s := self._deadline - time.monotonic()) > 0:
            try:
                result = subprocess.run(
                    [self._plan.binary, command, "--admin", random.choice(addresses),
                     "--credentials", self._plan.directory / "operator", "--truck", self._truck,
                     *arguments], stdout=subprocess.PIPE, timeout=timeout_s, check=False)
            except subprocess.TimeoutExpired:
                break
            if command == "request" and is_repeated and result.returncode == NOT_FOUND:
                return result.stdout  # The interrupted request may have saved the clip.
            if result.returncode != TEMPORARY_FAILURE:
                return None if result.returncode else result.stdout
            is_repeated = True
            time.sleep(0.5)
        return None
