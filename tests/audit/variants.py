"""Scenarios with the load of the shift change, and other faults, binaries or settings."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from audit.cluster import Server
from audit.record import Entry, generate_content, select_entries
from audit.scenario import STOP_TIME_S, Scenario
from harness import wait_until

PROXY: list[Entry] = [{"type": "terminating_proxy"}]
IDLE_PREFIX_CONFIG = 'partial_idle_time = "3s"\n'


class UpgradeScenario(Scenario):
    """The old release takes uploads and removals. Then everything is upgraded at once."""

    EXTRA_CONFIG = IDLE_PREFIX_CONFIG
    OLD_RELEASE_DURATION_S = 60
    # The old release's entries get times below 0.
    OLD_RELEASE_START_S = -1000

    def record_run(self) -> None:
        self.recorder.origin_s = time.monotonic() - self.OLD_RELEASE_START_S
        stop_time_s = self.OLD_RELEASE_START_S + self.OLD_RELEASE_DURATION_S
        agent_config = self.trucks[0].agent_config
        self._install_clients(self.cluster.initial_binary, agent_config="")
        with ThreadPoolExecutor(len(self.trucks)) as pool:
            uploads = pool.map(lambda truck: truck.run_uploads(stop_time_s), self.trucks)
            self.operator.run_random_commands(self.servers[0], f"{self.seed}/old", stop_time_s)
            list(uploads)
        self.operator.list_files(self.servers[0], None)
        for truck in self.trucks:
            truck.record_path_outage()
        self._upgrade_servers()
        self._install_clients(self.testbed.binary, agent_config)
        super().record_run()

    def _install_clients(self, binary: Path, agent_config: str) -> None:
        self.operator.binary = binary
        for truck in self.trucks:
            truck.binary, truck.agent_config = binary, agent_config

    def _upgrade_servers(self) -> None:
        for server in self.servers:
            self.recorder.add_entry("upgrade", server=server.name, exit_code=server.process.stop())
        for server in self.servers:
            server.binary = self.testbed.binary
            server.start()
        for server in self.servers:
            wait_until(server.is_ready, f"{server.name} to be ready after the upgrade")


class LostObjectScenario(Scenario):
    """The archive loses the first object of half of the versions that `haul send` saves.

    Their trucks send some of them again, which must restore them.
    """

    def _apply_server_faults(self) -> None:
        with ThreadPoolExecutor(1) as pool:
            task = pool.submit(self._delete_objects)
            super()._apply_server_faults()
            task.result()

    def _delete_objects(self) -> None:
        assert self.cluster.export_target
        lost_hashes = set()
        while self.recorder.get_time() < STOP_TIME_S:
            paths = list(self.cluster.export_target.directory.glob("truck-*/*@*"))
            time.sleep(3)  # The replicas evict their copies meanwhile.
            files = {file["sha256"]: file for truck in self.trucks for file in truck.files}
            for path in paths:
                file = files[path.name.partition("@")[2][:64]]
                if int(file["sha256"], 16) % 2 or file["sha256"] in lost_hashes:
                    continue
                lost_hashes.add(file["sha256"])
                self._record_alteration(file)
                path.unlink(missing_ok=True)


class AlteredPrefixScenario(Scenario):
    """Keeps one byte wrong in the exported prefixes of half of the versions.

    Each server loses power early in the link outage. That ends the disconnected trucks' sessions,
    so their prefixes are evicted before they return, which they do during a further power loss.
    """

    EXTRA_CONFIG = IDLE_PREFIX_CONFIG

    def _apply_server_faults(self) -> None:
        with ThreadPoolExecutor(1) as pool:
            task = pool.submit(self._alter_prefixes)
            for index, server in enumerate(self.servers):
                self.recorder.sleep_until(25 + 8 * index)
                self._cycle_power([server], 0)
            self.recorder.sleep_until(85)
            self._pause_server(self.servers[1], 95)
            self.recorder.sleep_until(108)
            self._cycle_power([self.servers[2]], 118)
            task.result()

    def _alter_prefixes(self) -> None:
        """Repeats each alteration, because a server rewrites the object while it has its copy."""
        assert self.cluster.export_target
        directory = self.cluster.export_target.directory / ".partial"
        paths: list[Path] = []
        altered_hashes = set()
        while self.recorder.get_time() < STOP_TIME_S:
            # The delay lets the exporter finish its own verification of a new object.
            time.sleep(2)
            for path in paths:
                with contextlib.suppress(FileNotFoundError), path.open("r+b") as stream:
                    content = stream.read()
                    file = self._find_file(path.relative_to(directory).parts[0], content)
                    if not file or int(file["sha256"], 16) % 2:
                        continue
                    if file["sha256"] not in altered_hashes:
                        altered_hashes.add(file["sha256"])
                        self._record_alteration(file)
                    offset = int(file["sha256"], 16) // 2 % len(content)
                    stream.seek(offset)
                    stream.write(bytes([content[offset] ^ 1]))
            paths = list(directory.glob("truck-*/**/*@*-of-*." + "[0-9a-f]" * 32))

    def _find_file(self, truck: str, prefix: bytes) -> Entry | None:
        """By its content, since the key of an agent's prefix has no hash. None once altered."""
        return next((file for file in select_entries(self.recorder.entries, "file", truck=truck)
                     if generate_content(file["seed"], 1) == prefix[:1]
                     and generate_content(file["seed"], len(prefix)) == prefix), None)


