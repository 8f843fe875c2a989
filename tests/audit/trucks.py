"""Recorded trucks. Each has two emulated modems and a carrier NAT."""

import contextlib
import hashlib
import json
import random
import subprocess
import threading
import time
from pathlib import Path

from audit.cluster import Cluster
from audit.record import Entry, Recorder, generate_content
from harness import Process
from harness.deployment import MASQUERADE_RULES

MODEM_PREFIX = "10.0.0.0/24"
EMULATED_NAT_PREFIX = "100.64.0.0/24"
PATH_OUTAGE = {"at_s": 8, "for_s": 8}
# The first file is still in progress during the path outage and the first server fault.
FIRST_FILE_DURATION_S = 30
LOG_NAME = "engine.log"
LOG_BYTES_PER_S = 2000
# For the first modem, which fails, and for the second.
MiddleboxProfile = tuple[list[Entry], list[Entry]]
MIDDLEBOX_PROFILES: list[MiddleboxProfile] = [
    ([], []),
    ([{"type": "nat", "rebind_at_s": [40, 130]}], [{"type": "rewrite_sequence"}]),
    ([{"type": "strip_options"}], [{"type": "strip_options"}]),
    ([{"type": "split"}], [{"type": "merge"}]),
    ([{"type": "rewrite_payload", "mode": "swap_words", "probability": 0.003}], []),
    ([{"type": "forge_data_ack", "probability": 0.003}], []),
    ([{"type": "terminating_proxy"}], [{"type": "reorder"}, {"type": "duplicate"}]),
]


class Truck:
    def __init__(self, cluster: Cluster, recorder: Recorder, index: int, seed: int,
                 middlebox_profile: MiddleboxProfile) -> None:
        self.testbed = cluster.testbed
        self.binary = self.testbed.binary
        self.agent_config = f'[[rule]]\npattern = "{LOG_NAME}"\nfollow = true\n'
        self.recorder = recorder
        self.name = f"truck-{index}"
        self.generator = random.Random(f"{seed}/{index}")
        self.files: list[Entry] = []
        self.directory = self.testbed.make_path(self.name)
        self.directory.mkdir()
        self.namespace = self.testbed.create_namespace(self.name)
        carrier, self.host = cluster.create_host("carrier")
        carrier.set_sysctls({"net.ipv4.ip_forward": 1})
        carrier.run_command("nft", MASQUERADE_RULES)
        rate_mbit = 4 if index % 10 == 0 else 1
        self.bytes_per_s = rate_mbit * 125_000
        first, second = middlebox_profile
        self.emulator = self.testbed.start_tun_emulator({"seed": seed * 1000 + index, "paths": [
            {"name": "modem1", "rate_mbit": 0.6 * rate_mbit, "rtt_ms": 45, "loss": 0.002,
             "middleboxes": first, "outages": [PATH_OUTAGE]},
            {"name": "modem2", "rate_mbit": 0.5 * rate_mbit, "rtt_ms": 80, "middleboxes": second},
        ]}, self.namespace, carrier)
        for prefix in (MODEM_PREFIX, EMULATED_NAT_PREFIX):
            carrier.run_ip(f"route add {prefix} dev core")
        addresses = [server.listen for server in self.generator.sample(cluster.servers, 4)]
        self.arguments = ["--server", ",".join(addresses),
                          "--credentials", self.testbed.get_credentials("truck", self.name)]

    def run_uploads(self, stop_time_s: float) -> None:
        """Queues files until `stop_time_s`, and returns when they are saved."""
        raise NotImplementedError

    def record_path_outage(self) -> None:
        start_s = self.emulator.get_start_time() - self.recorder.origin_s + PATH_OUTAGE["at_s"]
        self.recorder.add_entry("path_outage", truck=self.name, start=start_s,
                                end=start_s + PATH_OUTAGE["for_s"])

    def _create_file(self, name: str, size: int) -> Entry:
        seed = f"{self.name}/{self.generator.getrandbits(64)}"
        file = self.recorder.add_entry(
            "file", truck=self.name, name=name, size=size, seed=seed,
            sha256=hashlib.sha256(generate_content(seed, size)).hexdigest())
        self.files.append(file)
        return file

    def _draw_size(self) -> int:
        if not self.files:
            return FIRST_FILE_DURATION_S * self.bytes_per_s
        return int(self.bytes_per_s * 10 ** self.generator.uniform(-2.5, 0.9))

    def _write_file(self, file: Entry, path: Path) -> None:
        path.write_bytes(generate_content(file["seed"], file["size"]))


