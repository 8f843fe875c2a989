"""Example workloads on real TCP segments, through TUN devices."""

import json

import pytest

from harness import REPOSITORY_ROOT, run_workload, write_random_file
from harness.kernel import CompetingFlows, open_kernel_network
from harness.prefix_monitor import get_gap_limit_s


@pytest.mark.privileged
@pytest.mark.parametrize("name", [
    "underpass", "leaving_depot", "carrier_nat", "strict_firewalls", "resegmentation",
    "options_stripped", "options_stripped_late", "proxies", "corrupting_path", "mtu_black_hole",
    "hostile_handshakes", "forged_acknowledgements", "one_way_outage", "resizing_gateway",
    "traffic_management",
])
def test_upload_continues_through_faults(testbed, name):
    result = run_workload(testbed, REPOSITORY_ROOT / f"workloads/{name}.json", "packet")
    statistics = result.statistics
    assert result.is_intact
    assert result.longest_gap_s < get_gap_limit_s(statistics)
    fault_count = sum(
        path["downlink"]["outage_drops"] + path["uplink"]["outage_drops"]
        + path["uplink"]["mtu_drops"] + sum(box["actions"] for box in path["middleboxes"])
        for path in statistics["paths"])
    assert fault_count > 0


@pytest.mark.privileged
def test_upload_survives_a_total_outage_of_50_seconds(testbed):
    result = run_workload(testbed, REPOSITORY_ROOT / "workloads/long_outage.json", "packet")
    assert result.is_intact
    assert min(result.longest_gap_s, result.statistics["longest_gap_s"]) >= 49


@pytest.mark.privileged
def test_permanent_outage_is_a_temporary_failure_with_the_committed_offset(testbed):
    result = run_workload(testbed, REPOSITORY_ROOT / "workloads/no_coverage.json", "packet")
    assert result.exit_code == 75
    assert result.seconds > 60
    assert result.longest_gap_s > 59
    committed_offset = result.client.read_events("committed")[-1]["committed_offset"]
    assert result.client.read_events("failed")[0]["committed_offset"] == committed_offset > 0


@pytest.mark.privileged
@pytest.mark.parametrize("middleboxes", [
    [{"type": "nat"}, {"type": "rewrite_sequence"}, {"type": "split"}, {"type": "merge"},
     {"type": "drop_unseen_ack"}, {"type": "duplicate"}, {"type": "reorder"}],
    [{"type": "clamp_mss"}, {"type": "clamp_window"}, {"type": "block_after_hole"},
     {"type": "replay_cache"}, {"type": "proactive_ack"}],
    [{"type": "terminating_proxy", "buffer_bytes": 100_000}, {"type": "policer"}],
], ids=lambda middleboxes: middleboxes[0]["type"])
def test_kernel_tcp_crosses_stream_preserving_middleboxes(testbed, middleboxes):
    network = open_kernel_network(testbed, {"paths": [
        {"name": "modem", "rtt_ms": 10, "loss": 0.005, "middleboxes": middleboxes}]})
    path = testbed.make_path("upload.bin")
    sha256 = write_random_file(path, 1_000_000)
    network.start_receiver(is_multipath=False)
    upload = network.start_upload(path, is_multipath=False)
    assert upload.wait_for_event("completed")["sha256"] == sha256
    assert network.emulator.stop()["delivered_bytes"] >= 1_000_000


@pytest.mark.kernel_mptcp
def test_kernel_mptcp_uses_every_path_beside_a_competing_flow(testbed):
    workload = json.loads((REPOSITORY_ROOT / "workloads/three_paths.json").read_text())
    network = open_kernel_network(testbed, workload)
    network.enable_subflows()
    competitors = CompetingFlows(network, [{"path": "wifi", "congestion_control": "reno"}], False)
    path = testbed.make_path("upload.bin")
    sha256 = write_random_file(path, 15_000_000)
    network.start_receiver(is_multipath=True)
    upload = network.start_upload(path, is_multipath=True)
    assert upload.wait_for_event("completed")["sha256"] == sha256
    assert competitors.get_acknowledged_bytes()[0] > 100_000
    assert network.server.read_counters()["MPTcpExtMPJoinAckRx"] == 2
    assert network.emulator.stop()["delivered_bytes"] == pytest.approx(15_000_000, abs=100)
