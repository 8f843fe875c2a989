"""The operator of the soak: sets the retention rule, moves the holds, and checks the files."""

import json
import queue
import random
import time

import botocore.exceptions

from harness import Process, compute_sha256, wait_until
from harness.export_targets import S3Target
from harness.local_cluster import LocalCluster
from steady_state.ledger import Hold, Ledger, SavedFile
from steady_state.samples import SampleLog, list_objects, summarize_objects

TEMPORARY_FAILURE = 75
ANSWER_TIMEOUT_S = 180
READ_BACK_COUNT = 40
# A hold outlasts the retention rule by this factor.
HOLD_DURATION_FACTOR = 2


class Auditor:
    def __init__(self, cluster: LocalCluster, archive: S3Target, samples: SampleLog,
                 max_age_s: int) -> None:
        self.ledger = Ledger(max_age_s)
        self.saved_files: queue.SimpleQueue[SavedFile] = queue.SimpleQueue()
        self._cluster = cluster
        self._archive = archive
        self._samples = samples
        self._max_age_s = max_age_s
        self._random = random.Random(0)
        rules_path = cluster.testbed.make_path("retention.toml")
        rules_path.write_text(f'[[rule]]\npattern = "*"\nmax_age = "{max_age_s}s"\n')
        self._run_change("retention set", rules_path, "--yes", "--allow-short")

    def audit_files(self) -> None:
        while not self.saved_files.empty():
            self.ledger.files.append(self.saved_files.get())
            self.ledger.counts["saved"] += 1
        start_time = time.monotonic()
        listing = self._run_admin("list", "--json")
        if listing.wait() != 0:
            raise RuntimeError(f"failed: {listing.describe()}")
        uploads = [json.loads(line) for line in listing.read_stdout().splitlines()]
        listing.stdout_path.unlink()
        objects = wait_until(self._list_objects, "the archive's listing", ANSWER_TIMEOUT_S)
        self.ledger.check_files(uploads, objects, start_time, time.monotonic())
        files = self.ledger.files
        for file in self._random.sample(files, min(len(files), READ_BACK_COUNT)):
            self._read_back(file)
        self._move_holds()
        self._samples.append("audit", summarize_objects(objects) | {
            "listed_file_count": len(uploads), "counts": self.ledger.counts,
            "error_count": len(self.ledger.errors), "last_errors": self.ledger.errors[-3:]})

    def _list_objects(self) -> dict[str, int] | None:
        try:
            return list_objects(self._archive)
        except (botocore.exceptions.BotoCoreError, botocore.exceptions.ClientError):
            return None

    def _read_back(self, file: SavedFile) -> None:
        reader = self._run_admin("get", "--truck", file.truck, "--sha256", file.sha256, file.name)
        if reader.wait() == 0 and compute_sha256(reader.stdout_path) == file.sha256:
            self.ledger.counts["read_back"] += 1
        elif reader.wait() == 0 or self.ledger.is_required(file, time.monotonic()):
            self.ledger.errors.append(f"cannot read {file} back: {reader.describe()}")
        reader.stdout_path.unlink()

    def _move_holds(self) -> None:
        """Releases the old holds, and adds one for a truck that has had none."""
        holds = self.ledger.holds
        for truck, hold in holds.items():
            due_time = hold.start_time + HOLD_DURATION_FACTOR * self._max_age_s
            if due_time < time.monotonic() < hold.release_time:
                # Exit code 3 follows an attempt that has failed after taking effect.
                self._run_change("hold release", "--case", truck, accepted_exit_code=3)
                hold.release_time = time.monotonic()
        if trucks := sorted({file.truck for file in self.ledger.files} - holds.keys()):
            truck = self._random.choice(trucks)
            self._run_change("hold add", "--case", truck, "--truck", truck)
            holds[truck] = Hold(time.monotonic())

    def _run_change(self, command: str, *arguments: object, accepted_exit_code: int = 0) -> None:
        process = self._run_admin(command, *arguments)
        if process.wait() not in (0, accepted_exit_code):
            raise RuntimeError(f"failed: {process.describe()}")

    def _run_admin(self, command: str, *arguments: object) -> Process:
        """Tries random servers while the failure is temporary, and returns the ended process."""
        def run_command() -> Process | None:
            process = self._cluster.testbed.start_haul(
                *command.split(), "--admin", self._random.choice(self._cluster.servers)["admin"],
                "--credentials", self._cluster.directory / "operator", *arguments)
            if process.wait(ANSWER_TIMEOUT_S) != TEMPORARY_FAILURE:
                return process
            time.sleep(0.5)
            return None

        return wait_until(run_command, f"an answer to {command} {arguments}", ANSWER_TIMEOUT_S)
