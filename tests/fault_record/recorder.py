"""The clients of record_history.py, and their record."""
import glob
import hashlib
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
import traceback
from pathlib import Path

from check_history import generate_content
from harness import EXIT_UNAVAILABLE, HAUL, MIB, parse_json_lines, run_haul
from options import options

TRUCKS = [f"truck-{index}" for index in range(1, 5)]
AGENT_TRUCK = "agent-truck"
SIZES = [0, 1, 5000, 5000, 70000, 70000, 300000, 300000] * 3 + [MIB + 1, MIB + 1, 5 * MIB]
REPETITION_TIMEOUT_S = 180
# The agent of --old-binary is upgraded at its first restart after this fraction of the run.
AGENT_UPGRADE_FRACTION = 0.7


class Recorder:
    def __init__(self, cluster):
        self.cluster, self.lock = cluster, threading.Lock()
        self.output = open(options.output / "history.jsonl", "w", buffering=1)
        self.origin, self.versions, self.streams = time.monotonic(), [], []
        self.is_running, self.errors = True, []
        # By truck, the address of the server that its latest `send` named last.
        self.entry_addresses = {}

    def get_time(self):
        return round(time.monotonic() - self.origin, 4)

    def record(self, operation, start, **fields):
        entry = {"operation": operation, "start": start, "end": self.get_time(), **fields}
        with self.lock:
            self.output.write(json.dumps(entry) + "\n")
        return entry

    def record_command(self, operation, *arguments, **fields):
        """Runs an operator's command at any server. `get` has a hash, and others JSON rows."""
        server, start = random.choice(self.cluster.servers), self.get_time()
        result = run_haul(*arguments, "--admin", server.admin, "--credentials",
                          self.cluster.get_credentials("operator", "operator"), timeout_s=300)
        if arguments[0] == "get":
            fields["output_sha256"] = hashlib.sha256(result.stdout).hexdigest()
        else:
            fields["rows"] = parse_json_lines(result.stdout)
        return self.record(operation, start, server=server.name, exit_code=result.returncode,
                           stderr=result.stderr.decode()[-400:], **fields)

    def repeat_command(self, operation, *arguments, **fields):
        """Repeats record_command() while the answer is "unavailable"."""
        start = self.get_time()
        while True:
            entry = self.record_command(operation, *arguments, **fields)
            if entry["exit_code"] != EXIT_UNAVAILABLE:
                return entry
            if self.get_time() > start + REPETITION_TIMEOUT_S:
                self.record("repeated_command", start, command=operation, stderr=entry["stderr"])
                return entry
            time.sleep(0.5)

    def run_admin(self, operation, truck, name, *arguments, server=None, role="operator", **fields):
        server, start = server or random.choice(self.cluster.servers), self.get_time()
        result = run_haul(
            operation,
            "--admin",
            server.admin,
            "--credentials",
            self.cluster.get_credentials(role, role),
            "--truck",
            truck,
            *arguments,
            *([name] if name else []),
            timeout_s=100,
            binary=self.cluster.binary,
        )
        if operation == "get":
            fields.update(
                output_size=len(result.stdout),
                output_sha256=hashlib.sha256(result.stdout).hexdigest(),
            )
        elif operation == "list":
            fields["rows"] = [
                {
                    key: row.get(key)
                    for key in (
                        "name",
                        "upload_id",
                        "sha256",
                        "committed_offset",
                        "complete",
                        "replicated",
                        "generation",
                    )
                }
                for row in parse_json_lines(result.stdout)
            ]
        self.record(
            operation,
            start,
            truck=truck,
            name=name,
            server=server.name,
            role=role,
            exit_code=result.returncode,
            stderr=result.stderr.decode()[-400:],
            **fields,
        )

    def create_version(self, truck, name, size):
        version = {"truck": truck, "name": name, "seed": os.urandom(8).hex(), "size": size}
        version["sha256"] = hashlib.sha256(generate_content(version["seed"], size)).hexdigest()
        self.record("version", self.get_time(), **version)
        self.versions.append(version)
        return version

    def send_version(self, version, is_stream=False, kill_delay_s=None, operation="send",
                     arguments=()):
        binary = random.choice([options.old_binary or HAUL, self.cluster.binary])
        content = generate_content(version["seed"], version["size"])
        path = None if is_stream else self.cluster.write_source(version["name"], content)
        servers = random.sample(self.cluster.servers, len(self.cluster.servers))
        start, events = self.get_time(), []
        process = subprocess.Popen(
            list(
                map(
                    str,
                    [
                        binary,
                        "send",
                        *arguments,
                        *([path] if path else ["-", "--name", version["name"]]),
                        "--json",
                        *self.cluster.get_truck_options(version["truck"], servers),
                    ],
                )
            ),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            bufsize=0,
        )

        def write_input():
            try:
                for offset in range(0, len(content) if is_stream else 0, 60000):
                    process.stdin.write(content[offset:offset + 60000])
                    time.sleep(0.15)
                process.stdin.close()
            except BrokenPipeError:
                pass

        threading.Thread(target=write_input, daemon=True).start()
        timer = threading.Timer(kill_delay_s or 200, process.kill)
        timer.start()
        for line in process.stdout:
            for event in parse_json_lines(line):
                events.append(
                    [self.get_time(), event["event"], event["committed_offset"], event.get("error")]
                )
                self.entry_addresses[version["truck"]] = event.get("server")
        process.wait()
        timer.cancel()
        self.record(
            operation,
            start,
            **version,
            is_stream=is_stream,
            is_old_release=binary != HAUL,
            events=events,
            is_killed=bool(kill_delay_s),
            exit_code=process.returncode,
        )
        if path:
            shutil.rmtree(path.parent)

    def run_sender(self, index):
        earlier = []
        while self.is_running:
            if earlier and random.random() < 0.35:
                version = random.choice(earlier[-12:])
            else:
                name = f"{random.choice(['keep', 'remove', 'erase'])}-{index}-{random.randrange(2)}"
                version = self.create_version(random.choice(TRUCKS), name, random.choice(SIZES))
                earlier.append(version)
            self.send_version(
                version, kill_delay_s=random.choice([None] * 5 + [random.uniform(0.02, 0.15)])
            )
            time.sleep(0.35)

    def run_stream_sender(self):
        while self.is_running:
            name = f"{random.choice(['keep', 'keep', 'erase'])}-stream-{os.urandom(4).hex()}"
            version = self.create_version(random.choice(TRUCKS), name, random.randrange(2 * MIB))
            self.streams.append(version)
            self.send_version(version, True, random.choice([None, None, random.uniform(1, 5)]))

    def run_reader(self):
        while self.is_running:
            time.sleep(0.1)
            if not self.versions or not self.streams:
                continue
            version = random.choice(self.versions[-random.choice([4, 20, 1000]):])
            mode = random.choice(["hash", "hash", "latest", "latest", "partial", "partial", "list"])
            if mode == "partial":
                version = random.choice(self.streams[-random.choice([2, 4, 100]):])
            self.read_version(version, mode)

    def read_version(self, version, mode, **fields):
        if mode == "list":
            return self.run_admin("list", version["truck"], None, "--json", **fields)
        arguments = {
            "hash": ["--sha256", version["sha256"]],
            "latest": [],
            "partial": ["--partial"],
        }[mode]
        self.run_admin(
            "get",
            version["truck"],
            version["name"],
            *arguments,
            mode=mode,
            sha256=version["sha256"] if mode == "hash" else None,
            **fields,
        )

    def run_remover(self):
        while self.is_running:
            time.sleep(0.7)
            candidates = [item for item in self.versions[-30:] if item["name"].startswith("remove")]
            if random.random() < 0.25:
                self.run_admin(
                    "erase",
                    random.choice(TRUCKS + [AGENT_TRUCK]),
                    None,
                    "--prefix",
                    "erase",
                    "--yes",
                    prefix="erase",
                )
            elif candidates:
                version = random.choice(candidates)
                self.run_admin(
                    "remove",
                    version["truck"],
                    version["name"],
                    "--sha256",
                    version["sha256"],
                    sha256=version["sha256"],
                    role=random.choice(["operator"] * 5 + ["viewer"]),
                )

    def run_agent(self):
        """Writes files and rotated logs. An agent's deletion of one counts as a saved upload."""
        agent = self.cluster.create_agent(
            'spool.settle_time = "300ms"\nrule = [{pattern = "*.log*", follow = true}]\n',
            AGENT_TRUCK,
            binary=options.old_binary or HAUL,
        ).start()
        pending, log, drain_deadline = {}, None, None
        while self.is_running or log or (pending and time.monotonic() < drain_deadline):
            drain_deadline = time.monotonic() + 100 if self.is_running else drain_deadline
            time.sleep(0.1)
            for path, (start, version) in list(pending.items()):
                if not path.exists() and not glob.glob(f"{path.parent}/.haul-removing.*/*"):
                    del pending[path]
                    self.record("agent_send", start, **version, exit_code=0)
            name = f"{random.choice(['keep', 'remove', 'erase'])}-{random.randrange(2)}"
            path = agent.spool_directory / name
            if self.is_running and random.random() < 0.15 and path not in pending:
                version = self.create_version(AGENT_TRUCK, name, random.choice(SIZES[1:]))
                pending[path] = self.get_time(), version
                temporary_path = agent.spool_directory.parent / "new"
                temporary_path.write_bytes(generate_content(version["seed"], version["size"]))
                temporary_path.rename(path)
            if log is None and self.is_running:
                name = f"{random.choice(['keep', 'keep', 'erase'])}-{os.urandom(4).hex()}.log"
                version = self.create_version(AGENT_TRUCK, name, random.randrange(200000, 900000))
                self.streams.append(version)
                log = (
                    open(agent.spool_directory / name, "wb", 0),
                    self.get_time(),
                    version,
                    generate_content(version["seed"], version["size"]),
                )
            if log:
                file, start, version, content = log
                if not file.write(content[file.tell():file.tell() + 9000]):
                    file.close()
                    os.rename(file.name, f"{file.name}.1")
                    pending[Path(f"{file.name}.1")], log = (start, version), None
            if self.is_running and not options.control and random.random() < 0.01:
                # A log that the agent has not seen yet would be saved under its rotated name.
                if log and 100000 < log[0].tell() < log[2]["size"] - 100000 and len(pending) < 3:
                    is_reload = random.random() < 0.5
                    self.record("fault", self.get_time(), kind="agent", is_reload=is_reload,
                                is_old_release=agent.command[0] != HAUL)
                    if is_reload:
                        agent.handle.send_signal(signal.SIGHUP)
                    else:
                        agent.stop(signal.SIGKILL)
                        if self.get_time() > AGENT_UPGRADE_FRACTION * options.duration:
                            agent.command[0] = HAUL
                        agent.start()
        for start, version in pending.values():
            self.record("agent_send", start, **version, exit_code=None)

    def start_thread(self, function, *arguments):
        def run_function():
            try:
                function(*arguments)
            except Exception:
                self.errors.append(traceback.format_exc())

        thread = threading.Thread(target=run_function, daemon=True)
        thread.start()
        return thread
