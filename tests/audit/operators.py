"""A recorded operator."""

import hashlib
import json
import random
import subprocess
import time

from audit.cluster import Server
from audit.record import Entry, Recorder
from audit.trucks import LOG_NAME, Truck
from harness import Testbed

COMMAND_TIMEOUT_S = 60


class Operator:
    def __init__(self, testbed: Testbed, recorder: Recorder, trucks: list[Truck]) -> None:
        self.testbed = testbed
        self.trucks = {truck.name: truck for truck in trucks}
        self.recorder = recorder
        self.binary = testbed.binary

    def run_random_commands(self, server: Server, seed: str, stop_time_s: float) -> None:
        """Prefers each truck's newest files, whose state is changing."""
        generator = random.Random(seed)
        while self.recorder.get_time() < stop_time_s and not server.is_destroyed:
            time.sleep(0.1)
            files = generator.choice(list(self.trucks.values())).files
            if not files:
                continue
            file = generator.choice(files[-3:] if generator.random() < 0.6 else files)
            choice = generator.random()
            if choice < 0.03 and file is not files[0] and file["name"] != LOG_NAME:
                self.remove_file(server, file)
            elif choice < 0.05:
                self.list_files(server, None)
            elif choice < 0.35:
                self.list_files(server, file["truck"])
            elif choice < 0.55:
                self.get_file(server, file, is_latest=True, is_partial=file["name"] == LOG_NAME)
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
            only_sha256=file["sha256"] if file["name"] == LOG_NAME else None,
            output_size=len(output), output_sha256=hashlib.sha256(output).hexdigest())

    def remove_file(self, server: Server, file: Entry) -> None:
        fields, _ = self._run_command("remove", server, [
            "--truck", file["truck"], "--sha256", file["sha256"], file["name"]])
        self.recorder.add_entry("remove", **fields, truck=file["truck"], name=file["name"],
                                sha256=file["sha256"],
                                is_old_release=self.binary != self.testbed.binary)

    def list_files(self, server: Server, truck: str | None, is_final: bool = False) -> Entry:
        """Only a final listing keeps the rows of the load generator's trucks."""
        fields, output = self._run_command("list", server,
                                           ["--json", *(["--truck", truck] if truck else [])])
        rows = [json.loads(line) for line in output.splitlines()
                if fields["exit_code"] == 0 and (is_final or truck or b'"load-' not in line)]
        for row in rows:
            # An unsealed version has no hash. An agent's files of one name differ in size.
            row["sha256"] = row["sha256"] or self._find_sha256(row)
        return self.recorder.add_entry("list", **fields, truck=truck, rows=rows, is_final=is_final)

    def _find_sha256(self, row: Entry) -> str:
        files = self.trucks[row["truck"]].files if row["truck"] in self.trucks else []
        return str(next((file["sha256"] for file in files if file["name"] == row["name"]
                         and (file["size"] == row["size"] or file["name"] == LOG_NAME)),
                        row["upload_id"]))

    def _run_command(self, command: str, server: Server,
                     arguments: list[str]) -> tuple[Entry, bytes]:
        start_s = self.recorder.get_time()
        result = subprocess.run(
            ["timeout", str(COMMAND_TIMEOUT_S), self.binary, command, "--admin",
             server.admin, "--credentials", self.testbed.get_credentials("operator"), *arguments],
            capture_output=True)
        return {"server": server.name, "start": start_s, "end": self.recorder.get_time(),
                "exit_code": result.returncode,
                "error": result.stderr.decode(errors="replace")[-500:]}, result.stdout
