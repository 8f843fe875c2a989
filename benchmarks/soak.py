#!/usr/bin/python3
"""Runs a cluster with export, retention, holds and faults, and judges whether it levels off.

Exits with 1 after a wrong answer, or if a series grows. The run must last for about ten times
--max-age. It writes samples.jsonl and every process's log to OUTPUT_DIR. See journal/soak.md.
"""

import argparse
import collections
import concurrent.futures
import os
import random
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from fleet.monitor import scrape_metrics  # noqa: E402
from harness import Testbed, wait_until  # noqa: E402
from harness.etcd import Etcd  # noqa: E402
from harness.export_targets import S3Target  # noqa: E402
from harness.local_cluster import LocalCluster  # noqa: E402
from steady_state.auditor import Auditor  # noqa: E402
from steady_state.faults import LONG_LIVED_SERVER_COUNT, FaultInjector  # noqa: E402
from steady_state.samples import (  # noqa: E402
    SampleLog, judge_samples, measure_allocated_bytes, read_request_counts, sample_process)
from steady_state.trucks import AgentTruck, LoadRun  # noqa: E402

SERVER_COUNT = 5
AGENT_COUNT = 3
# Each round is one run of `haul load` with each fault once, so that rounds are comparable.
ROUND_DURATION_S = 120
FAULT_DURATIONS_S = (2, 10)
SAMPLE_INTERVAL_S = 7
AUDIT_INTERVAL_S = 45
RECOVERY_TIMEOUT_S = 300
CONFIG = """limits.memory = "{options.memory_mib}MiB"
cluster.export_delay = "20s"
[export]
catalog_delay = "{options.catalog_delay}s"
"""


class Soak:
    def __init__(self, testbed: Testbed, options: argparse.Namespace) -> None:
        os.environ["MINIO_PROMETHEUS_AUTH_TYPE"] = "public"
        self._options = options
        self._archive, etcd = S3Target(testbed), Etcd(testbed)
        config = CONFIG.format(options=options) + self._archive.get_config()
        self._cluster = LocalCluster(testbed, SERVER_COUNT, "--etcd", etcd.url, config=config)
        self._samples = SampleLog(testbed.directory / "samples.jsonl")
        self._auditor = Auditor(self._cluster, self._archive, self._samples, options.max_age)
        self._agents = [AgentTruck(self._cluster, f"agent-{index}", self._auditor.saved_files)
                        for index in range(AGENT_COUNT)]
        self._injector = FaultInjector(self._cluster, self._archive, etcd, options.seed)
        self._random = random.Random(options.seed)
        self._request_counts: collections.Counter[str] = collections.Counter()
        self._stop_request = threading.Event()

    def run_rounds(self) -> list[str]:
        """Returns the wrong answers. The first exception of any thread ends the run."""
        end_time = time.monotonic() + self._options.duration
        actions = [(self._sample_resources, SAMPLE_INTERVAL_S),
                   (self._auditor.audit_files, AUDIT_INTERVAL_S),
                   *((agent.write_generation, 0) for agent in self._agents)]
        with concurrent.futures.ThreadPoolExecutor(len(actions)) as executor:
            futures = [executor.submit(self._repeat_action, *action) for action in actions]
            try:
                while time.monotonic() < end_time and not any(future.done() for future in futures):
                    self._run_round()
            finally:
                self._stop_request.set()
        for future in futures:
            future.result()
        self._auditor.audit_files()
        print("files:", dict(self._auditor.ledger.counts))
        return self._auditor.ledger.errors

    def _repeat_action(self, action: Callable[[], None], interval_s: float) -> None:
        while not self._stop_request.wait(interval_s):
            action()

    def _run_round(self) -> None:
        options = self._options
        start_time = time.monotonic()
        load = LoadRun(self._cluster, ROUND_DURATION_S, "--trucks", options.trucks,
                       "--connections", options.trucks, "--file-rate", options.file_rate,
                       "--size-scale", options.size_scale, "--rtt-ms", 20,
                       "--seed", self._random.getrandbits(32))
        for index, inject_fault in enumerate(self._injector.faults):
            fault_time = start_time + 3 + index * ROUND_DURATION_S / len(self._injector.faults)
            time.sleep(max(0, fault_time - time.monotonic()))
            fault_time, duration_s = time.monotonic(), self._random.uniform(*FAULT_DURATIONS_S)
            inject_fault(duration_s)
            wait_until(self._is_ready, f"recovery from {inject_fault.__name__}", RECOVERY_TIMEOUT_S)
            self._samples.append("fault", {
                "fault": inject_fault.__name__, "duration_s": duration_s,
                "recovery_s": time.monotonic() - fault_time - duration_s})
        results = load.collect_results(self._auditor.saved_files)
        previous_counts = self._request_counts
        self._request_counts = self._injector.request_counts + read_request_counts(self._archive)
        request_counts = self._request_counts - previous_counts
        self._samples.append("round", results | {
            "requests_per_minute": request_counts.total() * 60 / (time.monotonic() - start_time),
            "request_counts": request_counts, "load_average": os.getloadavg()[0]})

    def _is_ready(self) -> bool:
        """Whether every server has caught up and has all its copies, as the next fault assumes."""
        time.sleep(0.5)
        statuses = map(self._cluster.read_status, self._cluster.servers)
        return all(status.get("ready") and not status["metrics"]["cluster_pending_repairs"]
                   for status in statuses)

    def _sample_resources(self) -> None:
        for index, server in enumerate(self._cluster.servers):
            directory = Path(server["data_dir"])
            values: dict[str, object] = {"metrics": scrape_metrics(server["metrics"])}
            if index < LONG_LIVED_SERVER_COUNT:
                values |= sample_process(server["pid"]) | {
                    "index_bytes": measure_allocated_bytes(directory, "index-*"),
                    "data_bytes": measure_allocated_bytes(directory)}
            self._samples.append(server["name"], values)
        for agent in self._agents:
            self._samples.append(agent.name, sample_process(agent.process.pid) | {
                "state_bytes": measure_allocated_bytes(agent.state_directory)})


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_dir", type=Path, metavar="OUTPUT_DIR")
    parser.add_argument("--judge", action="store_true", help="only judge the existing samples")
    parser.add_argument("--duration", type=float, default=3600, metavar="SECONDS")
    parser.add_argument("--max-age", type=int, default=360, metavar="SECONDS")
    parser.add_argument("--catalog-delay", type=int, default=120, metavar="SECONDS")
    parser.add_argument("--memory-mib", type=int, default=3072,
                        help="limits.memory; lower values fill the caches sooner")
    parser.add_argument("--trucks", type=int, default=200)
    parser.add_argument("--file-rate", type=float, default=20, help="files per second")
    parser.add_argument("--size-scale", type=float, default=0.01, help="as for haul load")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    errors = []
    if not options.judge:
        if options.output_dir.exists():
            parser.error(f"OUTPUT_DIR {options.output_dir} exists; expected a new path")
        with Testbed(options.output_dir.resolve()) as testbed:
            errors = Soak(testbed, options).run_rounds()
    errors += [f"not level: {name}" for name in judge_samples(options.output_dir / "samples.jsonl")]
    print(*errors or ["passed"], sep="\n")
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())
