"""Runs clients against a cluster under faults, and records each request and result.

check_history.py judges the record. The seed fixes each thread's choices, but not the timing.
"""
import argparse
import http.server
import json
import os
import random
import re
import shutil
import subprocess
import sys
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from check_history import check_file
from content import MARKER_PREFIX, RETENTION_AGE_S, compute_sha256, generate_content, parse_seed
from faults import FaultInjector
from harness import (HAUL, MIB, WEBHOOK_PORT, Cluster, DirectoryArchive, S3Archive,
                     add_packet_filter, mount_ext4, parse_json_lines, run_isolated, wait_until)

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--output", type=Path, required=True, help="directory of the record and logs")
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--duration", type=float, default=120)
parser.add_argument("--servers", type=int, default=3)
parser.add_argument("--etcd", action="store_true", help="instead of a static map")
parser.add_argument("--archive", choices=["s3", "directory"])
parser.add_argument("--export-settings", default="", help="TOML keys of [export], joined with ;")
parser.add_argument("--cluster-settings", default="", help="TOML keys of [cluster], joined with ;")
parser.add_argument("--faults", action="append", default=[],
                    help="comma-separated inject_* names of faults.py; each option adds a thread")
parser.add_argument("--fault-gap", type=float, default=3, help="mean seconds between a thread's faults")
parser.add_argument("--max-delay", type=float, default=12, help="limits a fault's duration in seconds")
parser.add_argument("--agents", type=int, default=3)
parser.add_argument("--large-files", action="store_true", help="files of 2 to 24 MiB at 3 MB/s")
parser.add_argument("--bulk-rate", type=int, default=0, help="small files per second of a further agent")
parser.add_argument("--light", action="store_true", help="fewer readers")
parser.add_argument("--control", action="store_true", help="no faults")
parser.add_argument("--logs", action="store_true")
options = parser.parse_args()

SEND_TRUCKS = [f"truck-{index}" for index in range(1, 5)]
POLICY_TRUCKS = ["policy-1", "policy-2"]
AGENT_TRUCKS = [f"agent-{index + 1}" for index in range(options.agents)]
BULK_TRUCKS = ["bulk-1"] * bool(options.bulk_rate)
TRUCKS = ["aged-1", "chunk-1"] + SEND_TRUCKS + POLICY_TRUCKS + AGENT_TRUCKS + BULK_TRUCKS
SIZES = [30, 5000, 5000, 70000, 70000, 300000] * 3 + [MIB + 1]
SLOW_ADDRESS, FAST_ADDRESS = "127.0.0.9", "127.0.0.8"
ROW_KEYS = ("name", "upload_id", "size", "sha256", "committed_offset", "complete", "generation",
            "completion_sequence", "export_key", "replicated", "labels", "removing")
RECOVERY_TIMEOUT_S = 150


