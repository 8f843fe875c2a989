"""Agents, `send` and an operator on twelve local servers, through combined faults."""

import hashlib
import itertools
import random
import shutil
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from audit.record import Entry, Recorder, generate_content, select_entries
from harness import Process, Testbed, wait_until
from harness.etcd import Etcd
from harness.local_cluster import LocalCluster, ServerEntry
from harness.s3_stub import S3Stub

SERVER_COUNT = 12
FILE_INTERVAL_S = 1
MAX_PENDING_FILE_COUNT = 3
MEAN_AGENT_LIFETIME_S = 20
DRAIN_TIMEOUT_S = 90
LOG_NAME = "engine.log"
ARCHIVE_DELAY_S = 0.5


class OutageScenario:
    """A `window` entry marks the time in which every agent must save files after `limit_s`."""

    def __init__(self, testbed: Testbed, recorder: Recorder, seed: int, agent_count: int,
                 load_truck_count: int) -> None:
        self.testbed = testbed
        self.recorder = recorder
        self.seed = seed
        self.load_truck_count = load_truck_count
        self.archive = S3Stub(testbed)
        self.etcd = Etcd(testbed)
        self.cluster = LocalCluster(testbed, SERVER_COUNT, "--etcd", self.etcd.url,
                                    config=self.archive.get_config())
        self.servers = self.cluster.servers
        self.addresses = ",".join(server["listen"] for server in self.servers)
        self.credentials = {truck: testbed.get_credentials("truck", truck) for truck in (
            "sender", *(f"agent-{index}" for index in range(agent_count)))}
        self.stop_event = threading.Event()

    def record_run(self, apply_faults: Callable[["OutageScenario"], None]) -> None:
        agents = list(self.credentials)[1:]
        if self.load_truck_count:
            self.testbed.start_haul(
                "load", "--network", "udp", "--server", self.addresses, "--threads", 1,
                "--ca-dir", self.testbed.authority_directory, "--trucks", self.load_truck_count,
                "--connections", self.load_truck_count, "--file-rate", self.load_truck_count / 20,
                "--file-size", "50kB", "--duration", 3600, "--json").wait_for_event("connected")
        self.recorder.reset_clock()
        with ThreadPoolExecutor(len(agents) + 2) as pool:
            tasks = [pool.submit(self._run_agent, truck) for truck in agents]
            tasks += [pool.submit(self._run_sends), pool.submit(self._run_reads)]
            try:
                wait_until(lambda: len({file["truck"] for file in self._list_saved_files()})
                           == len(self.credentials), "each truck's first file")
                apply_faults(self)
            finally:
                self.stop_event.set()
            for task in tasks:
                task.result()
        self.archive.get_delay_s = lambda request: 0
        wait_until(self._is_healthy, "every server to be an active, ready member", 120)
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda file, server: self._read_file(file, server, is_final=True),
                          self._list_saved_files(), itertools.cycle(self.servers)))

    def start_servers(self, servers: list[ServerEntry]) -> None:
        for server in servers:
            server["pid"] = self.testbed.start_process(server["name"], server["command"]).pid

    def observe_window(self, start_s: float, duration_s: float, limit_s: float,
                       includes_send: bool = False) -> None:
        self.recorder.sleep_until(start_s + duration_s)
        self.recorder.add_entry("window", start=start_s, end=self.recorder.get_time(),
                                limit_s=limit_s, includes_send=includes_send)

    def _is_healthy(self) -> bool:
        return all(status.get("ready") and not status["metrics"]["cluster_handoff_running"]
                   and status["metrics"]["cluster_partitions"]
                   for status in map(self.cluster.read_status, self.servers))

    def _list_saved_files(self) -> list[Entry]:
        return [file for file in select_entries(self.recorder.entries, "file")
                if file["end"] is not None]

    def _add_file(self, truck: str, name: str, content: bytes) -> Entry:
        return self.recorder.add_entry("file", truck=truck, name=name, end=None,
                                       sha256=hashlib.sha256(content).hexdigest(),
                                       start=self.recorder.get_time())

    def _get_truck_arguments(self, truck: str) -> list[object]:
        return ["--network", "udp", "--server", self.addresses,
                "--credentials", self.credentials[truck]]

    def _start_agent(self, truck: str, directory: Path) -> Process:
        return self.testbed.start_haul(
            "agent", "--spool-dir", directory / "spool", "--state-dir", directory / "state",
            "--config", directory / "agent.toml", *self._get_truck_arguments(truck))

    def _run_agent(self, truck: str) -> None:
        """Spools files, appends to a followed log, and restarts the agent at random."""
        generator = random.Random(f"{self.seed}/{truck}")
        directory = self.testbed.directory / truck
        spool = directory / "spool"
        spool.mkdir(parents=True)
        (directory / "agent.toml").write_text(
            f'[spool]\nsettle_time = "100ms"\n[[rule]]\npattern = "{LOG_NAME}"\nfollow = true\n')
        agent = self._start_agent(truck, directory)
        pending: dict[Path, Entry] = {}
        log_content = b""
        with (spool / LOG_NAME).open("wb", buffering=0) as log:
            for number in itertools.count():
                if self.stop_event.is_set():
                    break
                content = generate_content(f"{truck}/{number}", generator.randint(1000, 200_000))
                log_content += content[:500]
                log.write(content[:500])
                if len(pending) < MAX_PENDING_FILE_COUNT:
                    (directory / "staged").write_bytes(content)
                    path = (directory / "staged").rename(spool / f"{number}.bin")
                    pending[path] = self._add_file(truck, path.name, content)
                if generator.random() < FILE_INTERVAL_S / MEAN_AGENT_LIFETIME_S:
                    agent.kill()
                    agent = self._start_agent(truck, directory)
                self._watch_spool(pending, FILE_INTERVAL_S)
        path = (spool / LOG_NAME).rename(spool / f"{LOG_NAME}.1")
        pending[path] = self._add_file(truck, LOG_NAME, log_content)
        deadline = time.monotonic() + DRAIN_TIMEOUT_S
        while pending and time.monotonic() < deadline:
            self._watch_spool(pending, 0.1)
        agent.kill()

    def _watch_spool(self, pending: dict[Path, Entry], duration_s: float) -> None:
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline:
            time.sleep(0.1)
            for path in [path for path in pending if not path.exists()]:
                pending.pop(path)["end"] = self.recorder.get_time()

    def _run_sends(self) -> None:
        for number in itertools.count():
            if self.stop_event.wait(FILE_INTERVAL_S / 2):
                break
            path = self.testbed.directory / f"{number}.sent"
            path.write_bytes(generate_content(path.name, 50_000))
            file = self._add_file("sender", path.name, path.read_bytes())
            while exit_code := self.testbed.run_haul(
                    "send", path, *self._get_truck_arguments("sender")).returncode:
                assert exit_code == 75
                time.sleep(0.2)
            file["end"] = self.recorder.get_time()

    def _run_reads(self) -> None:
        generator = random.Random(self.seed)
        while not self.stop_event.wait(0.1):
            if files := self._list_saved_files():
                self._read_file(generator.choice(files[-200:]), generator.choice(self.servers))

    def _read_file(self, file: Entry, server: ServerEntry, is_final: bool = False) -> None:
        result = subprocess.run(
            [self.testbed.binary, "get", "--admin", server["admin"], "--truck", file["truck"],
             "--credentials", self.cluster.directory / "operator", file["name"]],
            capture_output=True, timeout=120)
        self.recorder.add_entry(
            "get", truck=file["truck"], name=file["name"], expected_sha256=file["sha256"],
            sha256=hashlib.sha256(result.stdout).hexdigest(), exit_code=result.returncode,
            error=result.stderr.decode(), is_final=is_final, time=self.recorder.get_time())


