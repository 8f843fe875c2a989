"""The faults of record_history.py. One copy of each commit survives all but restore_all."""
import contextlib
import shutil
import signal
import subprocess
import threading
import time

from harness import (ETCD_PORT, S3_PORT, add_packet_filter, delete_packet_filter,
                     list_partition_rules, run_command, wait_until)

DELAYS_S = [0.05, 0.2, 0.5, 1, 2, 4, 7, 12]


class FaultInjector:
    """Each inject_* method applies a fault for about delay_s, and ends it."""

    def __init__(self, recorder, options, trucks):
        self.recorder, self.cluster, self.options, self.trucks = recorder, recorder.cluster, options, trucks
        self.servers, self.busy_items, self.condition = self.cluster.servers, set(), threading.Condition()
        self.exclusive_thread, self.filter_count, self.destruction_lock = None, 0, threading.Lock()

    @contextlib.contextmanager
    def reserve_items(self, items, kind, **fields):
        """Waits until no other fault uses one of `items`, and records the fault."""
        with self.condition:
            self.condition.wait_for(lambda: not set(items) & self.busy_items
                                    and self.exclusive_thread in (None, threading.get_ident()))
            self.busy_items |= set(items)
        self.record_crashes([item for item in items if hasattr(item, "handle")])
        start, names = self.recorder.get_time(), [getattr(item, "name", getattr(item, "truck", str(item))) for item in items]
        try:
            yield
            time.sleep(0.2)
        finally:
            self.recorder.record_entry("fault", start, kind=kind, targets=names, **fields)
            with self.condition:
                self.busy_items -= set(items)
                self.condition.notify_all()

    @contextlib.contextmanager
    def reserve_repaired_cluster(self):
        """Suspends other faults, and yields whether every server is repaired and in the map."""
        with self.destruction_lock:
            with self.condition:
                self.exclusive_thread = threading.get_ident()
                self.condition.wait_for(lambda: not self.busy_items)
            try:
                yield self.restore_members(60) and self.wait_for_repair(60)
            finally:
                self.resume_faults()

    def resume_faults(self):
        with self.condition:
            self.exclusive_thread = None
            self.condition.notify_all()

    def record_crashes(self, processes):
        for process in processes:
            if not process.is_running():
                self.recorder.record_entry("crash", self.recorder.get_time(), log=process.log_path.name,
                                     exit_code=process.handle.returncode)
                if "damage" in " ".join(self.options.faults) and process is self.servers[0]:
                    process.restore_disk(None)
                process.start_process()

    def wait_for_repair(self, timeout_s, servers=None, is_final=False):
        start, servers = self.recorder.get_time(), servers or self.servers
        self.record_crashes(servers)
        if wait_until(lambda: all(server.is_repaired() for server in servers), timeout_s, 0.3):
            return True
        self.recorder.record_entry("unrepaired", start, is_final=is_final, status=self.get_status_text(), metrics={
            server.name: [server.get_metrics().get(key) for key in ("ready", "cluster_pending_repairs", "cluster_audit_running")]
            for server in servers})
        return False

    def get_status_text(self):
        result = self.cluster.run_admin_command("status", server=self.recorder.select_server(), timeout_s=20)
        return (result.stdout + result.stderr).decode()[:3000]

    def record_membership(self, start, arguments, result):
        self.recorder.record_entry("membership", start, arguments=arguments, exit_code=result.returncode,
                             message=result.stderr.decode()[-400:])
        return result.returncode

    def restore_members(self, timeout_s):
        if not self.cluster.use_etcd:
            return True
        start = self.recorder.get_time()
        while self.recorder.get_time() < start + timeout_s:
            states = self.cluster.list_member_states() or {}
            servers = [server for server in self.servers if states.get(server.name) != "active"]
            if not servers:
                return True
            for server in servers:
                self.record_membership(self.recorder.get_time(), ["add", server.name], self.cluster.add_server(server, 5))
            time.sleep(0.5)
        self.recorder.record_entry("stuck_handoff", start, states=self.cluster.list_member_states(), status=self.get_status_text())
        return False

    def end_faults(self, timeout_s):
        self.record_crashes(self.servers + self.recorder.agents)
        self.restore_members(timeout_s)
        self.recorder.record_entry("faults_ended", self.recorder.get_time())

    def run_faults(self, generator, kinds):
        while self.recorder.get_time() < self.options.duration:
            getattr(self, f"inject_{generator.choice(kinds)}")(
                generator, generator.choice([delay_s for delay_s in DELAYS_S if delay_s <= self.options.max_delay]))
            time.sleep(generator.uniform(0, 2 * self.options.fault_gap))

    def stop_servers(self, generator, servers, delay_s, kind):
        with self.reserve_items(servers, kind):
            for server in servers:
                server.is_paused, start = kind == "pause", self.recorder.get_time()
                {"kill": server.kill_process, "terminate": server.stop_process, "pause": server.pause_process,
                 "reboot": server.reboot_host, "power_loss": server.cut_power}[kind]()
                if kind == "terminate":
                    self.recorder.record_entry("termination", start, server=server.name)
                if server.handle.returncode not in (None, 0, -signal.SIGKILL, -signal.SIGTERM):
                    self.recorder.record_entry("crash", self.recorder.get_time(), log=server.log_path.name,
                                         exit_code=server.handle.returncode)
            time.sleep(delay_s)
            for server in generator.sample(servers, len(servers)):
                server.resume_process() if kind == "pause" else server.start_process()
                server.is_paused = False
                time.sleep(generator.choice([0, 0, 1]) * (len(servers) > 1))

    def inject_stop(self, generator, delay_s):
        kind = generator.choice(["kill", "kill", "terminate", "pause", "pause", "reboot", "power_loss"])
        self.stop_servers(generator, [generator.choice(self.servers)], delay_s, kind)

    def inject_stop_many(self, generator, delay_s):
        servers = generator.sample(self.servers, generator.choice([2, 2, len(self.servers) - 1, len(self.servers)]))
        self.stop_servers(generator, servers, delay_s / 2, generator.choice(["kill", "reboot", "power_loss", "pause"]))

    def inject_double_outage(self, generator, delay_s):
        """Long enough for a temporary drain and early commits."""
        first = generator.choice(self.servers)
        second = generator.choice([server for server in self.servers if server.zone != first.zone])
        kind = generator.choice(["kill", "pause", "power_loss", "partition"])
        if kind != "partition":
            return self.stop_servers(generator, [first, second], 14 + delay_s, kind)
        others = [server for server in self.servers if server not in (first, second)]
        self.drop_packets([first, second], "partition_two", list_partition_rules([first, second], others), 14 + delay_s)

    def drop_packets(self, items, kind, rules, delay_s, **fields):
        with self.reserve_items(items, kind, **fields):
            with self.condition:
                self.filter_count += 1
                table = f"fault_{self.filter_count}"
            add_packet_filter(table, rules)
            time.sleep(delay_s)
            delete_packet_filter(table)

    def inject_partition(self, generator, delay_s):
        servers = generator.sample(self.servers, len(self.servers))
        size = generator.choice([1, 1, len(servers) // 2])
        self.drop_packets([f"links of {server.name}" for server in servers[:size]], "partition",
                          list_partition_rules(servers[:size], servers[size:]), delay_s)

    def inject_cut_link(self, generator, delay_s):
        first, second = generator.sample(self.servers, 2)
        self.drop_packets([f"link {first.name} {second.name}"], "cut_link",
                          list_partition_rules([first], [second], generator.random() < 0.6), 2 * delay_s)

    def inject_cut_trucks(self, generator, delay_s):
        """Drops the requests to, or only the replies of, one server's truck port."""
        server, field = generator.choice(self.servers), generator.choice(["sport", "dport"])
        self.drop_packets([f"truck port of {server.name}"], "cut_trucks", [f"udp {field} {server.port} drop"], delay_s)

    def inject_cut_service(self, generator, delay_s):
        server, port = generator.choice(self.servers), generator.choice([ETCD_PORT, S3_PORT])
        self.drop_packets([f"port {port} of {server.name}"], "cut_etcd" if port == ETCD_PORT else "archive_cut",
                          [f"meta skgid {server.port} tcp dport {port} drop"], 2 * delay_s)

    def inject_freeze(self, generator, delay_s):
        server = generator.choice(self.servers)
        with self.reserve_items([server], "freeze"):
            run_command("fsfreeze", "--freeze", server.disk_directory)
            time.sleep(delay_s)
            run_command("fsfreeze", "--unfreeze", server.disk_directory)

    def inject_archive_outage(self, generator, delay_s):
        process, is_kill = self.recorder.archive.process, generator.random() < 0.3
        with self.reserve_items(["archive"], "archive_kill" if is_kill else "archive_pause"):
            process.kill_process() if is_kill else process.pause_process()
            time.sleep(delay_s)
            process.start_process() if is_kill else process.resume_process()

    def inject_etcd_restore(self, generator, delay_s):
        path, backup_path = (self.cluster.directory / name for name in ("etcd", "etcd.backup"))
        with self.reserve_items(["etcd"], "etcd_restore"):
            self.cluster.etcd.kill_process()
            if backup_path.exists():
                shutil.rmtree(path)
                backup_path.rename(path) if generator.random() < 0.7 else shutil.rmtree(backup_path)
            else:
                run_command("cp", "-a", "--sparse=always", path, backup_path)
            time.sleep(delay_s)
            self.cluster.etcd.start_process()
            time.sleep(1)

    def inject_handoff(self, generator, delay_s):
        states, server = self.cluster.list_member_states() or {}, generator.choice(self.servers)
        inactive_servers = [item for item in self.servers if states.get(item.name) != "active"]
        with self.reserve_items(["membership"], "handoff"):
            start, timeout_s = self.recorder.get_time(), max(1, int(delay_s))
            if inactive_servers and generator.random() < 0.65:
                server = generator.choice(inactive_servers)
                self.record_membership(start, ["add", server.name], self.cluster.add_server(server, timeout_s))
            else:
                arguments = [generator.choice(["drain", "remove"]), server.name]
                self.record_membership(start, arguments, self.cluster.run_cluster_command(*arguments, "--timeout", timeout_s))

    def inject_resize(self, generator, delay_s):
        """Shrinks the cluster to three or four members, or grows it to all, which replaces the voters."""
        states = self.cluster.list_member_states() or {}
        members = [item for item in self.servers if states.get(item.name) in ("active", "joining")]
        is_growing = len(members) <= len(self.servers) // 2
        others = [item for item in self.servers if item not in members]
        chosen = generator.sample(others, len(others)) if is_growing else generator.sample(members, len(members) - generator.choice([3, 4]))
        for server in chosen:
            if self.recorder.get_time() > self.options.duration:
                return
            with self.reserve_items(["membership"], "handoff"):
                start, timeout_s = self.recorder.get_time(), generator.choice([0, 1, 6])
                if is_growing:
                    self.record_membership(start, ["add", server.name], self.cluster.add_server(server, timeout_s))
                else:
                    arguments = [generator.choice(["drain", "remove"]), server.name]
                    self.record_membership(start, arguments, self.cluster.run_cluster_command(*arguments, "--timeout", timeout_s))

    def find_backup(self, generator, server, empty_probability=0.25):
        path = self.cluster.directory / f"{server.name}.backup"
        return path if path.exists() and generator.random() > empty_probability else None

    def inject_backup(self, generator, delay_s):
        missing = [server for server in self.servers if not self.find_backup(generator, server, 0)]
        for server in missing or [generator.choice(self.servers)]:
            with self.reserve_items([server], "backup"):
                server.stop_process()
                server.back_up_disk(self.cluster.directory / f"{server.name}.backup")
                server.start_process()

    def stop_after_repair(self, server):
        """Stops it, and waits until both other replicas have its commits. The audit does not end meanwhile."""
        server.stop_process()
        time.sleep(2)
        is_repaired = wait_until(lambda: all(other.get_metrics().get("cluster_pending_repairs") == 0
                                             for other in self.servers if other is not server), 20)
        if not is_repaired:
            server.start_process()
        return is_repaired

    def inject_restore(self, generator, delay_s, server_count=1):
        servers = generator.sample(self.servers, server_count)
        backups = [self.find_backup(generator, server) for server in servers]
        with self.reserve_repaired_cluster() as is_repaired:
            if not is_repaired:
                return
            with self.reserve_items(servers, f"restore_{server_count}", is_empty=[not path for path in backups]):
                if server_count > 1 and not self.stop_after_repair(servers[0]):
                    return
                for server, backup_path in zip(servers, backups):
                    server.kill_process()
                    server.restore_disk(backup_path)
                self.resume_faults()
                time.sleep(delay_s / 2)
                for server in servers:
                    server.start_process()

    def inject_swap_disk(self, generator, delay_s):
        """Gives the first server an empty disk or any earlier one, without waiting for a repair.

        Every commit has a copy on another server, so do not combine it with restores or `lost`.
        """
        server, paths = self.servers[0], [self.cluster.directory / f"disk-copy-{index}" for index in range(3)]
        target, source = generator.sample(paths, 2)
        with self.reserve_items([server], "swap_disk", is_empty=not source.exists()):
            generator.choice([server.kill_process, server.reboot_host, server.cut_power])()
            if server.data_directory.exists():
                server.back_up_disk(target)
            server.restore_disk(source if source.exists() and generator.random() < 0.8 else None)
            time.sleep(delay_s / 4)
            server.start_process()

    def inject_damage(self, generator, delay_s):
        """Damages files of the first server only. A server that then refuses to run gets an empty disk."""
        server, is_stopped = self.servers[0], generator.random() < 0.6
        with self.reserve_items([server], "damage"):
            if is_stopped:
                generator.choice([server.kill_process, server.stop_process, server.reboot_host])()
            paths = [path for path in server.data_directory.rglob("*") if path.is_file() and path.name != "access.log"]
            data_paths = [path for path in paths if path.name.startswith("data-")]
            path = generator.choice(data_paths if data_paths and generator.random() < 0.4 else paths)
            kind = generator.choice(["flip", "flip", "zero", "truncate", "delete"] if is_stopped else ["flip", "zero"])
            with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
                size = len(file.read().rstrip(b"\0"))
                for _ in range(generator.choice([1, 1, 30]) if size else 0):
                    offset = generator.choice([generator.randrange(size), max(0, size - generator.randrange(1, 3000))])
                    file.seek(offset)
                    if kind == "truncate":
                        file.truncate(offset)
                        break
                    file.write(bytes(min(4096, size - offset)) if kind == "zero" else generator.randbytes(1))
                if kind == "delete":
                    path.unlink()
            if is_stopped:
                server.start_process()
            time.sleep(3)
            is_refused = not server.is_running() or b"index is damaged" in self.cluster.run_admin_command("status", server=server, timeout_s=5).stdout
            self.recorder.record_entry("damage", self.recorder.get_time(), path=path.name, kind=kind, is_stopped=is_stopped, exit_code=server.handle.returncode,
                                       message=server.log_path.read_text(errors="replace")[-300:] if is_refused else "")
            if is_refused or generator.random() < 0.15:
                server.kill_process()
                server.restore_disk(None)
                server.start_process()

    def inject_full_disk(self, generator, delay_s):
        server = generator.choice(self.servers)
        with self.reserve_items([server], "full_disk"):
            path = server.disk_directory / "filler"
            subprocess.run(["fallocate", "-l", "8G", path], capture_output=True)
            time.sleep(delay_s)
            path.unlink(missing_ok=True)

    def inject_packet_loss(self, generator, delay_s):
        server, percent = generator.choice(self.servers), generator.choice([5, 15, 30])
        self.drop_packets([f"loss of {server.name}"], "packet_loss", [
            f"tcp {field} {server.peer_port} numgen random mod 100 < {percent} drop" for field in ("sport", "dport")], 2 * delay_s)

    def inject_restore_two(self, generator, delay_s):
        self.inject_restore(generator, delay_s, 2)

    def inject_restore_all(self, generator, delay_s):
        """Needs an archive. Only the versions that were seen with an export_key must survive."""
        empty_probability = generator.choice([0, 0.3, 1])
        backups = [self.find_backup(generator, server, empty_probability) for server in self.servers]
        with self.reserve_repaired_cluster() as is_repaired:
            if not is_repaired:
                return
            for truck in self.trucks:
                self.recorder.list_versions(truck)
            with self.reserve_items(self.servers, "restore_all", is_empty=[not path for path in backups]):
                for server in self.servers:
                    server.kill_process()
                for server, backup_path in zip(self.servers, backups):
                    server.restore_disk(backup_path)
                self.resume_faults()
                for server in self.servers:
                    server.start_process()

    def inject_lost(self, generator, delay_s, lost_count=1, has_outage=False):
        """Destroys servers, declares them lost beside other faults, and adds them again.

        With has_outage, a further server is down long enough for a temporary drain.
        """
        servers = generator.sample(self.servers, lost_count + has_outage)
        lost_servers, kind = servers[:lost_count], f"lost_{lost_count}" + "_with_outage" * has_outage
        with self.reserve_repaired_cluster() as is_repaired:
            if not is_repaired:
                return
            with self.reserve_items(servers + ["membership"], kind):
                if lost_count > 1 and not self.stop_after_repair(servers[0]):
                    return
                for server in servers:
                    generator.choice([server.kill_process, server.cut_power])() if server.is_running() else None
                for server in lost_servers:
                    server.restore_disk(self.find_backup(generator, server, 0.7))
                self.resume_faults()
                time.sleep(delay_s + 12 * (len(servers) > 1))
                for server in servers[lost_count:]:
                    server.start_process()
                pending, deadline = list(lost_servers), self.recorder.get_time() + 70
                while pending and self.recorder.get_time() < deadline:
                    pending.append(pending.pop(0))
                    arguments = ["remove", pending[0].name, "--lost"]
                    if self.record_membership(self.recorder.get_time(), arguments, self.cluster.run_cluster_command(*arguments, "--timeout", 5)) == 0:
                        pending.pop(0)
                    time.sleep(0.5)
                if pending:
                    self.recorder.record_entry("stuck_removal", deadline - 70, states=self.cluster.list_member_states(), status=self.get_status_text())
                time.sleep(delay_s / 2)
                for server in lost_servers:
                    server.start_process()
                    time.sleep(1)
                    self.record_membership(self.recorder.get_time(), ["add", server.name], self.cluster.add_server(server, 5))

    def inject_lost_two(self, generator, delay_s):
        self.inject_lost(generator, delay_s, lost_count=2)

    def inject_lost_with_outage(self, generator, delay_s):
        self.inject_lost(generator, delay_s, has_outage=True)

    def inject_agent_kill(self, generator, delay_s):
        """Half of the kills follow a rotation of the agent's log."""
        agent = generator.choice(self.recorder.agents)
        if generator.random() < 0.5:
            agent.rotation_event.clear()
            agent.rotation_event.wait(6)
            time.sleep(generator.choice([0, 0.05, 0.3, 0.6]))
        with self.reserve_items([agent], "agent_kill"):
            agent.stop_process(generator.choice([signal.SIGKILL] * 3 + [signal.SIGTERM]))
            time.sleep(delay_s / 6)
            agent.start_process()

    def inject_agent_restore(self, generator, delay_s):
        """Takes a backup of the agent's state, restores the previous one, or deletes the state."""
        agent = generator.choice(self.recorder.agents)
        backup_path = agent.directory / "state.backup"
        kind = generator.choice(["agent_restore"] * 3 + ["agent_backup", "agent_wipe"]) if backup_path.exists() else "agent_backup"
        with self.reserve_items([agent], kind):
            agent.kill_process()
            source, target = agent.state_directory, backup_path
            if kind != "agent_backup":
                source, target = target, source
            shutil.rmtree(target, ignore_errors=True)
            if kind != "agent_wipe" and source.exists():
                run_command("cp", "-a", source, target)
            agent.start_process()

    def inject_agent_pause(self, generator, delay_s):
        agent = generator.choice(self.recorder.agents)
        self.drop_packets([f"link of {agent.truck}"], "agent_link",
                          [f"ip {generator.choice(['saddr', 'daddr'])} {agent.address} drop"], delay_s)
