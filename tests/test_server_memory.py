"""A server with the least `limits.memory`, under many trucks."""

import time

import pytest

from harness import wait_until, write_random_file
from harness.ingest_tier import IngestTier, list_uploads

MEMORY_LIMIT = 64 << 20
TRUCK_COUNT = 2000
LINK = {"rate_mbit": 0.1, "rtt_ms": 20, "queue_ms": 500}
SIZE_BEFORE_STALL = 250_000  # What both links carry in 10 s.
MAX_GROWTH = 1.1 * MEMORY_LIMIT  # See docs/configuration.md.


# The stall is timed from each truck's first packet, but uploads start once all are connected. If a
# loaded host takes 19 s for that, half of the trucks lose the link before they can stripe. Above an
# RTT of 150 ms, trucks connect on that link also if the server then tells them to wait.
@pytest.mark.exclusive
def test_striping_trucks_with_a_stalled_link_all_finish_within_the_limit(testbed):
    tier = IngestTier(testbed, f"[limits]\nmemory = {MEMORY_LIMIT}\n")
    server = tier.servers[0]
    idle_memory = server.process.get_peak_memory()
    workload_path = testbed.write_workload({"paths": [
        {"name": "modem", **LINK},
        {"name": "stalled", **LINK, "rtt_ms": 160, "middleboxes": [{"type": "strip_options"}],
         "rate_steps": [{"at_s": 10, "rate_mbit": 0}]}]})
    testbed.start_haul(
        "load", "--network", "udp", "--server", server.address, "--threads", 2,
        "--ca-dir", testbed.authority_directory, "--trucks", TRUCK_COUNT,
        "--connections", TRUCK_COUNT, "--busy-connections", TRUCK_COUNT, "--duration", 600,
        "--workload", workload_path, "--file-size", "2MB")
    peak_memory = max_connection_count = 0

    def has_every_truck_passed_its_stall():
        nonlocal peak_memory, max_connection_count
        time.sleep(1)
        if tier.sum_metric("committed_bytes_total") < TRUCK_COUNT * SIZE_BEFORE_STALL:
            peak_memory = server.process.get_peak_memory()
            max_connection_count = max(max_connection_count, tier.sum_metric("connections"))
            return False
        return TRUCK_COUNT == len({upload["truck"] for upload in list_uploads(server)
                                   if upload["committed_offset"] > SIZE_BEFORE_STALL})
    wait_until(has_every_truck_passed_its_stall, "every truck to pass its stall", 300)
    assert max_connection_count > 1.5 * TRUCK_COUNT
    assert peak_memory - idle_memory < MAX_GROWTH


@pytest.mark.exclusive
def test_trucks_that_need_more_connections_than_the_limit_allows_stay_within_it(testbed):
    truck_count = 6000
    tier = IngestTier(testbed, f"[limits]\nmemory = {MEMORY_LIMIT}\n")
    server = tier.servers[0]
    idle_memory = server.process.get_peak_memory()
    link = LINK | {"rate_mbit": 0.05}
    workload_path = testbed.write_workload({"paths": [
        {"name": "modem", **link},
        {"name": "stripped", **link, "middleboxes": [{"type": "strip_options"}]}]})
    load = testbed.start_haul(
        "load", "--network", "udp", "--server", server.address, "--threads", 3,
        "--ca-dir", testbed.authority_directory, "--trucks", truck_count,
        "--connections", truck_count, "--busy-connections", truck_count, "--duration", 30,
        "--drain", 0, "--workload", workload_path, "--file-size", "2MB")
    assert load.wait(300) == 0, load.describe()
    assert tier.sum_metric("committed_bytes_total") > 0
    assert server.process.get_peak_memory() - idle_memory < MAX_GROWTH


# The 15 s timeout assumes that the packet thread gets its CPU time. See journal/admission.md.
@pytest.mark.exclusive
def test_slow_connections_that_fill_the_memory_do_not_stop_another_truck(testbed):
    tier = IngestTier(testbed, f"[limits]\nmemory = {MEMORY_LIMIT}\n")
    idle_memory = tier.servers[0].process.get_peak_memory()
    testbed.start_haul(
        "load", "--network", "udp", "--server", tier.servers[0].address, "--threads", 2,
        "--ca-dir", testbed.authority_directory, "--connections", 2000, "--busy-connections", 2000,
        "--truck-mbit", 0.05, "--loss", 0.05, "--rtt-ms", 100, "--file-size", "5MB",
        "--duration", 600)
    # In the first round of time slices, and several rounds later.
    for preemption_count in (200, 6000):
        wait_until(lambda: time.sleep(1) or tier.sum_metric("preemptions_total") > preemption_count,
                   f"{preemption_count} preemptions", 300)
        assert tier.sum_metric("waiting_trucks") > 0
        path = testbed.make_path("clip")
        write_random_file(path, 5_000_000)
        assert tier.start_send([path]).wait(15) == 0
    assert tier.servers[0].process.get_peak_memory() - idle_memory < MAX_GROWTH
