"""A `haul agent` with its spool, state directory and configuration file."""

import contextlib
import json
import os
import shutil
import signal
import time
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from harness.files import write_random_file
from harness.ingest_tier import IngestTier
from harness.processes import Process
from harness.testbed import DEFAULT_TRUCK
from harness.uploads import Route

CAPTURE_DIRECTORY = ".haul-captures"
CAPTURE_HEADER_SIZE = 48 << 10


class Agent:
    """After its process ends, start() runs it again on the same directories."""

    def __init__(self, route: Route, config: str = "", credentials: Path | None = None) -> None:
        self.route = route
        self.credentials = credentials
        self.spool = route.testbed.make_path("spool")
        self.spool.mkdir()
        self.state_directory = route.testbed.make_path("state")
        self.config_path = route.testbed.make_path("agent.toml")
        self.config_path.write_text(config)
        self.hashes: dict[str, str] = {}
        self.process: Process

    def add_file(self, name: str, size: int, age_s: float = 60) -> Path:
        """Moves a complete file into the spool, and records its hash."""
        staged_path = self.route.testbed.make_path("staged")
        self.hashes[name] = write_random_file(staged_path, size, hash(staged_path))
        os.utime(staged_path, (time.time() - age_s,) * 2)
        path = self.spool / name
        path.parent.mkdir(parents=True, exist_ok=True)
        return Path(shutil.move(staged_path, path))

    def start(self, *arguments: object, **options: Any) -> Process:
        self.process = self.route.start_client(
            "agent", "--spool-dir", self.spool, "--state-dir", self.state_directory,
            "--config", self.config_path, *arguments, credentials=self.credentials, **options)
        return self.process

    @contextlib.contextmanager
    def suspend_process(self) -> Iterator[None]:
        """The agent sees all changes of the block as one."""
        self.process.popen.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.process.pid, os.WSTOPPED | os.WNOWAIT)
        try:
            yield
        finally:
            self.process.popen.send_signal(signal.SIGCONT)

    def wait_for_log(self, text: str, timeout_s: float = 60) -> None:
        self.process.wait_for_log(text, timeout_s)

    def list_files(self) -> set[str]:
        """Without the captures."""
        return {str(Path(directory, name).relative_to(self.spool))
                for directory, _, names in os.walk(self.spool) for name in names
                if Path(directory).name != CAPTURE_DIRECTORY}

    def read_captures(self) -> list[bytes]:
        captures = []
        for path in self.spool.glob(CAPTURE_DIRECTORY + "/" + "?" * 16):
            with contextlib.suppress(FileNotFoundError):
                captures.append(path.read_bytes()[CAPTURE_HEADER_SIZE:])
        return captures

    def wait_for_capture(self, expected: bytes) -> None:
        self.process.wait_while_running(lambda: expected in self.read_captures(), "the capture")

    def list_gap_records(self, name: str) -> list[dict[str, Any]]:
        return list(map(json.loads, self.fetch_joined_versions(name + ".gap").splitlines()))

    def wait_until_empty(self, timeout_s: float = 90) -> None:
        self.process.wait_while_running(
            lambda: not self.list_files() and not self.read_captures(), "an empty spool", timeout_s)

    def run_control(self, command: str = "status") -> dict[str, Any]:
        """Runs status, pause or resume, and returns the status."""
        self.wait_for_log("watches")
        result = self.route.testbed.run_haul("agent", command, "--state-dir", self.state_directory,
                                             "--json")
        if result.returncode != 0:
            raise RuntimeError(f"{result.stderr} from {self.process.describe()}")
        return dict(json.loads(result.stdout))

    def get_link_bytes(self) -> dict[str, int]:
        return {link["name"]: link["month_bytes"] for link in self.run_control()["links"]}

    def wait_for_commit(self) -> None:
        self.process.wait_while_running(
            lambda: any(entry["committed_bytes"] for entry in self.run_control()["classes"]),
            "a commit")

    def list_versions(self) -> list[dict[str, Any]]:
        """The server's complete and partial versions, the complete ones in their order."""
        result = self.route.server.run_admin("list", "--json")
        if result.returncode != 0:
            raise RuntimeError(result.stderr)
        return sorted(map(json.loads, result.stdout.splitlines()),
                      key=lambda version: version["completion_sequence"] or 0)

    def list_complete_hashes(self) -> list[str]:
        return sorted(version["sha256"] for version in self.list_versions() if version["complete"])

    def fetch_text(self, name: str, *arguments: object) -> str:
        return self.route.server.run_admin("get", "--truck", DEFAULT_TRUCK, *arguments, name).stdout

    def fetch_joined_versions(self, name: str) -> str:
        return "".join(self.fetch_text(name, "--upload-id", version["upload_id"])
                       for version in self.list_versions()
                       if version["complete"] and version["name"] == name)

    def fetch_stored_hashes(self) -> dict[str, str]:
        """The server's latest content for each name of add_file()."""
        return {name: self.route.server.fetch_sha256(name) for name in self.hashes}


def start_agent_once(tier: IngestTier, paths: Iterable[Path],
                     state_name: str = "tier-agent-state") -> Process:
    """Uploads copies of `paths`. The runs with one `state_name` share their spool and state."""
    testbed = tier.testbed
    spool = testbed.directory / f"{state_name}-spool"
    spool.mkdir(exist_ok=True)
    for path in paths:
        os.utime(shutil.copy(path, spool), (time.time() - 60,) * 2)
    return testbed.start_haul(
        "agent", "--once", "--network", "udp", "--server", ",".join(tier.addresses),
        "--credentials", testbed.get_credentials("truck", DEFAULT_TRUCK),
        "--spool-dir", spool, "--state-dir", testbed.directory / state_name)


def save_through_agent(tier: IngestTier, paths: Iterable[Path]) -> None:
    agent = start_agent_once(tier, paths)
    assert agent.wait() == 0, agent.describe()
