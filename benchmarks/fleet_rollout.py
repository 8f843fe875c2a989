#!/usr/bin/env python3
"""Times one configuration to a fleet of online trucks, and its effect on uploads.

Prints one JSON line. See docs/performance.md#operator-commands.
"""

import argparse
import itertools
import json
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness.ingest_tier import IngestTier  # noqa: E402
from harness.processes import Event, Process  # noqa: E402
from harness.testbed import Testbed  # noqa: E402

WARM_UP_S = 10
BASELINE_S = 20  # Before and after the minute of the rollout.
POLL_INTERVAL_S = 2
TIMEOUT_S = 600


def start_load(tier: IngestTier, truck_count: int, *arguments: object) -> Process:
    load = tier.testbed.start_haul(
        "load", "--json", "--network", "udp", "--server", ",".join(tier.addresses), "--threads", 2,
        "--ca-dir", tier.testbed.authority_directory, "--trucks", truck_count,
        "--connections", truck_count, "--duration", TIMEOUT_S, "--file-rate", 0, *arguments)
    load.wait_for_event("connected", timeout_s=TIMEOUT_S)
    return load


def roll_out_configuration(tier: IngestTier, truck_count: int) -> float:
    """Returns the seconds until `fleet status` shows it as applied on every truck."""
    path, server = tier.testbed.make_path("fleet.toml"), tier.servers[0]
    path.write_text("".join(f'[[rule]]\npattern = "camera-{index}/*.mp4"\npriority = 1\n'
                            for index in range(20)))
    start_time = time.monotonic()
    server.run_admin("fleet configure", path).check_returncode()
    # Listing every truck takes a CPU-second, so the last one by name is polled first.
    last_truck = max(f"load-{index}" for index in range(truck_count))
    for option, count in ((f"--truck {last_truck}", 1), ("", truck_count)):
        while True:
            status = server.run_admin(f"fleet status {option}").stdout
            if status.count(" applied ") >= count:
                break
            rollback_count = status.count(" rolled_back ")
            assert rollback_count == 0, f"{rollback_count} trucks rolled the configuration back"
            assert time.monotonic() < start_time + TIMEOUT_S, "some trucks have not applied it"
            time.sleep(POLL_INTERVAL_S)
    return time.monotonic() - start_time


def measure_rollout(testbed: Testbed, options: argparse.Namespace) -> Event:
    tier = IngestTier(testbed, "", options.servers)
    start_load(tier, options.trucks, "--subscribe", "--paths", 1)
    uploader = start_load(tier, options.busy_trucks, "--busy-connections", options.busy_trucks,
                          "--truck-prefix", "busy-", "--source-prefix", "127.128.0.0/16",
                          *options.load_arguments)

    def wait_for_bytes(elapsed_s: int) -> int:
        return int(uploader.wait_for_event(
            "progress", lambda event: event["elapsed_s"] == elapsed_s,
            timeout_s=TIMEOUT_S)["committed_bytes"])

    times = list(itertools.accumulate([WARM_UP_S, BASELINE_S, 60, BASELINE_S]))
    wait_for_bytes(times[1])
    rollout_s = 0 if options.control else roll_out_configuration(tier, options.trucks)
    before, during, after = ((wait_for_bytes(end) - wait_for_bytes(start)) * 8e-6 / (end - start)
                             for start, end in zip(times, times[1:]))
    return {"rollout_s": round(rollout_s, 1),
            "mbit_before_during_after": [round(rate, 1) for rate in (before, during, after)],
            "upload_loss_percent": round(100 - 200 * during / (before + after), 1)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trucks", type=int, default=12_000)
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--busy-trucks", type=int, default=100)
    parser.add_argument("--control", action="store_true", help="send no configuration")
    parser.add_argument("--directory", help="for the data; default: the temporary directory")
    parser.add_argument("load_arguments", nargs="*", default=["--truck-mbit", "2"],
                        help="after --, for the busy trucks' `haul load`")
    options = parser.parse_args()
    with (tempfile.TemporaryDirectory(dir=options.directory) as directory,
          Testbed(Path(directory)) as testbed):
        print(json.dumps(measure_rollout(testbed, options)))


if __name__ == "__main__":
    main()
