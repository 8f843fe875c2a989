"""Thousands of slow trucks on servers that share one processor."""

import json
import os

import pytest

from harness import wait_until
from harness.ingest_tier import IngestTier

TRUCK_COUNT = 3000
MIN_ADMITTED_COUNT = 128  # On each server.


@pytest.mark.exclusive
def test_slow_trucks_take_turns_on_saturated_servers_and_recover(testbed):
    processors = sorted(os.sched_getaffinity(0))
    if len(processors) < 4:
        pytest.skip("the load generator needs three processors of its own")
    try:
        os.sched_setaffinity(0, processors[:1])
        tier = IngestTier(testbed, "", server_count=3)
        os.sched_setaffinity(0, processors[1:])
        load = testbed.start_haul(
            "load", "--json", "--network", "udp", "--server", ",".join(tier.addresses),
            "--ca-dir", testbed.authority_directory, "--threads", min(len(processors) - 1, 7),
            "--trucks", TRUCK_COUNT, "--connections", TRUCK_COUNT,
            "--busy-connections", TRUCK_COUNT, "--truck-mbit", 0.5, "--paced", "--rtt-ms", 60,
            "--file-size", "2MB", "--file-rate", 0, "--duration", 70, "--drain", 0)
        assert load.wait(400) == 0, load.describe()
    finally:
        os.sched_setaffinity(0, processors)
    summary = json.loads(load.read_stdout().splitlines()[-1])
    assert tier.sum_metric("preemptions_total") > 3 * MIN_ADMITTED_COUNT
    # A file fails after 61 s without a commit.
    assert summary["failed_file_count"] == 0, summary
    # In a collapse, each truck reopens dozens.
    assert summary["reopened_connection_count"] < 4 * TRUCK_COUNT, summary
    wait_until(lambda: tier.sum_metric("waiting_trucks") == 0, "the end of every wait")