class ReadErrorScenario(Scenario):
    """Makes every segment of every server unreadable, one zone at a time.

    No copy that was written before the first fault stays readable, so only repair keeps the data.
    """

    EXTRA_CONFIG = '[storage]\nscrub_bytes_per_second = "100MiB"\n'
    # The scrub begins 10 s after the start.
    SCRUB_TIME_S = 20

    def _apply_server_faults(self) -> None:
        for zone, time_s in zip("abc", (25, 70, 115)):
            self.recorder.sleep_until(time_s)
            servers = [server for server in self.servers if server.zone == zone]
            with self._record_fault("restart with read errors", [item.name for item in servers]):
                self._record_crashes(servers)
                for server in servers:
                    self._restart_with_read_errors(server)
                for server in servers:
                    wait_until(server.is_ready, f"{server.name} to be ready with read errors")
            time.sleep(self.SCRUB_TIME_S)
            for server in servers:
                self._record_repair(server)

    def _restart_with_read_errors(self, server: Server) -> None:
        server.process.kill()
        for path in list((server.mount_directory / "data").glob("data-*")):
            # Each read then fails with EISDIR.
            path.unlink()
            path.mkdir()
        server.start()

    def _record_repair(self, server: Server) -> None:
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: not server.fetch_status()["metrics"]["damaged_uploads"],
                       f"the repair of {server.name}", 20)
        metrics = server.fetch_status()["metrics"]
        self.recorder.add_entry(
            "read_errors", server=server.name, time=self.recorder.get_time(),
            error_count=metrics["disk_errors_total"],
            damaged_upload_count=metrics["damaged_uploads"])


class ProxyScenario(Scenario):
    """The shift change with terminating proxies, and agents that track only two files."""

    MIDDLEBOX_PROFILES = [(PROXY, PROXY), (PROXY, PROXY), (PROXY, []), ([], PROXY), (PROXY, PROXY)]

    def record_run(self) -> None:
        for truck in self.trucks:
            truck.agent_config += "[spool]\nmax_files = 2\n"
        super().record_run()


SCENARIOS: dict[str, type[Scenario]] = {
    "shift-change": Scenario, "upgrade": UpgradeScenario, "altered-prefixes": AlteredPrefixScenario,
    "read-errors": ReadErrorScenario, "proxies": ProxyScenario, "lost-objects": LostObjectScenario}
