"""The faults of record_history.py."""
import contextlib
import fcntl
import json
import os
import random
import shutil
import signal
import struct
import subprocess
import threading
import time
from pathlib import Path

from archives import LARGE_TRUCK
from harness import (HAUL, MIB, limit_rate, processes, remove_rate_limit, require_condition,
                     run_command, run_haul, wait_until)
from options import options

EXT4_IOC_SHUTDOWN, EXT4_NO_LOG_FLUSH = 0x8004587D, 2
REPLACEMENT_TIMEOUT_S = 25
DISK_SIZE_MIB = 6000 if options.overload else 900
OUTAGE_ACTIONS = {
    "kill": (lambda server: server.stop(signal.SIGKILL), lambda server: server.start()),
    "pause": (
        lambda server: server.handle.send_signal(signal.SIGSTOP),
        lambda server: server.handle.send_signal(signal.SIGCONT),
    ),
    "freeze": (
        lambda server: run_command("fsfreeze", "--freeze", server.disk_directory),
        lambda server: run_command("fsfreeze", "--unfreeze", server.disk_directory),
    ),
}


class FaultInjector:
    """Each inject_* method applies a fault for about delay_s, and ends it."""

    def __init__(self, recorder):
        self.recorder, self.cluster = recorder, recorder.cluster
        self.random, self.drained_server = random.Random(options.seed), None
        self.busy_servers, self.lock = set(), threading.Lock()
        self.suspension_lock = threading.Lock()

    def remount_disk(self, server):
        run_command("umount", server.disk_directory)
        run_command(
            "mount",
            "-o",
            "loop,errors=remount-ro,discard",
            server.disk_directory.with_suffix(".image"),
            server.disk_directory,
        )

    def cut_power(self, server):
        descriptor = os.open(server.disk_directory, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_NO_LOG_FLUSH))
        os.close(descriptor)
        server.stop(signal.SIGKILL)

    def inject_kill(self, server, delay_s, signal_number=signal.SIGKILL):
        server.stop(signal_number)
        if server.handle.returncode not in (0, -signal.SIGKILL, -signal.SIGTERM):
            self.recorder.record("crash", 0, server=server.name, exit_code=server.handle.returncode)
        time.sleep(delay_s)
        server.start()

    def inject_terminate(self, server, delay_s):
        self.inject_kill(server, delay_s, signal.SIGTERM)

    def inject_pause(self, server, delay_s):
        server.handle.send_signal(signal.SIGSTOP)
        time.sleep(delay_s)
        server.handle.send_signal(signal.SIGCONT)

    def drop_packets(self, pairs, delay_s):
        """Each server runs in its own group, which identifies the packets that it sends."""
        table = f"t{threading.get_ident()}"
        rules = "".join(
            f"meta skgid {source.port} tcp dport {target.peer_port} drop\n"
            for source, target in pairs
        )
        run_command(
            "nft",
            "-f",
            "-",
            input=(
                f"table inet {table} {{\nchain c {{\ntype filter hook output priority"
                f" 0;\n{rules}}}\n}}\n"
            ).encode(),
        )
        time.sleep(delay_s)
        run_command("nft", "delete", "table", "inet", table)

    def inject_partition(self, server, delay_s):
        others = [other for other in self.cluster.servers if other is not server]
        self.drop_packets(
            [pair for other in others for pair in ((server, other), (other, server))], delay_s
        )

    def inject_cut_link(self, server, delay_s):
        other = self.random.choice([item for item in self.cluster.servers if item is not server])
        self.drop_packets([(server, other), (other, server)][: self.random.choice([1, 2])], delay_s)

    def inject_slow_link(self, server, delay_s):
        limit_rate([server.peer_port], self.random.choice(["200kbit", "2mbit", "10mbit"]))
        time.sleep(delay_s)
        remove_rate_limit()

    def inject_wipe(self, server, delay_s):
        server.stop(signal.SIGKILL)
        shutil.rmtree(server.data_directory)
        time.sleep(delay_s / 2)
        server.start()

    def inject_restore(self, server, delay_s):
        """Takes a backup, or restores the previous one."""
        backup_path = self.cluster.directory / f"{server.name}.backup"
        server.stop()
        if backup_path.exists():
            shutil.rmtree(server.data_directory)
            run_command("cp", "-a", backup_path, server.data_directory)
            run_command("sync", "-f", server.data_directory)
            shutil.rmtree(backup_path)
        else:
            run_command("cp", "-a", server.data_directory, backup_path)
        server.start()

    def inject_power_loss(self, server, delay_s, servers=None):
        for member in servers or [server]:
            member.handle.send_signal(signal.SIGSTOP)
        for member in servers or [server]:
            self.cut_power(member)
        time.sleep(delay_s / 2)
        for member in servers or [server]:
            self.remount_disk(member)
            member.start()

    def inject_power_loss_all(self, server, delay_s):
        self.inject_power_loss(server, delay_s, self.cluster.servers)

    def inject_freeze(self, server, delay_s):
        run_command("fsfreeze", "--freeze", server.disk_directory)
        try:
            time.sleep(delay_s * 2)
        finally:
            run_command("fsfreeze", "--unfreeze", server.disk_directory)

    def inject_full_disk(self, server, delay_s):
        path = server.disk_directory / "filler"
        subprocess.run(["fallocate", "-l", f"{2 * DISK_SIZE_MIB}M", path], capture_output=True)
        time.sleep(delay_s)
        path.unlink(missing_ok=True)

    def inject_read_only(self, server, delay_s):
        source = run_command("findmnt", "-no", "SOURCE", "--mountpoint", server.disk_directory)
        device = Path(source.stdout.decode().strip()).name
        assert device.startswith("loop")
        Path("/sys/fs/ext4", device, "trigger_fs_error").write_text("test")
        time.sleep(delay_s)
        server.stop(signal.SIGKILL)
        self.remount_disk(server)
        server.start()

    def inject_write_error(self, server, delay_s):
        """Fills the storage below the loop device, as in a thin volume, so that syncs fail."""
        backing_directory = server.disk_directory.with_suffix(".backing")
        probe_path = server.disk_directory / "probe"
        for _ in range(3):
            used_bytes = shutil.disk_usage(backing_directory).used
            subprocess.run(
                ["mount", "-o", f"remount,size={used_bytes}", backing_directory],
                capture_output=True,
            )
        time.sleep(delay_s / 3)
        run_command("mount", "-o", f"remount,size={DISK_SIZE_MIB + 50}m", backing_directory)
        time.sleep(1)
        if subprocess.run(["touch", probe_path], capture_output=True).returncode:
            server.stop(signal.SIGKILL)
            self.remount_disk(server)
            server.start()

    def inject_corrupt(self, server, delay_s):
        """Always damages the first server, so that two copies of each byte stay intact."""
        for path in self.cluster.servers[0].data_directory.glob("data-*"):
            try:
                with open(path, "r+b", buffering=0) as file:
                    for _ in range(10):
                        position = self.random.randrange(max(path.stat().st_size - 2 * MIB, 1))
                        if any(os.pread(file.fileno(), 4, position)):
                            os.pwrite(file.fileno(), b"flip", position)
                    os.fsync(file.fileno())
            except OSError:
                pass

    def inject_clock_step(self, server, delay_s):
        set_clock(server, self.random.choice(["+0", "+3h", "+20d", "-10m"]))

    def inject_slow_clock(self, server, delay_s):
        """Always steps the first server, so that two clocks stay correct."""
        set_clock(self.cluster.servers[0], self.random.choice(["+0", "-2d", "-2d"]))

    def inject_lost_segment(self, server, delay_s):
        """Deletes or truncates a segment of the first server while that is stopped."""
        server.stop(signal.SIGKILL)
        if paths := sorted(server.data_directory.glob("data-*")):
            path = self.random.choice(paths)
            if self.random.random() < 0.5:
                path.unlink()
            else:
                os.truncate(path, path.stat().st_size // 2)
        server.start()

    def inject_read_fault(self, server, delay_s):
        server.set_read_fault(self.random.choice([-1, -1, -2, 200000]))
        time.sleep(delay_s * 2)
        server.set_read_fault(0)

    def inject_reboot_all(self, server, delay_s):
        """A power failure that also clears the private /dev/shm."""
        for path in Path("/dev/shm").glob("haul-*"):
            path.unlink()
        self.inject_power_loss_all(server, delay_s)

    def inject_reload(self, server, delay_s):
        server.handle.send_signal(signal.SIGHUP)

    def inject_missing_archive(self, server, delay_s):
        run_command("umount", "--lazy", self.cluster.directory / "archive")
        start = self.recorder.get_time()
        time.sleep(delay_s)
        paths = os.listdir(self.cluster.directory / "archive")
        self.recorder.record("unmounted_archive", start, paths=paths)
        run_command(
            "mount",
            "--bind",
            self.cluster.directory / "archive-device",
            self.cluster.directory / "archive",
        )

    def inject_archive_outage(self, server, delay_s):
        """Kills or pauses MinIO. Use it in one list of faults only."""
        process = self.cluster.archive.process
        begin_outage, end_outage = OUTAGE_ACTIONS[self.random.choice(["kill", "pause"])]
        begin_outage(process)
        time.sleep(delay_s * 2)
        end_outage(process)

    def select_entry_server(self):
        """The server that receives the large file, whose chunks no other disk has."""
        address = self.recorder.entry_addresses.get(LARGE_TRUCK)
        servers = [server for server in self.cluster.servers if server.listen == address]
        return self.random.choice(servers or self.cluster.servers)

    inject_wipe_entry, inject_power_loss_entry = inject_wipe, inject_power_loss

    def upgrade_servers(self):
        """Stops all, installs and starts all. One is killed during or just after its migration."""
        start, servers = self.recorder.get_time(), self.cluster.servers
        for server in servers:
            server.handle.send_signal(signal.SIGTERM)
        exit_codes = [server.handle.wait() for server in servers]
        for server in servers:
            server.command[server.command.index(self.cluster.binary)] = HAUL
            server.start()
        self.cluster.binary = HAUL
        time.sleep(self.random.uniform(0.02, 0.3))
        self.inject_kill(self.random.choice(servers), 0)
        self.recorder.record("upgrade", start, exit_codes=exit_codes)
        self.recorder.record("fault", start, kind="upgrade", server=None, delay_s=0)

    def reserve_servers(self, servers):
        """Returns False if another thread's fault uses one of them."""
        with self.lock:
            is_free = not servers & self.busy_servers
            self.busy_servers |= servers if is_free else set()
        return is_free

    def release_servers(self, servers):
        with self.lock:
            self.busy_servers -= servers

    @contextlib.contextmanager
    def suspend_faults_after(self, delay_s):
        """Starts no fault from `delay_s` after the block's start until its end."""
        end_event = threading.Event()

        def suspend_faults():
            if not end_event.wait(delay_s):
                with self.suspension_lock:
                    end_event.wait()

        self.recorder.start_thread(suspend_faults)
        try:
            yield
        finally:
            end_event.set()

    def restart_with_config(self, server, config):
        require_condition(lambda: self.reserve_servers({server}), 120, f"server={server.name}")
        start = self.recorder.get_time()
        server.config_path.write_text(config)
        self.inject_terminate(server, 0)
        self.recorder.record("fault", start, kind="terminate", server=server.name, delay_s=0)
        time.sleep(1)
        self.release_servers({server})

    def inject_membership(self, server, delay_s):
        server = self.drained_server or server
        arguments = [self.random.choice(["drain", "remove"]), server.name]
        if self.drained_server:
            arguments = ["add", server.name, "--listen", server.listen, "--peer", server.peer]
        start = self.recorder.get_time()
        result = run_haul("cluster", *arguments, "--etcd", self.cluster.ETCD_URL, timeout_s=90)
        self.recorder.record(
            "membership",
            start,
            arguments=arguments,
            exit_code=result.returncode,
            stderr=result.stderr.decode()[-400:],
        )
        if result.returncode == 0:
            self.drained_server = None if self.drained_server else server

    def change_membership(self, command, server, timeout_s):
        addresses = ["--listen", server.listen, "--peer", server.peer] * (command == "add")
        start = self.recorder.get_time()
        result = run_haul(
            "cluster",
            command,
            server.name,
            *addresses,
            "--timeout",
            timeout_s,
            "--etcd",
            self.cluster.ETCD_URL,
        )
        self.recorder.record(
            "handoff",
            start,
            arguments=[command, server.name],
            exit_code=result.returncode,
            stderr=result.stderr.decode()[-400:],
        )
        return result.returncode

    def inject_interrupted_handoff(self, server, delay_s):
        """Do not combine it with `membership`. restore_members() ends it."""
        self.change_membership(
            self.random.choice(["add", "add", "drain", "remove"]), server, delay_s / 4
        )

    def list_member_states(self, servers):
        output = run_command(HAUL, "cluster", "show", "--json", "--etcd", self.cluster.ETCD_URL)
        rows = {row["name"]: row for row in json.loads(output.stdout)["servers"]}
        return [rows[server.name].get("state", "active") for server in servers]

    def inject_outage(self, server, delay_s, servers=None):
        """Outlasts replacement_timeout. Do not combine it with --overlap or other map changes."""
        servers, start = servers or [server], self.recorder.get_time()
        self.restore_members()
        self.wait_for_repair(60)
        cause = self.random.choice(list(OUTAGE_ACTIONS)) if len(servers) == 1 else "kill"
        begin_outage, end_outage = OUTAGE_ACTIONS[cause]
        for member in servers:
            begin_outage(member)
        wait_until(
            lambda: set(self.list_member_states(servers)) != {"active"},
            REPLACEMENT_TIMEOUT_S + 30,
            1,
        )
        self.recorder.record("outage", start, cause=cause, states=self.list_member_states(servers))
        time.sleep(delay_s)
        for member in servers:
            end_outage(member)
        self.restore_members()

    def inject_double_outage(self, server, delay_s):
        self.inject_outage(server, delay_s, self.random.sample(self.cluster.servers, 2))

    def restore_members(self):
        for server in self.cluster.servers:
            if not wait_until(lambda: self.change_membership("add", server, 30) == 0, 60, 1):
                return self.recorder.record(
                    "unrepaired",
                    0,
                    server=server.name,
                    members=run_haul(
                        "cluster", "show", "--etcd", self.cluster.ETCD_URL
                    ).stdout.decode(),
                )

    def inject_etcd_restore(self, server, delay_s):
        """Takes a backup of etcd's directory, or restores the previous one, or empties it."""
        etcd = next(process for process in processes if process.command[0] == "etcd")
        path, backup_path = (self.cluster.directory / name for name in ("etcd", "etcd.backup"))
        etcd.stop(signal.SIGKILL)
        if backup_path.exists():
            shutil.rmtree(path)
            backup_path.rename(path) if self.random.random() < 0.7 else shutil.rmtree(backup_path)
        else:
            run_command("cp", "-a", path, backup_path)
        time.sleep(delay_s / 2)
        etcd.start()

    def wait_for_repair(self, timeout_s):
        start = self.recorder.get_time()
        members = [item for item in self.cluster.servers if item is not self.drained_server]
        if not wait_until(lambda: all(item.is_repaired() for item in members), timeout_s, 0.3):
            self.recorder.record(
                "unrepaired",
                start,
                metrics={
                    item.name: {
                        key: item.get_metrics().get(key)
                        for key in ("ready", "cluster_pending_repairs", "cluster_audit_running")
                    }
                    for item in members
                },
            )
            return False
        return True

    def run_faults(self, kinds):
        while self.recorder.get_time() < options.duration:
            kind, server = self.random.choice(kinds), self.random.choice(self.cluster.servers)
            is_destructive = kind in ("wipe", "wipe_entry", "restore")
            # Further faults would keep restarting the repair that a destructive one waits for.
            with self.suspension_lock:
                if is_destructive and not self.wait_for_repair(60):
                    continue
            server = self.select_entry_server() if kind.endswith("_entry") else server
            needed = set(self.cluster.servers if kind.endswith("_all") else [server])
            if kind in ("corrupt", "lost_segment"):
                server = self.cluster.servers[0]
                needed = {server}
            needed = set() if kind in ("membership", "archive_outage") else needed
            if not self.reserve_servers(needed):
                time.sleep(0.2)
                continue
            for member in needed:
                if member.handle.poll() is not None:
                    self.recorder.record(
                        "crash", 0, server=member.name, exit_code=member.handle.returncode
                    )
                    member.start()
                    time.sleep(1)
            start, delay_s = self.recorder.get_time(), self.random.choice([0.1, 0.5, 1, 2, 4, 9])
            getattr(self, f"inject_{kind}")(server, delay_s)
            self.recorder.record("fault", start, kind=kind, server=server.name, delay_s=delay_s)
            time.sleep(self.random.uniform(0.6, 2))
            self.release_servers(needed)


def set_clock(server, offset):
    server.fault_path.with_suffix(".new").write_text(offset + "\n")
    server.fault_path.with_suffix(".new").rename(server.fault_path)
