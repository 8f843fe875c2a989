"""All hosts reboot while uploads have chunks in the archive, and two servers stay down."""

import pytest

from harness import wait_until
from harness.export_checks import write_files
from harness.ingest_tier import read_status
from harness.local_cluster import find_restart_evidence
from test_archive import run_get
from test_catalog import start_tier
from test_expected_failures import check_promise, poll_condition

SERVER_COUNT = 7


def list_stored_bytes(tier):
    return [read_status(server)["metrics"]["stored_bytes"] for server in tier.servers]


def find_replicas(tier, truck):
    """Sends a file named small, whose export must be delayed."""
    previous_sizes = list_stored_bytes(tier)
    tier.send_files(list(write_files(tier.testbed, {"small": 1000})), truck)

    def list_holders():
        holders = {server for server, size, previous_size
                   in zip(tier.servers, list_stored_bytes(tier), previous_sizes)
                   if size > previous_size}
        return len(holders) == 3 and holders
    return wait_until(list_holders, f"three copies of the file of {truck}")


@pytest.mark.parametrize("has_trigger", [False, True])
def test_chunks_of_an_unavailable_truck_stop_no_other_truck(testbed, has_trigger):
    """Without the trigger, the file is too small for chunks."""
    stub, tier = start_tier(testbed, SERVER_COUNT, settings="commit_through_archive = true")
    tier.wait_for_metric("chunks_ready", SERVER_COUNT)
    stub.get_delay_s = lambda request: 300 * (request.method == "PUT"
                                              and request.key.startswith("truck-"))
    replicas = find_replicas(tier, "truck-1")
    candidates = ((truck, find_replicas(tier, truck) - replicas)
                  for truck in (f"truck-{index}" for index in range(2, 30)))
    truck, other_servers = next(entry for entry in candidates if len(entry[1]) >= 2)
    dead_servers = [server for server in tier.servers if server in other_servers][:2]
    tier.addresses = [dead_servers[0].address]  # Only a replica writes chunks.
    tier.send_files(list(write_files(testbed, {"clip.mp4": 3_000_000 if has_trigger else 5000})),
                    truck)
    assert has_trigger == any(key.startswith(".haul/chunks/") for key in list(stub.objects))
    evidence_paths = [find_restart_evidence(server.process.pid) for server in tier.servers]
    tier.kill()
    for path in evidence_paths:
        path.unlink()
    stub.get_delay_s = lambda request: 0
    servers = [server for server in tier.servers if server not in dead_servers]
    for server in servers:
        server.start()
    check_promise(poll_condition(lambda: run_get(servers[0], "small").returncode == 0, 20),
                  "get fails, although the three replicas of truck-1 are running")
