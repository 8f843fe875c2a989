"""A recorded operator."""

import hashlib
import itertools
import json
import random
import subprocess
import time

from audit.cluster import Server
from audit.record import Entry, Recorder
from audit.trucks import Truck
from harness import Testbed

COMMAND_TIMEOUT_S = 60


class Operator:
    def __init__(self, testbed: Testbed, recorder: Recorder) -> None:
        self.testbed = testbed
        self.recorder = recorder
        # Each command uses the next one.
        self.binaries = itertools.cycle([testbed.binary])

    def run_random_commands(self, server: Server, trucks: list[Truck], seed: str,
                            stop_time_s: float) -> None:
        """Prefers each truck's newest files, whose state is changing."""
        generator = random.Random(seed)
        while self.recorder.get_time() < stop_time_s and not server.is_destroyed:
            time.sleep(0.1)
            files = generator.choice(trucks).files
            if not files:
                continue
            file = generator.choice(files[-3:] if generator.random() < 0.6 else files)
            choice = generator.random()
            if choice < 0.03 and file is not files[0]:
                self.remove_file(server, file)
            elif choice < 0.05:
                self.list_files(server, None)
            elif choice < 0.35:
                self.list_files(server, file["truck"])
            elif choice < 0.55:
                self.get_file(server, file, is_latest=True)
            else:
                self.get_file(server, file, is_partial=choice < 0.85)

    def get_file(self, server: Server, file: Entry, is_latest: bool = False,
                 is_partial: bool = False) -> None:
        arguments = ["--truck", file["truck"], *["--partial"] * is_partial,
                     *([] if is_latest else ["--sha256", file["sha256"]]), file["name"]]
        fields, output = self._run_command("get", server, arguments)
        self.recorder.add_entry(
            "get", **fields, truck=file["truck"], name=file["name"],
            sha256=None if is_latest else file["sha256"], is_partial=is_partial,
            output_size=len(output), output_sha256=hashlib.sha256(output).hexdigest())

    def remove_file(self, server: Server, file: Entry) -> None:
        fields, _ = self._run_command("remove", server, [
            "--truck", file["truck"], "--sha256", file["sha256"], file["name"]])
        self.recorder.add_entry("remove", **fields, truck=file["truck"], name=file["name"],
                                sha256=file["sha256"])

    def list_files(self, server: Server, truck: str | None, is_final: bool = False) -> Entry:
        """Only a final listing keeps the rows of the load generator's trucks."""
        fields, output = self._run_command("list", server,
                                           ["--json", *(["--truck", truck] if truck else [])])
        rows = [json.loads(line) for line in output.splitlines()
                if fields["exit_code"] == 0 and (is_final or truck or b'"load-' not in line)]
        return self.recorder.add_entry("list", **fields, truck=truck, rows=rows, is_final=is_final)

    def _run_command(self, command: str, server: Server,
                     arguments: list[str]) -> tuple[Entry, bytes]:
        start_s = self.recorder.get_time()
        result = subprocess.run(
            ["timeout", str(COMMAND_TIMEOUT_S), next(self.binaries), command, "--admin",
             server.admin, "--credentials", self.testbed.get_credentials("operator"), *arguments],
            capture_output=True)
        return {"server": server.name, "start": start_s, "end": self.recorder.get_time(),
                "exit_code": result.returncode,
                "error": result.stderr.decode(errors="replace")[-500:]}, result.stdout
