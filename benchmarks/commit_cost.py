#!/usr/bin/env python3
"""Compares replication with commits through the archive: real agents, three servers and MinIO.

Each truck drains a queue of the fleet's files over a link with a rate limit. Prints one JSON line
for each run. HAUL_BINARY selects another build. See journal/archive-commits.md.
"""

import argparse
import collections
import json
import math
import random
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path
from urllib.parse import unquote

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness import wait_until  # noqa: E402
from harness.agents import Agent  # noqa: E402
from harness.export_targets import S3Target  # noqa: E402
from harness.ingest_tier import IngestTier, list_uploads, read_status  # noqa: E402
from harness.processes import Event, read_cpu_seconds  # noqa: E402
from harness.s3_proxy import S3Proxy  # noqa: E402
from harness.testbed import Testbed  # noqa: E402
from harness.uploads import Route  # noqa: E402

# Trucks by Mbit/s. They send about 56, 22 and 22% of the bytes.
DEFAULT_MIX = "50x0.5,5x2,1x10"
# As `haul load` draws them: the cumulative share of the files, and their smallest and largest size.
SIZE_CLASSES = [(0.80, 10e3, 5e6), (0.85, 5e6, 30e6), (1.0, 30e6, 80e6)]
DOLLARS_PER_ZONE_BYTE = 20e-12
DOLLARS_PER_CPU_SECOND = 0.0425 / 3600
DOLLARS_PER_REQUEST = {"PUT": 5e-6, "POST": 5e-6, "LIST": 5e-6, "GET": 0.4e-6, "HEAD": 0.4e-6,
                       "DELETE": 0.0}
OUTAGE_S = 30
TIMEOUT_S = 300


def draw_file_size(generator: random.Random) -> int:
    fraction = generator.random()
    _, low, high = next(entry for entry in SIZE_CLASSES if fraction < entry[0])
    return int(math.exp(generator.uniform(math.log(low), math.log(high))))


def draw_queues(queue_sizes: list[int], seed: int) -> list[list[int]]:
    """A file that exceeds one queue continues as a file of the next, so that small files keep their
    share of the bytes. The run then has more files per byte than a fleet."""
    generator = random.Random(seed)
    queues: list[list[int]] = []
    remaining_size = 0
    for queue_size in queue_sizes:
        queues.append([])
        while (room := queue_size - sum(queues[-1])) > 0:
            remaining_size = remaining_size or draw_file_size(generator)
            queues[-1].append(min(room, remaining_size))
            remaining_size -= queues[-1][-1]
    return queues


