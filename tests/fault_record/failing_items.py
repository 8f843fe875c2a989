"""The clients of record_history.py --failing-items, for P9.

Files, an object, an event, a link and two trucks fail for the whole run, beside intact ones.
"""
import os
import shutil
import signal
import time

from harness import KIB, parse_json_lines, run_command, run_haul, wait_until
from probes import MAX_UPLOAD_SIZE, TRUCK_QUOTA, compute_sha256, start_webhook

MIXED_TRUCK, QUOTA_TRUCK, PAUSED_TRUCK = "mixed-truck", "quota-truck", "paused-truck"
WORKING_LINK_ADDRESS, DEAD_LINK_ADDRESS = "127.0.0.10", "127.0.0.11"
FAILING_FILES = ["failing-oversized", "failing-unreadable", "failing-changing"]
DRAIN_TIMEOUT_S = 100


class FailingItemClients:
    def __init__(self, recorder):
        self.recorder, self.cluster = recorder, recorder.cluster
        self.posted_names, self.refused_post_count = set(), 0
        self.archive_directory = self.cluster.archive.device_directory / MIXED_TRUCK
        # The failing files are first in the agent's order, and the dead link first in its list.
        self.agent = self.cluster.create_agent(
            'spool.settle_time = "300ms"\nrule = [{pattern = "failing-*", priority = 9}]\n',
            MIXED_TRUCK,
        )
        self.agent.command = [
            "setpriv", "--bounding-set=-dac_override,-dac_read_search", *self.agent.command,
            "--interface", f"dead={DEAD_LINK_ADDRESS},working={WORKING_LINK_ADDRESS}",
        ]

    def start_clients(self):
        start_webhook(self.recorder, self.select_status)
        run_command("nft", "-f", "-", input=(
            "table inet dead_link {\nchain c {\ntype filter hook input priority 0;\n"
            f"ip saddr {DEAD_LINK_ADDRESS} counter drop\n}}\n}}\n"
        ).encode())
        spool_directory, content = self.agent.spool_directory, os.urandom(KIB)
        # A directory at the object's key makes every write of that object fail.
        self.blocked_path = self.archive_directory / f"failing-object@{compute_sha256(content)}"
        (self.blocked_path / "entry").mkdir(parents=True)
        for name in ["failing-object", "failing-event", *FAILING_FILES]:
            (spool_directory / name).write_bytes(content)
        os.truncate(spool_directory / "failing-oversized", MAX_UPLOAD_SIZE + 1)
        (spool_directory / "failing-unreadable").chmod(0)
        self.agent.start()
        functions = [self.run_spooler, self.run_mixed_sender, self.run_failing_trucks]
        return [self.recorder.start_thread(function) for function in functions]

    def select_status(self, event):
        if event["name"] == "failing-event":
            self.refused_post_count += 1
            return 500
        self.posted_names.add(event["name"])
        return 204

    def run_spooler(self):
        """Records when each intact file of the same agent is saved, exported and posted."""
        start, pending, next_time, deadline = self.recorder.get_time(), {}, 0, None
        changing_file = open(self.agent.spool_directory / "failing-changing", "r+b", 0)
        while self.recorder.is_running or (pending and self.recorder.get_time() < deadline):
            time.sleep(0.1)
            os.pwrite(changing_file.fileno(), os.urandom(KIB), 0)
            now = self.recorder.get_time()
            deadline = now + DRAIN_TIMEOUT_S if self.recorder.is_running else deadline
            if self.recorder.is_running and now > next_time:
                name, content = f"intact-{os.urandom(4).hex()}", os.urandom(100 * KIB)
                next_time = now + 1
                self.cluster.write_source(name, content).rename(self.agent.spool_directory / name)
                pending |= {(name, stage): (now, compute_sha256(content))
                            for stage in ("saved", "exported", "posted")}
            for (name, stage), (spool_time, sha256) in list(pending.items()):
                if {
                    "saved": not (self.agent.spool_directory / name).exists(),
                    "exported": (self.archive_directory / f"{name}@{sha256}").exists(),
                    "posted": name in self.posted_names,
                }[stage]:
                    del pending[name, stage]
                    self.recorder.record("intact_item", spool_time, file=name, stage=stage,
                                         is_done=True)
        for (name, stage), (spool_time, _) in pending.items():
            self.recorder.record("intact_item", spool_time, file=name, stage=stage, is_done=False)
        self.record_failing_items(start)

    def record_failing_items(self, start):
        """Shows that the items failed until the end, and that the failing files were kept."""
        rules = run_command("nft", "list", "table", "inet", "dead_link").stdout
        rows = self.recorder.repeat_command(
            "failing_listing", "list", "--json", "--truck", MIXED_TRUCK, "--prefix",
            "failing-object")["rows"]
        states = {name: (self.agent.spool_directory / name).exists() for name in FAILING_FILES}
        self.recorder.record("failing_items", start, states=states | {
            "failing-object": [(row["complete"], row["export_key"]) for row in rows]
            == [(True, None)],
            "failing-event": self.refused_post_count > 1,
            "dead_link": b"counter packets 0 " not in rules,
        })

    def run_mixed_sender(self):
        """One `send` of an oversized file and an intact one."""
        while self.recorder.is_running:
            name, start = f"sent-{os.urandom(4).hex()}", self.recorder.get_time()
            path = self.cluster.write_source(name, os.urandom(100 * KIB))
            path.with_name("oversized").touch()
            os.truncate(path.with_name("oversized"), MAX_UPLOAD_SIZE + 1)
            result = run_haul("send", path.with_name("oversized"), path, "--json",
                              *self.cluster.get_truck_options("truck-1"))
            is_done = any(event["event"] == "completed" and event["name"] == name
                          for event in parse_json_lines(result.stdout))
            self.recorder.record("intact_item", start, file=name, stage="sent", is_done=is_done)
            shutil.rmtree(path.parent)
            time.sleep(3)

    def run_failing_trucks(self):
        """One truck exceeds its quota, and another stops in each upload."""
        path = self.cluster.write_source("large", b"")
        os.truncate(path, TRUCK_QUOTA + 1)
        while self.recorder.is_running:
            senders = [self.cluster.start_sender(path, truck=QUOTA_TRUCK),
                       self.cluster.start_sender("-", "--name", "stream", truck=PAUSED_TRUCK)]
            os.write(senders[1].handle.stdin.fileno(), os.urandom(50 * KIB))
            wait_until(senders[1].get_committed_offset, 10)
            senders[1].handle.send_signal(signal.SIGSTOP)
            wait_until(lambda: not self.recorder.is_running, 20)
            for sender in senders:
                sender.stop(signal.SIGKILL)