class Recorder:
    def __init__(self, cluster, archive):
        self.cluster, self.archive, self.lock = cluster, archive, threading.Lock()
        self.output = open(options.output / "history.jsonl", "w", buffering=1)
        self.origin, self.is_running, self.errors = time.monotonic(), True, []
        self.versions, self.growing_versions, self.agents, self.thread_count = [], [], [], 0
        self.faults_ended, self.bulk_prefixes = threading.Event(), []
        self.record_entry("run", 0, arguments=sys.argv[1:], unix_time=time.time(),
                    has_archive=bool(archive), evicts="evict = false" not in options.export_settings)

    def get_time(self):
        return round(time.monotonic() - self.origin, 4)

    def record_entry(self, operation, start, **fields):
        entry = {"operation": operation, "start": start, "end": self.get_time(), **fields}
        with self.lock:
            self.output.write(json.dumps(entry) + "\n")
        return entry

    def start_thread(self, function, *arguments):
        self.thread_count += 1
        generator = random.Random(f"{options.seed}-{self.thread_count}")

        def run_function():
            try:
                function(generator, *arguments)
            except Exception:
                self.errors.append(traceback.format_exc())
                print(self.errors[-1], flush=True)

        thread = threading.Thread(target=run_function, daemon=True)
        thread.start()
        return thread

    def select_server(self):
        """Mostly one that is not paused, so that few readers wait for a timeout."""
        servers = [server for server in self.cluster.servers
                   if server.is_running() and not getattr(server, "is_paused", False)]
        return random.choice(servers if servers and random.random() < 0.98 else self.cluster.servers)

    def create_version(self, generator, truck, name, size, kind):
        version = {"truck": truck, "name": name, "seed": f"{generator.getrandbits(64):016x}",
                   "size": size, "kind": kind}
        version["sha256"] = compute_sha256(generate_content(version["seed"], size))
        self.record_entry("version", self.get_time(), **version)
        if kind != "bulk":
            self.versions.append(version)
        return version

    def request_json(self, operation, method, path, parameters, server=None, body=None, **fields):
        server, start = server or self.select_server(), self.get_time()
        status, _, content, is_whole = self.cluster.send_request(server, method, path, parameters, body=body)
        response = json.loads(content) if is_whole else {"message": content.decode(errors="replace")}
        status = status if is_whole else None
        if status == 200 and operation == "find":
            response = {key: response.get(key) for key in ROW_KEYS}
        return self.record_entry(operation, start, server=server.name, parameters=parameters,
                           status=status, response=response, **fields)

    def repeat_request(self, *arguments, **fields):
        """Until the status is neither 503 nor missing, or RECOVERY_TIMEOUT_S after the faults."""
        while True:
            entry = self.request_json(*arguments, **fields)
            if entry["status"] not in (None, 503) or self.get_time() > options.duration + 2 * RECOVERY_TIMEOUT_S:
                return entry
            time.sleep(0.5)

    def list_versions(self, truck, prefix="", server=None, limit=1000, **fields):
        server, start, rows, cursor = server or self.select_server(), self.get_time(), [], {}
        while True:
            parameters = {"truck": truck, "prefix": prefix, "limit": limit, **cursor}
            status, _, content, is_whole = self.cluster.send_request(server, "GET", "/v1/uploads", parameters)
            if status != 200 or not is_whole:
                return self.record_entry("list", start, server=server.name, truck=truck, prefix=prefix,
                                   status=status if is_whole else None,
                                   message=content.decode(errors="replace")[:400], **fields)
            page = json.loads(content)
            rows += [{key: row[key] for key in ROW_KEYS if key in row} for row in page["uploads"]]
            if not page["next_cursor"]:
                return self.record_entry("list", start, server=server.name, truck=truck, prefix=prefix,
                                   status=200, rows=rows, **fields)
            cursor = {"cursor": page["next_cursor"]}

    def read_content(self, parameters, byte_range=None, server=None, **fields):
        server, start = server or self.select_server(), self.get_time()
        headers = {"Range": f"bytes={byte_range[0]}-{byte_range[1]}"} if byte_range else {}
        status, headers, content, is_whole = self.cluster.send_request(
            server, "GET", "/v1/upload/content", parameters, headers)
        if status in (200, 206):
            upload_id, size = headers["ETag"].strip('"').split("-")
            fields.update(upload_id=upload_id, committed_offset=int(size), is_whole=is_whole,
                          sha256=headers.get("Haul-Sha256"), body_size=len(content),
                          body_offset=byte_range[0] if status == 206 else 0,
                          body_sha256=compute_sha256(content), seed=parse_seed(content))
        else:
            fields["message"] = content.decode(errors="replace")[:400]
        return self.record_entry("content", start, server=server.name, parameters=parameters,
                           status=status, **fields)

    def send_version(self, generator, version, is_stream=False, kill_delay_s=None, is_slow=False, pause_s=0):
        content = generate_content(version["seed"], version["size"])
        path = None if is_stream else self.cluster.write_source("source", content)
        servers = generator.sample(self.cluster.servers, len(self.cluster.servers))
        start, events, write_times = self.get_time(), [], []
        process = subprocess.Popen(
            list(map(str, [HAUL, "send", path or "-", "--name", version["name"], "--json",
                           "--interface", f"modem={SLOW_ADDRESS if is_slow else FAST_ADDRESS}",
                           *self.cluster.get_truck_options(version["truck"], servers)])),
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)

        def write_input():
            try:
                for offset in range(0, len(content) if is_stream else 0, 30000):
                    time.sleep(pause_s * (offset == 60000))
                    write_times.append(self.get_time())
                    process.stdin.write(content[offset:offset + 30000])
                    process.stdin.flush()
                    time.sleep(0.15)
                process.stdin.close()
            except BrokenPipeError:
                pass

        threading.Thread(target=write_input, daemon=True).start()
        timer = threading.Timer(kill_delay_s or 240, process.kill)
        timer.start()
        for line in process.stdout:
            events += [{"time": self.get_time(), **event} for event in parse_json_lines(line)]
        process.wait()
        timer.cancel()
        if path:
            shutil.rmtree(path.parent)
        return self.record_entry("attempt", start, **version, client="stream" if is_stream else "send",
                           events=events, last_write=max(write_times + [start]), is_killed=bool(kill_delay_s), exit_code=process.returncode)

    def run_sender(self, generator, index):
        """The only writer of its names, so that their attempts are ordered."""
        earlier = []
        while self.is_running:
            if earlier and generator.random() < 0.35:
                version = generator.choice(earlier[-12:])
            else:
                name = f"{generator.choice(['keep', 'keep', 'remove'])}-{index}-{len(earlier) // 40}"
                version = self.create_version(generator, generator.choice(SEND_TRUCKS), name,
                                              generator.choice(SIZES), "file")
                earlier.append(version)
            self.send_version(generator, version, kill_delay_s=generator.choice(
                [None, 8, 8, 8, 8, generator.uniform(0.02, 0.2)]))
            time.sleep(0.3)

    def run_growing_sender(self, generator, is_stream):
        while self.is_running:
            name = f"{generator.choice(['keep', 'keep', 'remove'])}-growing-{generator.getrandbits(32):08x}"
            size = generator.randrange(30, 2 * MIB) if is_stream else generator.randrange(2 * MIB, 24 * MIB)
            version = self.create_version(generator, generator.choice(SEND_TRUCKS), name, size, "growing")
            self.growing_versions.append(version)
            delays = [generator.choice([None, None, generator.uniform(1, 6)])]
            for delay_s in delays + [None] * (not is_stream and generator.random() < 0.7):
                self.send_version(generator, version, is_stream, delay_s, is_slow=not is_stream)
            time.sleep(0 if is_stream else 2)

    def run_agent_writer(self, generator, agent):
        """Writes files and log generations. The deletion of an inode counts as its completion."""
        pending, log, file_count, log_count, sender = {}, None, 0, 0, None
        drain_deadline = None

        def begin_attempt(path, version, start):
            pending[path] = (os.open(path, os.O_PATH), start, version)

        def end_attempt(path, exit_code):
            descriptor, start, version = pending.pop(path)
            os.close(descriptor)
            self.record_entry("attempt", start, **version, client="agent", events=[], exit_code=exit_code,
                        path=path.name)

        while self.is_running or log or (pending and self.get_time() < (drain_deadline or 1e9)):
            if self.faults_ended.is_set() and not drain_deadline:
                drain_deadline = self.get_time() + RECOVERY_TIMEOUT_S
            time.sleep(0.1)
            for path in [path for path, item in pending.items() if os.fstat(item[0]).st_nlink == 0]:
                end_attempt(path, 0)
            name = f"{generator.choice(['keep', 'keep', 'urgent', 'remove'])}-{generator.randrange(2)}-{file_count // 60}"
            path = agent.spool_directory / name
            is_sent = sender and sender[0] == name and sender[1].is_alive()
            if self.is_running and generator.random() < 0.2 and not is_sent and (
                    path not in pending or generator.random() < 0.25):
                file_count += 1
                is_large = options.large_files and generator.random() < 0.03
                size = generator.randrange(2 * MIB, 12 * MIB) if is_large else generator.choice(SIZES)
                version = self.create_version(generator, agent.truck, name, size, "file")
                if path not in pending and generator.random() < 0.15 and not (sender and sender[1].is_alive()):
                    sender = name, threading.Thread(target=self.send_version, args=(
                        random.Random(version["seed"]), version, False, generator.choice([8, 8, 0.1])))
                    sender[1].start()
                else:
                    if path in pending:
                        end_attempt(path, "replaced")
                    temporary_path, start = agent.directory / "new", self.get_time()
                    temporary_path.write_bytes(generate_content(version["seed"], version["size"]))
                    begin_attempt(temporary_path, version, start)
                    pending[path] = pending.pop(temporary_path)
                    temporary_path.rename(path)
            if log is None and self.is_running:
                log_count += 1
                version = self.create_version(generator, agent.truck, f"engine-{log_count // 8}.log",
                                              generator.randrange(60000, 500000), "log")
                self.growing_versions.append(version)
                log = (self.get_time(), open(agent.spool_directory / version["name"], "ab", 0),
                       version, generate_content(version["seed"], version["size"]))
            if log:
                start, file, version, content = log
                if not file.write(content[file.tell():file.tell() + 6000]):
                    begin_attempt(Path(file.name), version, start)
                    rotated_path = Path(f"{file.name}.{log_count}")
                    pending[rotated_path], log = pending.pop(Path(file.name)), None
                    os.rename(file.name, rotated_path)
                    file.close()
                    self.record_entry("rotation", self.get_time(), truck=agent.truck, seed=version["seed"])
                    agent.rotation_event.set()
        if sender:
            sender[1].join()
        for path in list(pending):
            end_attempt(path, "undrained")

    def run_bulk_writer(self, generator, agent):
        """Writes a directory of small files each second, so that indexes are compacted and queues overflow."""
        pending, drain_deadline = {}, None
        while self.is_running or (pending and self.get_time() < (drain_deadline or 1e9)):
            if self.faults_ended.is_set() and not drain_deadline:
                drain_deadline = self.get_time() + RECOVERY_TIMEOUT_S
            time.sleep(1)
            for path in [path for path in pending if not path.exists()]:
                start, version = pending.pop(path)
                self.record_entry("attempt", start, **version, client="agent", events=[], exit_code=0, path=path.name)
            if self.is_running and len(pending) < 10 * options.bulk_rate:
                prefix = f"{generator.choice(['keep', 'keep', 'keep', 'remove'])}-{len(self.bulk_prefixes):04}/"
                (agent.directory / "new").mkdir()
                for index in range(options.bulk_rate):
                    version = self.create_version(generator, agent.truck, f"{prefix}{index}", generator.randrange(30, 3000), "bulk")
                    (agent.directory / "new" / str(index)).write_bytes(generate_content(version["seed"], version["size"]))
                    pending[agent.spool_directory / version["name"]] = self.get_time(), version
                (agent.directory / "new").rename(agent.spool_directory / prefix)
                self.bulk_prefixes.append(prefix)
        for path, (start, version) in pending.items():
            self.record_entry("attempt", start, **version, client="agent", events=[], exit_code="undrained", path=path.name)

    def run_bulk_reader(self, generator):
        while self.is_running:
            time.sleep(0.5)
            if self.bulk_prefixes:
                prefix = generator.choice(self.bulk_prefixes[-generator.choice([4, 15, 1000]):])
                if prefix.startswith("remove") and generator.random() < 0.7:
                    self.erase_prefix(BULK_TRUCKS[0], prefix)
                self.list_versions(BULK_TRUCKS[0], prefix, limit=generator.choice([70, 1000]))

    def run_reader(self, generator):
        while self.is_running:
            time.sleep(0.03)
            if not self.versions or not self.growing_versions:
                continue
            version = generator.choice(self.versions[-generator.choice([6, 30, 100, 100000]):])
            mode = generator.choice(["hash", "find", "find", "latest", "partial", "partial", "list", "list", "range"])
            if mode == "partial" and generator.random() < 0.8:
                version = generator.choice(self.growing_versions[-generator.choice([6, 12, 200]):])
            key = {"truck": version["truck"], "name": version["name"]}
            if version["size"] > 2 * MIB and mode in ("hash", "latest", "partial") and generator.random() < 0.9:
                mode = "list"
            if mode == "list" and generator.random() < 0.01:
                self.list_versions(version["truck"], limit=generator.choice([7, 50, 1000]))
            elif mode == "list":
                self.list_versions(version["truck"], version["name"], limit=generator.choice([3, 1000, 1000]))
            elif mode == "find":
                extra = generator.choice([{}, {}, {"sha256": version["sha256"]}, {"partial": "true"}])
                self.request_json("find", "GET", "/v1/upload", key | extra)
            elif mode == "range":
                offset = generator.randrange(version["size"])
                self.read_content(key | {"sha256": version["sha256"]}, (offset, offset + generator.randrange(100000)))
            else:
                self.read_content(key | {"hash": {"sha256": version["sha256"]}, "latest": {},
                                         "partial": {"partial": "true"}}[mode])

    def run_follower(self, generator):
        while self.is_running:
            time.sleep(1)
            if versions := [item for item in self.growing_versions[-12:] if item["size"] < 2 * MIB]:
                version, start = generator.choice(versions), self.get_time()
                result = self.cluster.run_admin_command("get", "--follow", "--truck", version["truck"],
                                                        version["name"], server=self.select_server(), timeout_s=20)
                self.record_entry("follow", start, truck=version["truck"], name=version["name"],
                            exit_code=result.returncode, body_size=len(result.stdout),
                            body_sha256=compute_sha256(result.stdout), seed=parse_seed(result.stdout),
                            message=result.stderr.decode()[-300:])

    def remove_version(self, version):
        self.request_json("remove", "DELETE", "/v1/upload",
                          {key: version[key] for key in ("truck", "name", "sha256")})

    def erase_prefix(self, truck, prefix):
        start = self.get_time()
        result = self.cluster.run_admin_command("erase", "--truck", truck, "--prefix", prefix, "--yes",
                                                server=self.select_server(), timeout_s=40)
        self.record_entry("erase", start, truck=truck, prefix=prefix, exit_code=result.returncode,
                    message=result.stderr.decode()[-300:])

    def run_remover(self, generator):
        while self.is_running:
            time.sleep(0.7)
            versions = self.versions[-generator.choice([30, 100, 1000]):]
            if candidates := [item for item in versions if item["name"].startswith("remove")]:
                version = generator.choice(candidates)
                if generator.random() < 0.15:
                    self.erase_prefix(version["truck"], version["name"])
                else:
                    self.remove_version(version)

    def run_cases(self, generator):
        """Each hold races with an erasure or the retention rule, and precedes a further upload."""
        held_cases = []
        while self.is_running:
            truck, case = generator.choice(POLICY_TRUCKS), f"case-{generator.getrandbits(32):08x}"
            versions = [self.create_version(generator, truck, f"{case}/{name}", generator.choice(SIZES[:5]), "file")
                        for name in ("early.mp4", "early.bin", "late.mp4")]
            for version in versions[:2]:
                self.send_version(generator, version, kill_delay_s=8)
            erasure = threading.Thread(target=self.erase_prefix, args=(truck, case))
            if generator.random() < 0.6:
                erasure.start()
                time.sleep(generator.uniform(0, 0.1))
            else:
                time.sleep(RETENTION_AGE_S + generator.uniform(-2, 1))
            self.repeat_request("hold_add", "POST", "/v1/holds", {"case": case, "truck": truck, "prefix": case})
            self.list_versions(truck, case)
            self.send_version(generator, versions[2], kill_delay_s=8)
            held_cases.append((truck, case, versions))
            for _ in range(3):
                held_truck, held_case, held_versions = generator.choice(held_cases)
                self.remove_version(generator.choice(held_versions))
                self.list_versions(held_truck, held_case)
            self.request_json("hold_list", "GET", "/v1/holds", {})
            if len(held_cases) > 5:
                held_truck, held_case, _ = held_cases.pop(generator.randrange(4))
                self.list_versions(held_truck, held_case)
                self.repeat_request("hold_release", "DELETE", "/v1/holds", {"case": held_case})

    def run_expiry_race(self, generator):
        """Saves a version again, or continues it, at about the time at which the rule selects it."""
        while self.is_running:
            truck, name = generator.choice(POLICY_TRUCKS), f"race-{generator.getrandbits(32):08x}.mp4"
            is_stream, pause_s = generator.random() < 0.4, RETENTION_AGE_S + generator.uniform(-0.5, 2)
            version = self.create_version(generator, truck, name, 100000, "growing" if is_stream else "file")
            if not is_stream:
                self.send_version(generator, version, kill_delay_s=8)
                time.sleep(pause_s)
            self.send_version(generator, version, is_stream, pause_s=pause_s)
            for _ in range(4):
                self.read_content({"truck": truck, "name": name})
                time.sleep(1)

    def run_aged_sender(self, generator, index):
        """Each name has one content, which is saved repeatedly. A stream pauses once."""
        earlier = []
        while self.is_running:
            if earlier and generator.random() < 0.4:
                version, is_stream = generator.choice(earlier[-6:]), False
            else:
                is_stream = generator.random() < 0.3
                size = 150000 if is_stream else generator.choice([5000, 70000] + [3 * MIB] * options.large_files)
                version = self.create_version(generator, "aged-1", f"aged-{generator.getrandbits(32):08x}", size, "growing")
                earlier += [version] * (not is_stream)
            self.send_version(generator, version, is_stream, kill_delay_s=generator.choice([15, 15, 15, 0.3]),
                              pause_s=generator.uniform(0, 5))
            self.list_versions("aged-1", version["name"])
            time.sleep(0.5)

    def run_aged_eraser(self, generator):
        while self.is_running:
            time.sleep(generator.uniform(0.5, 3))
            cutoff, start = int(time.time() - generator.choice([0, 1, 2, 4, 8])), self.get_time()
            is_trusting = generator.random() < 0.25
            result = self.cluster.run_admin_command(
                "erase", "--truck", "aged-1", "--yes", "--json", *["--trust-dates"] * is_trusting,
                "--before", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(cutoff)), server=self.select_server(), timeout_s=40)
            self.record_entry("erase_before", start, cutoff=cutoff - time.time() + self.get_time(), is_trusting=is_trusting,
                              exit_code=result.returncode, rows=parse_json_lines(result.stdout), message=result.stderr.decode()[-300:])
            self.list_versions("aged-1")

    def run_chunk_sender(self, generator):
        """Deletions and holds race with uploads that commit through chunks."""
        while self.is_running:
            is_case = generator.random() < 0.3
            case = f"{'case' if is_case else 'remove'}-{generator.getrandbits(32):08x}"
            version = self.create_version(generator, "chunk-1", f"{case}/clip.bin",
                                          generator.choice([2, 3, 10]) * MIB, "growing")
            for index in range(generator.choice([1, 2, 3])):
                action = generator.choice([self.remove_version, lambda item: self.erase_prefix("chunk-1", case), lambda item: None])
                timer = threading.Timer(generator.uniform(0, 3), action, [version])
                timer.start()
                self.send_version(generator, version, kill_delay_s=generator.choice([30, 30, generator.uniform(0.3, 3)]),
                                  is_slow=generator.random() < 0.6)
                if is_case and index == 0:
                    self.repeat_request("hold_add", "POST", "/v1/holds", {"case": case, "truck": "chunk-1", "prefix": case})
                self.list_versions("chunk-1", case)
                timer.join()
                self.read_content({"truck": "chunk-1", "name": version["name"], "partial": "true"})
            if generator.random() < 0.5:
                self.erase_prefix("chunk-1", case)
                self.list_versions("chunk-1", case)

    def run_orders(self, generator):
        """Each truck's configuration has a rising counter."""
        counter, path = 0, self.cluster.directory / "order.toml"
        while self.is_running:
            counter, truck, start = counter + 1, f"ordered-{generator.randrange(4)}", self.get_time()
            path.write_text(f'rule = [{{pattern = "counter-{counter}", priority = 1}}]\n')
            result = self.cluster.run_admin_command("fleet", "configure", "--truck", truck, path, server=self.select_server(), timeout_s=20)
            self.record_entry("order", start, truck=truck, counter=counter, exit_code=result.returncode, message=result.stderr.decode()[-200:])
            for _ in range(3):
                truck, start, server = f"ordered-{generator.randrange(4)}", self.get_time(), self.select_server()
                result = self.cluster.run_admin_command("fleet", "configuration", "--truck", truck, server=server, timeout_s=20)
                self.record_entry("order_read", start, truck=truck, server=server.name, exit_code=result.returncode,
                                  counter=int((re.findall(rb"counter-(\d+)", result.stdout) or [0])[0]))
                time.sleep(0.2)

    def run_rule_changes(self, generator):
        """Uses the command, which passes if_tag."""
        path, is_enabled = self.cluster.directory / "retention.toml", True
        while self.is_running:
            path.write_text(f'[[rule]]\npattern = "*.mp4"\nmax_age = "{RETENTION_AGE_S}s"\n' * is_enabled)
            exit_code = None
            while exit_code != 0 and self.is_running:
                start = self.get_time()
                exit_code = self.cluster.run_admin_command(
                    "retention", "set", path, "--yes", "--allow-short", server=self.select_server(), timeout_s=40).returncode
                self.record_entry("retention_set", start, is_enabled=is_enabled, exit_code=exit_code)
                time.sleep(1)
            for _ in range(12 if is_enabled else 8):
                if self.is_running:
                    time.sleep(2)
                    self.request_json("retention_show", "GET", "/v1/retention", {})
            is_enabled = not is_enabled

    def read_cursor(self, **fields):
        start = self.get_time()
        result = self.cluster.run_admin_command(
            "list", "--json", "--cursor-file", self.cluster.directory / "list.cursor",
            server=self.select_server(), timeout_s=60)
        rows = [[row[key] for key in ("truck", "name", "upload_id", "completion_sequence")]
                for row in parse_json_lines(result.stdout)]
        return self.record_entry("cursor", start, exit_code=result.returncode, rows=rows,
                           message=result.stderr.decode()[-300:], **fields)

    def run_cursor_reader(self, generator):
        while self.is_running:
            time.sleep(2)
            self.read_cursor()

    def serve_webhook(self, generator):
        recorder = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_POST(self):
                size = int(self.headers["Content-Length"])
                if len(body := self.rfile.read(size)) < size:
                    return
                status = 500 if recorder.is_running and generator.random() < 0.05 else 200
                recorder.record_entry("webhook", recorder.get_time(), status=status, event=json.loads(body),
                                key=self.headers["Idempotency-Key"])
                self.send_response(status)
                self.send_header("Content-Length", "0")
                self.end_headers()

            def log_message(self, *arguments):
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", WEBHOOK_PORT), Handler)
        server.handle_error = lambda *arguments: None
        server.serve_forever()

    def get_export_backlog(self):
        return {f"{server.name}.{key}": value for server in self.cluster.servers
                for key, value in server.get_metrics().items()
                if value and (key.startswith(("unexported_", "undelivered_")) or key.endswith("_failing"))}

    def read_final_state(self):
        servers, start = self.cluster.servers, self.get_time()
        is_idle = wait_until(lambda: not self.get_export_backlog(), 60, 1)
        time.sleep(5)
        self.record_entry("export_backlog", start, backlog={} if is_idle else self.get_export_backlog())
        self.read_cursor(is_final=True)
        self.request_json("hold_list", "GET", "/v1/holds", {}, is_final=True)
        listings = {}
        for server in servers:
            for truck in (truck for truck in TRUCKS if truck not in BULK_TRUCKS or server in servers[:2]):
                entry = self.list_versions(truck, server=server, is_final=True)
                listings[truck] = entry.get("rows", listings.get(truck, []))

        def read_row(item):
            parameters = {"truck": item[0], "name": item[1]["name"], "upload_id": item[1]["upload_id"], "partial": "true"}
            if self.read_content(parameters)["status"] not in (200, 404):
                time.sleep(1)
                self.read_content(parameters, is_final=True)

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(read_row, [(truck, row) for truck, rows in listings.items() for row in rows
                                     if truck not in BULK_TRUCKS or random.random() < 0.05]))
        start, seeds = self.get_time(), {}
        for server in servers:
            text = b"".join(path.read_bytes() for path in server.data_directory.glob("data-*"))
            seeds[server.name] = sorted({seed.decode() for seed in re.findall(MARKER_PREFIX + rb"([0-9a-f]{16})>", text)})
        self.record_entry("disk_seeds", start, seeds=seeds)
        if self.archive:
            start, keys = self.get_time(), self.archive.list_keys()
            contents = ((key, self.archive.read_object(key)) for key in keys if not key.startswith(".haul/"))
            self.record_entry("archive_objects", start, chunk_headers={key: (self.archive.read_object(key) or b"")[:300].decode("latin1") for key in keys if key.startswith(".haul/") and "chunks/" in key}, objects={
                key: [compute_sha256(content), parse_seed(content)] for key, content in contents if content is not None})
            start, result = self.get_time(), self.cluster.run_admin_command("archive", "verify", "--json", timeout_s=90)
            self.record_entry("verification", start, exit_code=result.returncode,
                        message=(result.stdout + result.stderr).decode()[-1500:])