class Run:
    def __init__(self, testbed: Testbed, options: argparse.Namespace, uses_chunks: bool) -> None:
        self.options = options
        self.minio = S3Target(testbed)
        self.request_counts: collections.Counter[tuple[str, str]] = collections.Counter()
        proxy = S3Proxy(self.minio)
        proxy.before_response = self._delay_response
        self.tier = IngestTier(
            testbed, f"[export]\ncommit_through_archive = {json.dumps(uses_chunks)}\n"
            + self.minio.get_config().replace(self.minio.url, proxy.url), 3)
        self.rates = [float(rate) * 125_000 for group in options.mix.split(",")
                      for count, rate in [group.split("x")] for _ in range(int(count))]
        self.queues = draw_queues([int(rate * options.duration) for rate in self.rates],
                                  options.seed)
        self.agents = [self._create_agent(testbed, index) for index in range(len(self.rates))]
        self.totals: collections.Counter[str] = collections.Counter()

    def _delay_response(self, method: str, path: str) -> None:
        is_listing = method == "GET" and "prefix=" in path
        # Only chunks are deleted in batches here.
        subject = ("chunks" if ".haul/chunks" in unquote(path) or "?delete" in path
                   else "metadata" if ".haul/" in unquote(path) else "export")
        self.request_counts[subject, "LIST" if is_listing else method] += 1
        time.sleep(self.options.latency_ms / 1000)

    def _create_agent(self, testbed: Testbed, index: int) -> Agent:
        route = Route(testbed, self.tier.servers[0],
                      ["--network", "udp", "--server", ",".join(self.tier.addresses),
                       "--interface", f"modem=127.0.1.{index % 250 + 1}"])
        agent = Agent(route, f"link.modem.rate_limit = {int(self.rates[index])}\n",
                      testbed.get_credentials("truck", f"truck-{index}"))
        agent.start()
        return agent

    def add_totals(self, server_index: int, sign: int = 1) -> None:
        server = self.tier.servers[server_index]
        metrics = read_status(server)["metrics"]
        io_counters = dict(line.split(": ") for line
                           in Path(f"/proc/{server.process.pid}/io").read_text().splitlines())
        values = {"zone": metrics["cluster_sent_bytes_total"],
                  "disk": int(io_counters["write_bytes"]),
                  "cpu": read_cpu_seconds(server.process.pid),
                  "chunked": metrics["cluster_chunked_bytes_total"],
                  **{f"replicated_{cause}": count
                     for cause, count in metrics["cluster_replicated_bytes_total"].items()}}
        self.totals.update({name: sign * value for name, value in values.items()})

    def fill_spools(self) -> None:
        for agent, sizes in zip(self.agents, self.queues):
            agent.run_control("pause")
            for index, size in enumerate(sizes):
                agent.add_file(f"{index:04}.mp4", size, age_s=3600 - index)

    def inject_fault(self) -> None:
        if self.options.fault == "outage":
            self.minio.process.send_signal(signal.SIGSTOP)
        elif self.options.fault == "wipe":
            server = self.tier.servers[0]
            self.add_totals(0)
            server.process.kill()
            shutil.rmtree(server.data_directory)
            server.start()

    def drain_spools(self) -> tuple[list[float], list[float]]:
        """Returns the seconds until each file, and each queue, was saved."""
        start_times = []
        for agent in self.agents:
            agent.run_control("resume")
            start_times.append(time.monotonic())
        pending = {agent.spool / name: index for index, agent in enumerate(self.agents)
                   for name in agent.hashes}
        file_times_s, queue_times_s = [], [0.0] * len(self.agents)
        fault_time, outage_end_time = start_times[0] + self.options.duration / 2, math.inf
        while pending:
            now = time.monotonic()
            assert now < start_times[0] + self.options.duration + TIMEOUT_S, f"unsaved: {pending}"
            if now >= fault_time:
                self.inject_fault()
                fault_time, outage_end_time = math.inf, now + OUTAGE_S
            if now >= outage_end_time:
                self.minio.process.send_signal(signal.SIGCONT)
            for path in [path for path in pending if not path.exists()]:
                index = pending.pop(path)
                queue_times_s[index] = now - start_times[index]
                file_times_s.append(queue_times_s[index])
            time.sleep(0.02)
        self.minio.process.send_signal(signal.SIGCONT)
        return sorted(file_times_s), queue_times_s

    def check_archive(self) -> None:
        expected = sorted(sha256 for agent in self.agents for sha256 in agent.hashes.values())
        uploads = list_uploads(self.tier.servers[0])
        assert sorted(self.minio.fetch_sha256(upload["export_key"])
                      for upload in uploads) == expected, "the objects differ from the files"

    def measure(self) -> Event:
        self.fill_spools()
        for index in range(3):
            self.add_totals(index, -1)
        self.request_counts.clear()
        file_times_s, queue_times_s = self.drain_spools()
        wait_until(lambda: self.tier.sum_metric("stored_bytes") == 0
                   and not self.minio.list_chunk_keys()
                   and all(upload["export_key"] for upload in list_uploads(self.tier.servers[0])),
                   "the exports, and the deletion of the chunks", TIMEOUT_S)
        for index in range(3):
            self.add_totals(index)
        size = sum(sum(sizes) for sizes in self.queues)
        dollars = {"traffic": self.totals["zone"] * DOLLARS_PER_ZONE_BYTE,
                   "processors": self.totals["cpu"] * DOLLARS_PER_CPU_SECOND}
        requests = {}
        for (subject, method), count in sorted(self.request_counts.items()):
            requests[f"{subject} {method}"] = count
            dollars[subject] = dollars.get(subject, 0) + DOLLARS_PER_REQUEST[method] * count
        self.check_archive()
        excess_sizes = [agent.get_link_bytes()["modem"] - sum(sizes)
                        for agent, sizes in zip(self.agents, self.queues)]
        return {
            "gigabytes": round(size / 1e9, 3), "file_count": len(file_times_s),
            "zone_bytes_per_byte": round(self.totals["zone"] / size, 3),
            "disk_bytes_per_byte": round(self.totals["disk"] / size, 3),
            "cpu_s_per_gb": round(self.totals["cpu"] / size * 1e9, 1),
            "dollars_per_tb": {name: round(value / size * 1e12, 2) for name, value
                               in (dollars | {"total": sum(dollars.values())}).items()},
            "requests": requests,
            "byte_shares": {name: round(value / size, 3) for name, value in self.totals.items()
                            if value and name.startswith(("chunked", "replicated"))},
            "mean_drain_s": round(sum(queue_times_s) / len(queue_times_s), 2),
            "max_drain_s": round(max(queue_times_s), 2),
            "p99_saved_s": round(file_times_s[int(0.99 * (len(file_times_s) - 1))], 2),
            "link_bytes_per_byte": round(1 + sum(excess_sizes) / size, 4),
            "max_excess_link_s": round(max(
                excess / rate for excess, rate in zip(excess_sizes, self.rates)), 1),
            "max_excess_link_mb": round(max(excess_sizes) / 1e6, 1)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("designs", nargs="+", choices=["replication", "chunks"])
    parser.add_argument("--mix", default=DEFAULT_MIX, help="COUNTxMBIT, separated by commas")
    parser.add_argument("--duration", type=float, default=600, help="seconds of each queue")
    parser.add_argument("--latency-ms", type=float, default=0, help="added to each request")
    parser.add_argument("--fault", choices=["wipe", "outage"],
                        help=f"halfway, wipe a server or stop the archive for {OUTAGE_S} s")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    for design in options.designs:
        with tempfile.TemporaryDirectory() as directory, Testbed(Path(directory)) as testbed:
            result = Run(testbed, options, design == "chunks").measure()
        print(json.dumps({"design": design} | result), flush=True)


if __name__ == "__main__":
    main()
