"""The soak's sources of files: real agents, and runs of `haul load`."""

import json
import math
import queue
import random
import statistics
import time
from pathlib import Path

from fleet.real_agent import write_log
from harness import write_random_file
from harness.local_cluster import LocalCluster
from steady_state.ledger import SavedFile

LOG_NAME = "engine.log"
ROTATION_INTERVAL_S = 15
MAX_CLIP_SIZE = 20_000_000  # Above the export's part_size.
SAVE_TIMEOUT_S = 120


class AgentTruck:
    """An agent that never restarts, with a followed log and one clip for each rotation."""

    def __init__(self, cluster: LocalCluster, name: str,
                 saved_files: queue.SimpleQueue[SavedFile]) -> None:
        testbed = cluster.testbed
        self.name = name
        self.state_directory = testbed.make_path("state")
        self._spool = testbed.make_path("spool")
        self._spool.mkdir()
        self._saved_files = saved_files
        self._unsaved_files: dict[Path, SavedFile] = {}
        self._random = random.Random(name)
        self._rotation_count = 0
        config_path = testbed.make_path("agent.toml")
        config_path.write_text(f'rule = [{{pattern = "{LOG_NAME}*", follow = true}}]\n')
        self.process = testbed.start_haul(
            "agent", "--network", "udp", "--config", config_path,
            "--server", ",".join(server["listen"] for server in cluster.servers),
            "--spool-dir", self._spool, "--state-dir", self.state_directory,
            "--credentials", testbed.get_credentials("truck", name))
        self.process.wait_for_log("watches")

    def write_generation(self) -> None:
        """Also reports the earlier files that the agent has deleted, and so saved."""
        self._rotation_count += 1
        start_time = time.monotonic()
        clip_path = self._spool / f"clip-{self._rotation_count}.mp4"
        clip_sha256 = write_random_file(
            clip_path, int(MAX_CLIP_SIZE / 1000 ** self._random.random()),
            self._random.getrandbits(32))
        log_sha256 = write_log(self._spool / LOG_NAME, ROTATION_INTERVAL_S)
        log_path = self._spool / f"{LOG_NAME}.{self._rotation_count}"
        (self._spool / LOG_NAME).rename(log_path)
        self._unsaved_files |= {
            clip_path: SavedFile(self.name, clip_path.name, clip_sha256, start_time, math.inf),
            log_path: SavedFile(self.name, LOG_NAME, log_sha256, start_time, math.inf)}
        for path, file in list(self._unsaved_files.items()):
            if not path.exists():
                file.saved_time = time.monotonic()
                self._saved_files.put(self._unsaved_files.pop(path))
            elif time.monotonic() > file.start_time + ROTATION_INTERVAL_S + SAVE_TIMEOUT_S:
                raise TimeoutError(f"{path} is unsaved after {SAVE_TIMEOUT_S} s")


class LoadRun:
    """One run of `haul load`, which has opened its connections after construction."""

    def __init__(self, cluster: LocalCluster, duration_s: float, *arguments: object) -> None:
        self._record_path = cluster.testbed.make_path("record.jsonl")
        self._timeout_s = duration_s + 2 * SAVE_TIMEOUT_S
        self._launch_time = time.monotonic()
        self._process = cluster.testbed.start_haul(
            "load", "--cluster", cluster.directory / "cluster.json", "--json", "--threads", 1,
            "--ca-dir", cluster.directory / "ca", "--subscribe", "--verify", 0,
            "--duration", duration_s, "--drain", SAVE_TIMEOUT_S, "--record", self._record_path,
            *arguments)
        self._process.wait_for_event("connected")
        self._connection_time = time.monotonic()

    def collect_results(self, saved_files: queue.SimpleQueue[SavedFile]) -> dict[str, float]:
        """Waits for the end, and returns the times to saved. Fails if a file is unsaved."""
        if self._process.wait(self._timeout_s) != 0:
            raise RuntimeError(f"failed: {self._process.describe()}")
        records = [json.loads(line) for line in self._record_path.read_text().splitlines()]
        hashes = {record["name"]: record["sha256"]
                  for record in records if record["event"] == "saved"}
        files = [record for record in records if record["event"] == "file"]
        for file in files:
            if file["saved_s"] is None:
                raise RuntimeError(f"{file} is unsaved: {self._process.describe()}")
            saved_files.put(SavedFile(
                file["truck"], file["name"], hashes[file["name"]],
                self._launch_time + file["arrival_s"],
                self._connection_time + file["arrival_s"] + file["saved_s"]))
        self._record_path.unlink()
        durations_s = [file["saved_s"] for file in files]
        percentiles = statistics.quantiles(durations_s, n=100, method="inclusive")
        return {"saved_file_count": len(files), "saved_bytes": sum(file["size"] for file in files),
                "saved_p50_s": percentiles[49], "saved_p99_s": percentiles[98],
                "saved_max_s": max(durations_s)}
