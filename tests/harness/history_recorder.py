"""Runs haul's client commands, and records their answers for `haul check-history`."""

import dataclasses
import hashlib
import json
import random
import subprocess
import tempfile
import threading
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

TEMPORARY_FAILURE = 75
OUTCOMES = {0: "succeeded", 3: "not_found"}
QUERY_TIMEOUT_S = 60
# Longer than the deadline after which `haul send` must fail by itself.
SEND_TIMEOUT_S = 300


@dataclasses.dataclass(frozen=True)
class Version:
    """One content under one name."""

    truck: str
    name: str
    size: int
    seed: int
    sha256: str

    def create_content(self) -> bytes:
        return random.Random(self.seed).randbytes(self.size)

    def get_fields(self) -> dict[str, str]:
        return {"truck": self.truck, "name": self.name, "sha256": self.sha256}


class HistoryRecorder:
    """Thread-safe. A recorded interval contains the command's whole lifetime.

    `program` is the command line up to the subcommand. Trucks whose names do not begin with
    `truck_prefix` belong to other clients, and are ignored in lists.
    """

    def __init__(self, program: Sequence[object], directory: Path, operator_credentials: Path,
                 truck_prefix: str = "truck-") -> None:
        self.history_path = directory / "history.jsonl"
        self.truck_prefix = truck_prefix
        # Failures that no history shows: a crash, a hang or an exit code that is never allowed.
        self.errors: list[str] = []
        # The admin addresses of servers with a wrong clock, which may refuse a valid certificate.
        self.misdated_admins: set[str] = set()
        self._program = program
        self._directory = directory
        self._operator_credentials = operator_credentials
        self._versions: dict[tuple[str, str], list[Version]] = {}
        self._start_ns = time.monotonic_ns()
        self._lock = threading.Lock()
        directory.mkdir(parents=True, exist_ok=True)
        self.history_path.write_text("")

    def create_version(self, truck: str, name: str, size: int, seed: int) -> Version:
        sha256 = hashlib.sha256(random.Random(seed).randbytes(size)).hexdigest()
        version = Version(truck, name, size, seed, sha256)
        with self._lock:
            self._versions.setdefault((truck, name), []).append(version)
        return version

    def send_file(self, version: Version, arguments: Sequence[object],
                  kill_offset: int | None = None) -> bool:
        """Returns whether it completed. Kills `haul send` when it reports `kill_offset`."""
        with tempfile.TemporaryDirectory(dir=self._directory) as directory:
            path = Path(directory, version.name)
            path.write_bytes(version.create_content())
            command = self._build_command("send", "--json", *arguments, path)
            invoked_ns = self._read_clock()
            events, exit_code, stderr = self._run_send(command, kill_offset)
        completion = next((event for event in events if event["event"] == "completed"), None)
        is_killed = kill_offset is not None and exit_code == -9
        if not is_killed and exit_code != (0 if completion else TEMPORARY_FAILURE):
            self.errors.append(f"{command} ended with exit code {exit_code}: {stderr}")
        if completion and completion["sha256"] != version.sha256:
            self.errors.append(f"{command} reported {completion}, expected {version}")
        self._append_record({
            "operation": "upload", **version.get_fields(), "size": version.size,
            "invoked_ns": invoked_ns, "answered_ns": self._read_clock(),
            "outcome": "succeeded" if completion else "unknown",
            "reports": [{"received_ns": event["received_ns"], "offset": event["committed_offset"],
                         "is_resume_offset": event["event"] == "opened"}
                        for event in events if event["event"] in ("opened", "committed")]})
        return completion is not None

    def get_file(self, admin: str, version: Version, is_latest: bool = False,
                 allows_partial: bool = False) -> bool:
        """Reads `version`, or the latest version of its name. Returns whether it was answered."""
        record, output = self._run_query(
            "get", admin, "--truck", version.truck, *(["--partial"] if allows_partial else []),
            *([] if is_latest else ["--sha256", version.sha256]), "--", version.name)
        with self._lock:
            versions = list(self._versions[version.truck, version.name])
        matching_sha256s = [candidate.sha256 for candidate in versions
                            if candidate.create_content().startswith(output)]
        if not matching_sha256s:
            self.errors.append(f"get of {version} from {admin} wrote {len(output)} wrong bytes")
        return self._append_record(record | version.get_fields() | {
            "sha256": None if is_latest else version.sha256, "allows_partial": allows_partial,
            "returned_size": len(output), "matching_sha256s": matching_sha256s})

    def list_files(self, admin: str, truck: str | None = None, is_final: bool = False) -> bool:
        """Returns whether it was answered; with `is_final`, with an offset in every row.

        With `is_final`, the checker also rejects a saved file's row without an offset.
        """
        record, output = self._run_query("list", admin, "--json",
                                         *(["--truck", truck] if truck else []))
        if record["outcome"] == "unknown":
            return False
        # The upload id of `haul send` derives from the content, so the hash can stand for it.
        entries = [entry | {"is_complete": entry["complete"], "upload_id": entry["sha256"]}
                   for entry in map(json.loads, output.splitlines())
                   if truck or entry["truck"].startswith(self.truck_prefix)]
        self._append_record(record | {"truck": truck, "entries": entries, "is_final": is_final})
        return not is_final or all(entry["committed_offset"] is not None for entry in entries)

    def remove_file(self, admin: str, version: Version) -> bool:
        """Returns whether it was answered."""
        record, _ = self._run_query("remove", admin, "--truck", version.truck,
                                    "--sha256", version.sha256, "--", version.name)
        return self._append_record(record | version.get_fields())

    def record_copy_loss(self, monotonic_ns: int = 0) -> None:
        """Declares that a disk may have lacked synced data from `monotonic_ns` until now."""
        self._append_record({"operation": "copy_loss", "outcome": "succeeded",
                             "invoked_ns": max(0, monotonic_ns - self._start_ns),
                             "answered_ns": self._read_clock()})

    def check_history(self) -> str:
        """Returns the checker's summary, and adds its violations to `errors`."""
        result = subprocess.run(self._build_command("check-history", self.history_path),
                                capture_output=True, text=True)
        if result.returncode != 0:
            self.errors.append(result.stdout + result.stderr)
        return result.stdout.rstrip().rpartition("\n")[2]

    def _read_clock(self) -> int:
        return time.monotonic_ns() - self._start_ns

    def _build_command(self, *arguments: object) -> list[str]:
        return [str(argument) for argument in (*self._program, *arguments)]

    def _append_record(self, record: dict[str, Any]) -> bool:
        with self._lock, self.history_path.open("a") as file:
            file.write(json.dumps(record) + "\n")
        return bool(record["outcome"] != "unknown")

    def _run_send(self, command: list[str],
                  kill_offset: int | None) -> tuple[list[dict[str, Any]], int, str]:
        events = []
        with tempfile.TemporaryFile("w+", dir=self._directory) as stderr, subprocess.Popen(
                command, stdout=subprocess.PIPE, stderr=stderr) as process:
            assert process.stdout is not None
            watchdog = threading.Timer(SEND_TIMEOUT_S, process.terminate)
            watchdog.start()
            try:
                for line in process.stdout:
                    events.append(json.loads(line) | {"received_ns": self._read_clock()})
                    if kill_offset is not None and events[-1]["committed_offset"] >= kill_offset:
                        process.kill()
                exit_code = process.wait()
            finally:
                watchdog.cancel()
            stderr.seek(0)
            return events, exit_code, stderr.read()

    def _run_query(self, operation: str, admin: str,
                   *arguments: object) -> tuple[dict[str, Any], bytes]:
        command = self._build_command(operation, "--admin", admin,
                                      "--credentials", self._operator_credentials, *arguments)
        record: dict[str, Any] = {"operation": operation, "admin": admin,
                                  "invoked_ns": self._read_clock()}
        result = subprocess.run(command, capture_output=True, timeout=QUERY_TIMEOUT_S)
        stderr = result.stderr.decode(errors="replace")
        is_refused = admin in self.misdated_admins and "certificate" in stderr
        if result.returncode not in (*OUTCOMES, TEMPORARY_FAILURE) and not is_refused:
            self.errors.append(f"{command} ended with exit code {result.returncode}: {stderr}")
        return record | {"answered_ns": self._read_clock(), "stderr": stderr,
                         "outcome": OUTCOMES.get(result.returncode, "unknown")}, result.stdout
