"""The trucks' reports and listings when servers are replaced or do not answer."""

import shutil
import signal

from harness import wait_until
from harness.admin_api import call_api
from harness.agents import Agent
from harness.generated_fleet import generate_healthy_trucks, start_fleet
from harness.ingest_tier import IngestTier, read_status
from harness.uploads import Route


def is_refilled(server):
    status = call_api(server, "/v1/status")
    return status["ready"] and not any(
        status["metrics"][name] for name in ("cluster_pending_repairs", "cluster_audit_running"))


def replace_servers(tier):
    """As docs/cluster.md describes."""
    for server in tier.servers:
        assert server.process.stop() == 0
        shutil.rmtree(server.data_directory)
        server.start()
        wait_until(lambda: all(map(is_refilled, tier.servers)), "the refill")


def test_rolling_replacement_keeps_silent_trucks(testbed):
    tier = start_fleet(testbed, generate_healthy_trucks(3000), 3)
    replace_servers(tier)
    assert [read_status(server)["metrics"]["trucks"] for server in tier.servers] == [3000] * 3


def test_rolling_replacement_keeps_the_listing_of_an_offline_truck(testbed):
    tier = IngestTier(testbed, "", 3)
    server = tier.servers[0]
    agent = Agent(Route(testbed, server, ["--network", "udp", "--server", server.address]),
                  'rule = [{pattern = "*.mp4", on_request = true}]\n')
    agent.add_file("incident.mp4", 10)
    agent.start()
    wait_until(lambda: all(any(each.data_directory.glob("listings/" + b"truck-1".hex()))
                           for each in tier.servers), "three copies of the listing")
    arguments = ["list", "--truck", "truck-1", "--on-truck"]
    assert "incident.mp4" in server.run_admin(*arguments, "--refresh").stdout
    assert agent.process.stop() == 0
    replace_servers(tier)
    assert "incident.mp4" in server.run_admin(*arguments).stdout


def test_list_of_trucks_is_unavailable_without_two_of_their_replicas(testbed):
    first, second, third = start_fleet(testbed, generate_healthy_trucks(1), 3).servers
    third.process.send_signal(signal.SIGSTOP)
    assert first.run_admin("fleet status").returncode == 0
    second.process.send_signal(signal.SIGSTOP)
    result = first.run_admin("fleet status")
    assert result.returncode == 75 and "truck-00000" in result.stdout
    assert first.run_admin("fleet renew", "--dir", testbed.authority_directory).returncode == 75
    assert not call_api(first, "/v1/trucks", {"skip_server": "server-1"})["complete"]


def test_configuration_without_a_server_is_refused(testbed):
    server, path = testbed.start_server(), testbed.make_path("fleet.toml")
    path.write_text("servers = []\n")
    result = server.run_admin("fleet configure", path)
    assert result.returncode == 2 and "at least one server" in result.stderr
    call_api(server, "/v1/configuration", {}, "PUT", 400, path.read_bytes())
