"""Servers and trucks of the previous release are upgraded while they work."""

import shutil
import signal

import pytest

from harness import open_route
from harness.agents import Agent
from harness.fault_cluster import FaultCluster
from harness.releases import get_released_binary
from test_cluster_faults import run_checked_load


@pytest.mark.skipif(not shutil.which("etcd"), reason="etcd-server is not installed")
@pytest.mark.parametrize("has_old_clients", [True, False])
def test_uploads_continue_and_every_answer_is_right(testbed, has_old_clients):
    new_binary, old_binary = testbed.binary, get_released_binary("0.2.0")
    testbed.binary = old_binary
    cluster = FaultCluster(testbed, 4)
    testbed.binary = old_binary if has_old_clients else new_binary
    with run_checked_load(cluster) as load:
        testbed.binary = new_binary
        for member in cluster.members:
            with member.end_process(signal.SIGTERM):
                load.wait_for_uploads(3)
            cluster.wait_until_healthy()
            load.wait_for_every_truck()


def test_an_upgraded_agent_resumes_its_upload(testbed):
    route = open_route(testbed, "udp", {"paths": [{"name": "modem", "rate_mbit": 8}]})
    agent = Agent(route)
    agent.add_file("clip", 8_000_000)
    new_binary, testbed.binary = testbed.binary, get_released_binary("0.2.0")
    agent.start()
    agent.wait_for_commit()
    agent.process.kill()
    testbed.binary = new_binary
    [prefix] = agent.list_versions()
    assert not prefix["complete"]
    agent.start()
    agent.wait_until_empty()
    assert [version["upload_id"] for version in agent.list_versions()] == [prefix["upload_id"]]
    assert agent.fetch_stored_hashes() == agent.hashes