def run_scenario(directory):
    shutil.rmtree(options.output, ignore_errors=True)
    options.output.mkdir(parents=True)
    archive = {"s3": S3Archive, "directory": DirectoryArchive, None: lambda _: None}[options.archive](directory)
    tables = 'export_delay = "3s"\n' + options.cluster_settings.replace(";", "\n") + "\n"
    if archive:
        tables += f"[export]\n{options.export_settings.replace(';', chr(10))}\n{archive.get_config()}"
    tables += f'[export.webhook]\nurl = "http://127.0.0.1:{WEBHOOK_PORT}/"\nremoved_events = true\n'
    cluster = Cluster(directory, options.servers, tables, options.etcd)
    for process in cluster.servers:
        process.log_path = options.output / process.log_path.name
    for truck in TRUCKS:
        cluster.get_credentials("truck", truck)
    add_packet_filter("slow_link", [f"ip saddr {SLOW_ADDRESS} limit rate over 3 mbytes/second drop"])
    mount_ext4(directory / "trucks", "20G")
    cluster.start_servers()
    recorder = Recorder(cluster, archive)
    recorder.start_thread(recorder.serve_webhook)
    for index, truck in enumerate(AGENT_TRUCKS + BULK_TRUCKS):
        agent = cluster.create_agent(
            'spool.settle_time = "300ms"\nrule = [{pattern = "*.log*", follow = true}, '
            '{pattern = "urgent*", priority = 5}]\n', truck, parent=directory / "trucks",
            arguments=["--interface", f"modem=127.0.1.{index + 1}"])
        agent.log_path, agent.address = options.output / f"{truck}.log", f"127.0.1.{index + 1}"
        agent.rotation_event = threading.Event()
        add_packet_filter(f"agent_link_{index}", [f"ip saddr {agent.address} limit rate over 2 mbytes/second drop"])
        recorder.agents.append(agent.start_process())
    time.sleep(1)
    clients = [recorder.start_thread(*call) for call in [
        *[(recorder.run_sender, index) for index in range(2)],
        *[(recorder.run_growing_sender, True)] * 2,
        *[(recorder.run_growing_sender, False)] * options.large_files,
        *[(recorder.run_agent_writer, agent) for agent in recorder.agents[:options.agents]],
        *[(recorder.run_bulk_writer, recorder.agents[-1]), (recorder.run_bulk_reader,)] * len(BULK_TRUCKS),
        *[(recorder.run_aged_sender, index) for index in range(2)], (recorder.run_aged_eraser,), (recorder.run_orders,),
        *[(recorder.run_chunk_sender,)] * 3 * options.large_files,
        *[(recorder.run_reader,)] * (2 if options.light else 6), *[(recorder.run_remover,)] * 2, *[(recorder.run_cases,)] * 2,
        *[(recorder.run_expiry_race,)] * (2 if options.light else 6),
        (recorder.run_follower,), (recorder.run_rule_changes,), (recorder.run_cursor_reader,)]]
    injector = FaultInjector(recorder, options, TRUCKS)
    time.sleep(options.duration if options.control else 4)
    for thread in [recorder.start_thread(injector.run_faults, kinds.split(","))
                   for kinds in ([] if options.control else options.faults)]:
        thread.join()
    recorder.is_running = False
    injector.end_faults(RECOVERY_TIMEOUT_S)
    recorder.faults_ended.set()
    for thread in clients:
        thread.join()
    injector.wait_for_repair(RECOVERY_TIMEOUT_S, is_final=True)
    recorder.read_final_state()
    injector.record_crashes(cluster.servers + recorder.agents)
    for server in cluster.servers:
        (options.output / f"{server.name}.metrics").write_text(json.dumps(server.get_metrics(), indent=0))
    status = cluster.run_admin_command("status")
    (options.output / "status.txt").write_bytes(status.stdout + status.stderr)
    if recorder.errors:
        raise RuntimeError("\n".join(recorder.errors))
    violation_count, summary = check_file(options.output / "history.jsonl")
    return violation_count > 0, summary


run_isolated(run_scenario)