def stop_zone_and_server(scenario: OutageScenario) -> None:
    """The zone's servers return with empty disks, old disks and their own."""
    servers = scenario.servers
    zone = [server for server in servers if server["zone"] == servers[0]["zone"]]
    wiped, restored = zone[:2]
    backup = scenario.testbed.make_path("backup")
    with scenario.cluster.pause_server(restored):
        shutil.copytree(restored["data_dir"], backup)
    time.sleep(5)
    stopped = [*zone, servers[1]]
    for server in stopped:
        scenario.cluster.reboot_host(server)
    scenario.observe_window(scenario.recorder.get_time(), 45, limit_s=30)
    for server in (wiped, restored):
        shutil.rmtree(server["data_dir"])
    backup.rename(restored["data_dir"])
    scenario.start_servers(stopped)
    scenario.observe_window(scenario.recorder.get_time(), 15, limit_s=30, includes_send=True)


def restart_with_server_down(scenario: OutageScenario) -> None:
    stopped, *others = scenario.servers
    scenario.cluster.reboot_host(stopped)
    start_s = scenario.recorder.get_time()
    for server in others:
        time.sleep(1)
        scenario.cluster.kill_server(server)
        scenario.cluster.restart_server(server)
    scenario.observe_window(start_s, scenario.recorder.get_time() - start_s + 10, limit_s=5,
                            includes_send=True)
    scenario.start_servers([stopped])


def restart_with_slow_archive(scenario: OutageScenario) -> None:
    """After their reboot the servers may have backups, so `send` waits for the archive."""
    time.sleep(10)
    scenario.archive.get_delay_s = lambda request: ARCHIVE_DELAY_S
    restarted = list({server["zone"]: server for server in scenario.servers}.values())
    for stop_server in (scenario.cluster.kill_server, scenario.cluster.reboot_host):
        start_s = scenario.recorder.get_time()
        for server in restarted:
            stop_server(server)
        scenario.start_servers(restarted)
        scenario.observe_window(start_s, 15, limit_s=5,
                                includes_send=stop_server == scenario.cluster.kill_server)


def reboot_all_hosts(scenario: OutageScenario) -> None:
    time.sleep(10)
    for server in scenario.servers:
        scenario.cluster.reboot_host(server)
    time.sleep(5)
    scenario.start_servers(scenario.servers)
    scenario.observe_window(scenario.recorder.get_time(), 20, limit_s=5, includes_send=True)


OUTAGES = {"zone-and-server": stop_zone_and_server, "rolling-restart": restart_with_server_down,
           "slow-archive": restart_with_slow_archive, "power-loss": reboot_all_hosts}
