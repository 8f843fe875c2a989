"""The shift change: its load, its schedule of faults, and the final reads."""

import contextlib
import signal
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from audit.cluster import Cluster, Server
from audit.operators import Operator
from audit.record import Entry, Recorder, select_entries
from audit.trucks import MIDDLEBOX_PROFILES, AgentTruck, SendTruck
from harness import Process, Testbed, wait_until

TRUCK_COUNT = 36
OUTAGE_START_S = 20
OUTAGE_DURATION_S = 90
STOP_TIME_S = 155
LOAD_PREFIX = "10.64.0.0/16"


class Scenario:
    # Continues the servers' [export] table.
    EXTRA_CONFIG = ""
    MIDDLEBOX_PROFILES = MIDDLEBOX_PROFILES

    def __init__(self, testbed: Testbed, recorder: Recorder, seed: int, has_export: bool,
                 initial_binary: Path | None = None) -> None:
        self.testbed = testbed
        self.recorder = recorder
        self.seed = seed
        self.cluster = Cluster(testbed, has_export, initial_binary or testbed.binary,
                               self.EXTRA_CONFIG)
        self.servers = list(self.cluster.servers)
        profiles = self.MIDDLEBOX_PROFILES
        self.trucks = [(AgentTruck if index % 4 == 3 else SendTruck)(
            self.cluster, recorder, index, seed, profiles[index % len(profiles)])
            for index in range(TRUCK_COUNT)]
        self.operator = Operator(testbed, recorder, self.trucks)

    def record_run(self) -> None:
        load = self._start_load()
        self.recorder.reset_clock()
        with ThreadPoolExecutor(TRUCK_COUNT + len(self.servers) + 1) as pool:
            tasks = [pool.submit(truck.run_uploads, STOP_TIME_S) for truck in self.trucks]
            tasks += [pool.submit(self.operator.run_random_commands, server,
                                  f"{self.seed}/{server.name}", STOP_TIME_S)
                      for server in self.servers]
            tasks.append(pool.submit(self._apply_link_outage))
            self._apply_server_faults()
            for task in tasks:
                task.result()
        for truck in self.trucks:
            truck.record_path_outage()
        self.recorder.add_entry("exit", process="load", exit_code=load.wait())
        self.recorder.add_entry("load", summary=load.read_events()[-1])
        self._record_final_state()

    def _start_load(self) -> Process:
        namespace, host = self.cluster.create_host("load")
        self.cluster.router.run_ip(f"route add {LOAD_PREFIX} via {host}")
        load = self.testbed.start_haul(
            "load", "--json", "--server", ",".join(server.listen for server in self.servers),
            "--ca-dir", self.testbed.authority_directory, "--source-prefix", LOAD_PREFIX,
            "--admin", self.servers[0].admin,
            "--operator-credentials", self.testbed.get_credentials("operator"),
            "--threads", 2, "--trucks", 1000, "--connections", 1000, "--rtt-ms", 50,
            "--join-rate", 300, "--forged-join-rate", 5000, "--file-rate", 15,
            "--size-scale", 0.005, "--reconnect-at", 24, "--outage-at", OUTAGE_START_S,
            "--outage-duration", OUTAGE_DURATION_S, "--duration", STOP_TIME_S, "--drain", 15,
            namespace=namespace)
        load.wait_for_event("connected")
        return load

    @contextlib.contextmanager
    def _record_fault(self, fault: str, targets: list[str]) -> Iterator[None]:
        start_s = self.recorder.get_time()
        print(f"{start_s:5.1f} s: {fault} of {', '.join(targets)}", flush=True)
        yield
        self.recorder.add_entry("fault", fault=fault, targets=targets, start=start_s,
                                end=self.recorder.get_time())

    def _record_alteration(self, file: Entry) -> None:
        self.recorder.add_entry("alteration", truck=file["truck"], name=file["name"],
                                sha256=file["sha256"], time=self.recorder.get_time())

    def _apply_link_outage(self) -> None:
        trucks = self.trucks[::3]
        self.recorder.sleep_until(OUTAGE_START_S)
        with (self._record_fault("link outage", [truck.name for truck in trucks]),
              self.cluster.isolate_hosts([truck.host for truck in trucks], [])):
            self.recorder.sleep_until(OUTAGE_START_S + OUTAGE_DURATION_S)

    def _apply_server_faults(self) -> None:
        self.recorder.sleep_until(23)
        busiest = max(self.servers,
                      key=lambda server: server.fetch_status()["metrics"]["received_bytes_total"])
        # The load generator reads its files back through the first server.
        destroyed = next(server for server in self.servers[1:] if server.zone != busiest.zone)
        paused = next(server for server in self.servers
                      if server.zone not in (busiest.zone, destroyed.zone))
        self.recorder.sleep_until(25)
        self._cycle_power([busiest], 33)
        self.recorder.sleep_until(45)
        self._pause_server(paused, 57)
        self.recorder.sleep_until(68)
        self._isolate_zone(paused.zone, 105)
        self.recorder.sleep_until(114)
        with self._record_fault("destruction", [destroyed.name]):
            # Nothing answers at its address again, not even with a RST.
            self.testbed.enter_context(self.cluster.isolate_hosts([destroyed.host], []))
            destroyed.process.kill()
            self.recorder.sleep_until(130)
            destroyed.is_destroyed = True
            self.servers.remove(destroyed)
            self.recorder.sleep_until(140)
            self._pause_server(paused, 148)
            with contextlib.suppress(TimeoutError):
                wait_until(lambda: self.cluster.fetch_states()[destroyed.name] == "drained"
                           and all(server.is_repaired() for server in self.servers),
                           f"the replacement of {destroyed.name}", 45)

    def _cycle_power(self, servers: list[Server], restart_time_s: float) -> None:
        with self._record_fault("power loss", [server.name for server in servers]):
            with self.cluster.isolate_hosts([server.host for server in servers], []):
                self._record_crashes(servers)
                with ThreadPoolExecutor(len(servers)) as pool:
                    list(pool.map(Server.cut_power, servers))
                self.recorder.sleep_until(restart_time_s)
            for server in servers:
                server.start()
            for server in servers:
                wait_until(server.is_ready, f"{server.name} to be ready after a power loss")

    def _pause_server(self, server: Server, end_time_s: float) -> None:
        with self._record_fault("pause", [server.name]):
            server.process.send_signal(signal.SIGSTOP)
            self.recorder.sleep_until(end_time_s)
            server.process.send_signal(signal.SIGCONT)

    def _isolate_zone(self, zone: str, end_time_s: float) -> None:
        """The operator and half of the trucks still reach the zone, and must not be misled."""
        servers = [server for server in self.servers if server.zone == zone]
        operator_hosts = [server.host.removesuffix("2") + "1" for server in servers]
        with (self._record_fault("zone isolation", [server.name for server in servers]),
              self.cluster.isolate_hosts(
                  [server.host for server in servers],
                  operator_hosts + [truck.host for truck in self.trucks[:TRUCK_COUNT // 2]])):
            self.recorder.sleep_until(end_time_s)
            self.recorder.add_entry("map", phase="isolation", states=self.cluster.fetch_states())

    def _record_crashes(self, servers: list[Server]) -> None:
        for server in servers:
            if not server.process.is_running():
                self.recorder.add_entry("exit", process=server.name,
                                        exit_code=server.process.popen.returncode)

    def _fetch_statuses(self) -> list[Entry]:
        """Concurrently, because each answer waits 2 s for the destroyed server."""
        with ThreadPoolExecutor(len(self.servers)) as pool:
            return list(pool.map(Server.fetch_status, self.servers))

    def _record_final_state(self) -> None:
        """Reads everything after a power loss of all servers, so that answers come from disks."""
        self.recorder.add_entry("map", phase="final", states=self.cluster.fetch_states())
        self._cycle_power(self.servers, 0)
        files = select_entries(self.recorder.entries, "file")
        with ThreadPoolExecutor(3 * len(self.servers)) as pool:
            list(pool.map(lambda index: self.operator.get_file(
                self.servers[index % len(self.servers)], files[index], is_partial=True),
                range(len(files))))
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: not any(status["metrics"]["cluster_pending_repairs"]
                                       for status in self._fetch_statuses()), "the repairs", 20)
        for server, status in zip(self.servers, self._fetch_statuses()):
            listing = self.operator.list_files(server, None, is_final=True)
            self.recorder.add_entry("status", server=server.name, zone=server.zone,
                                    metrics=status["metrics"])
        if target := self.cluster.export_target:
            for path in target.directory.glob("**/truck-*/**/*@*"):
                self.recorder.add_entry("object", key=str(path.relative_to(target.directory)))
            for row in listing["rows"]:
                if row["complete"]:
                    key = row["export_key"]
                    self.recorder.add_entry(
                        "export", key=key, sha256=row["sha256"], object_sha256=(
                            key and (target.directory / key).exists() and target.fetch_sha256(key)))
        for server in self.servers:
            self.recorder.add_entry("exit", process=server.name, exit_code=server.process.stop())
        for event in self.cluster.webhook.accepted_events:
            self.recorder.add_entry("webhook", **event)
