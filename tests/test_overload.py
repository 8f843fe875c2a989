"""More trucks than the processors or the links of the servers can serve."""

import json
import os

import pytest

from harness import wait_until
from harness.ingest_tier import IngestTier

TRUCK_COUNT = 3000
FAST_TRUCK_COUNT = 750
MIN_COMMITTED_BYTES = 35_000_000  # A tenth of the capacity of the saturated link.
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


@pytest.mark.exclusive
@pytest.mark.privileged
def test_fast_trucks_keep_half_the_rate_of_a_saturated_link(testbed):
    """Three servers and their trucks share one bottleneck, which each byte crosses three times."""
    namespace = testbed.create_namespace("link")
    namespace.run_ip("link set lo mtu 1500")
    namespace.run_command("tc", *"qdisc add dev lo root tbf rate 450mbit burst 128k".split(),
                          "latency", "100ms")
    directory = testbed.make_path("cluster")
    cluster = testbed.start_haul("cluster", "up", "--servers", 3, "--threads", 1,
                                 "--dir", directory, namespace=namespace)
    cluster.wait_while_running(lambda: "is ready" in cluster.read_stdout(), "the cluster")
    # Without --ca-dir, all connections would contend for the epochs of one truck.
    load = testbed.run_haul(
        "load", "--json", "--cluster", directory / "cluster.json", "--ca-dir", directory / "ca",
        "--threads", 4, "--trucks", FAST_TRUCK_COUNT, "--connections", FAST_TRUCK_COUNT,
        "--busy-connections", FAST_TRUCK_COUNT, "--truck-mbit", 50, "--paced", "--rtt-ms", 60,
        "--file-size", "2MB", "--file-rate", 0, "--duration", 20, "--drain", 0, "--verify", 0,
        namespace=namespace, timeout_s=300)
    link_bytes = json.loads(namespace.run_command("tc", *"-s -j qdisc".split()))[0]["bytes"]
    summary = json.loads(load.stdout.splitlines()[-1])
    assert 3 * summary["committed_bytes"] > link_bytes / 2, summary
    assert summary["committed_bytes"] > MIN_COMMITTED_BYTES, summary


@pytest.mark.xfail(raises=AssertionError, reason="journal/bugs/slow_trucks_collapse_throughput.md")
@pytest.mark.parametrize("seed", [1007, 1039, 1059])
def test_simulated_slow_trucks_get_nine_tenths_of_the_capacity(testbed, seed):
    result = testbed.run_haul("stress", "overload", "--seed", seed, timeout_s=600)
    assert result.returncode == 0, result.stderr