class SendTruck(Truck):
    """Runs `haul send` with new files, new versions of one name, and files that it sent before."""

    def run_uploads(self, stop_time_s: float) -> None:
        while self.recorder.get_time() < stop_time_s:
            is_first = not self.files
            files = list({file["name"]: file for file in (
                self._select_file() for _ in range(1 if is_first else 3))}.values())
            if not is_first and self.generator.random() < 0.15:
                # The truck never returns for these files, which leaves committed prefixes.
                self._send_files(files, kill_after_s=self.generator.uniform(0.3, 3))
                continue
            for _ in range(3):
                if self._send_files(files) != 75:
                    break
            time.sleep(self.generator.uniform(0, 2))

    def _select_file(self) -> Entry:
        choice = self.generator.random()
        if len(self.files) > 1 and choice < 0.2:
            return self.generator.choice(self.files[1:])
        name = "trip.log" if self.files and choice < 0.5 else f"clip {len(self.files)}%.mp4"
        return self._create_file(name, self._draw_size())

    def _send_files(self, files: list[Entry], kill_after_s: float | None = None) -> int:
        paths = [self.directory / file["name"] for file in files]
        for file, path in zip(files, paths):
            self._write_file(file, path)
        start_s = self.recorder.get_time()
        process = self.testbed.start_process(
            "send", [self.binary, "send", "--json", *self.arguments, *paths], self.namespace,
            stdout=subprocess.PIPE)
        timer = threading.Timer(kill_after_s or 150, process.popen.kill)
        timer.start()
        assert process.popen.stdout is not None
        with process.popen.stdout as stream:
            events = [json.loads(line) | {"time": self.recorder.get_time()} for line in stream]
        exit_code = process.popen.wait()
        timer.cancel()
        self.recorder.add_entry(
            "send", truck=self.name, versions={file["name"]: file["sha256"] for file in files},
            start=start_s, end=self.recorder.get_time(), exit_code=exit_code, events=events,
            is_killed=kill_after_s is not None and exit_code < 0,
            error=process.read_stderr()[-500:])
        for path in paths:
            path.unlink()
        return exit_code


class AgentTruck(Truck):
    """Fills the spool of a `haul agent`, which is killed once, and records each deletion."""

    KILL_TIME_S = 125
    DRAIN_TIMEOUT_S = 55

    def run_uploads(self, stop_time_s: float) -> None:
        spool = self.directory / "spool"
        (spool / "camera").mkdir(parents=True, exist_ok=True)
        process = self._start_agent(spool)
        is_restarted = False
        logger = None
        pending: dict[Path, Entry] = {}
        log_offset = 0
        next_file_time_s = next_status_time_s = 0.0
        while True:
            for path in [path for path in list(pending) if not path.exists()]:
                pending.pop(path)["end"] = self.recorder.get_time()
            log_offset = self._record_log(process, log_offset)
            now_s = self.recorder.get_time()
            if now_s > stop_time_s + (self.DRAIN_TIMEOUT_S if pending else 0):
                break
            if next_file_time_s <= now_s < stop_time_s and len(pending) < 6:
                is_repeated = (self.files and spool / "trip.log" not in pending
                               and self.generator.random() < 0.3)
                name = "trip.log" if is_repeated else f"camera/{len(self.files)}.mp4"
                file = self._create_file(name, self._draw_size())
                self._write_file(file, self.directory / "staged")
                pending[spool / file["name"]] = self._record_spooling(file)
                (self.directory / "staged").rename(spool / file["name"])
                next_file_time_s = now_s + self.generator.expovariate(0.5)
            if "follow" in self.agent_config and not logger:
                log = self._create_file(LOG_NAME, int(stop_time_s - now_s - 5) * LOG_BYTES_PER_S)
                logger = threading.Thread(target=self._write_log, args=(log, spool, pending))
                logger.start()
            if now_s >= next_status_time_s:
                self._record_status()
                next_status_time_s = now_s + 1
            if now_s > self.KILL_TIME_S and not is_restarted and process.is_running():
                process.kill()
                process, log_offset, is_restarted = self._start_agent(spool), 0, True
            time.sleep(0.05)
        with contextlib.suppress(TimeoutError):
            process.stop()
        self.recorder.add_entry("exit", process=self.name, exit_code=process.popen.returncode)

    def _record_spooling(self, file: Entry) -> Entry:
        return self.recorder.add_entry("spool", truck=self.name, name=file["name"], end=None,
                                       sha256=file["sha256"], start=self.recorder.get_time())

    def _write_log(self, log: Entry, spool: Path, pending: dict[Path, Entry]) -> None:
        """Appends to an open file every second, and then rotates it."""
        entry = self._record_spooling(log)
        content = generate_content(log["seed"], log["size"])
        with (spool / LOG_NAME).open("wb", buffering=0) as stream:
            for offset in range(0, len(content), LOG_BYTES_PER_S):
                self.recorder.sleep_until(entry["start"] + offset / LOG_BYTES_PER_S)
                stream.write(content[offset:offset + LOG_BYTES_PER_S])
            pending[(spool / LOG_NAME).rename(spool / f"{LOG_NAME}.1")] = entry

    def _start_agent(self, spool: Path) -> Process:
        config_path = self.directory / "agent.toml"
        config_path.write_text(self.agent_config)
        return self.testbed.start_process(f"{self.name}-agent", [
            self.binary, "agent", "--spool-dir", spool, "--config", config_path,
            "--state-dir", self.directory / "state", *self.arguments], self.namespace)

    def _record_status(self) -> None:
        result = subprocess.run([self.binary, "agent", "status", "--json", "--state-dir",
                                 self.directory / "state"], capture_output=True, timeout=60)
        if result.returncode == 0:
            self.recorder.add_entry(
                "agent_status", truck=self.name, time=self.recorder.get_time(),
                states=[entry["state"] for entry in json.loads(result.stdout)["classes"]])

    def _record_log(self, process: Process, offset: int) -> int:
        """Records the complete lines after `offset`, and returns the next offset."""
        text = process.read_stderr()
        end = text.rfind("\n") + 1
        for line in text[offset:end].splitlines():
            self.recorder.add_entry("agent_log", truck=self.name, line=line,
                                    time=self.recorder.get_time())
        return end
