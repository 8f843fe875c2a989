"""Reports, listings and requests when one server's clock is wrong."""

import json
import os
import time
from datetime import datetime

import pytest

from harness import wait_until
from harness.agents import Agent
from harness.fault_cluster import FAKETIME_LIBRARY
from harness.monitoring import MonitoredServer, start_monitored_cluster
from harness.ports import reserve_port
from harness.uploads import Route
from test_fleet_clocks import restart_server

pytestmark = pytest.mark.skipif("HAUL_BINARY" in os.environ,
                                reason="sanitizers allow no preloaded library")

LIST_ARGUMENTS = ["list", "--truck", "truck-1", "--on-truck"]


def restart_with_wrong_clock(server, monkeypatch, clock_offset):
    restart_server(server, monkeypatch, clock_offset)
    wait_until(lambda: "differs from the cluster's median" in server.process.read_stderr(),
               "the measurement of both peers' clocks")


def report_file(testbed, server, name, is_rebooted=False, state_directory=None):
    """Runs an agent until `server` has stored its first listing. Returns its state directory."""
    agent = Agent(Route(testbed, server, ["--network", "udp", "--server", server.address]),
                  'rule = [{pattern = "*.mp4", on_request = true}]\n')
    agent.add_file(name, 10)
    wrapper = []
    if is_rebooted:
        boot_id_path = testbed.make_path("boot_id")
        boot_id_path.write_text(name)
        wrapper = ["unshare", "--map-root-user", "--mount", "sh", "-c",
                   'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"', boot_id_path]
    agent.state_directory = state_directory or agent.state_directory
    agent.start(wrapper=wrapper)
    listing_path = server.data_directory / "listings" / b"truck-1".hex()
    wait_until(listing_path.exists, f"the listing of {name}")
    assert agent.process.stop() == 0
    return agent.state_directory


@pytest.mark.parametrize("has_correct_majority, is_rebooted, keeps_state", [
    pytest.param(True, True, False, marks=pytest.mark.privileged),
    (False, False, False),
    pytest.param(False, True, True, marks=pytest.mark.privileged),
    pytest.param(False, True, False, marks=pytest.mark.privileged)])
def test_listing_that_only_a_fast_server_has_does_not_replace_a_later_one(
        testbed, monkeypatch, has_correct_majority, is_rebooted, keeps_state):
    fast_server, *peers = start_monitored_cluster(testbed, is_routable=False)
    if has_correct_majority:
        restart_with_wrong_clock(fast_server, monkeypatch, "+10m")
    else:
        for server in (peers[1], fast_server):
            restart_server(server, monkeypatch, "+10m")
    for peer in peers:
        assert peer.process.stop() == 0
    state_directory = report_file(testbed, fast_server, "old.mp4")
    assert fast_server.process.stop() == 0
    for peer in peers:
        peer.start()
    report_file(testbed, peers[0], "new.mp4", is_rebooted, state_directory if keeps_state else None)
    time.sleep(3)  # The query that forwards the listing times out after 2 s.
    fast_server.start()
    fast_server.wait_for_metric("ready")
    wait_until(lambda: "new.mp4" in fast_server.run_admin(*LIST_ARGUMENTS).stdout,
               "the later listing")


@pytest.mark.parametrize("clock_offset", ["+10m", "+2h", "-10m"])
def test_peers_outvote_a_wrong_clock(testbed, monkeypatch, clock_offset):
    servers = start_monitored_cluster(testbed, is_routable=False)
    restart_with_wrong_clock(servers[0], monkeypatch, clock_offset)
    start_time = time.time()
    report_file(testbed, servers[0], "clip.mp4")
    for server in servers:
        output = wait_until(lambda server=server: server.run_admin("fleet status", "--json").stdout,
                            "the truck's status")
        contact_time = datetime.fromisoformat(json.loads(output)["last_contact"]).timestamp()
        assert start_time - 2 < contact_time < time.time() + 2


def test_request_is_dated_by_the_cluster_clock(testbed, monkeypatch):
    servers = start_monitored_cluster(testbed, is_routable=False)
    restart_with_wrong_clock(servers[0], monkeypatch, "-10m")
    start_time = time.time()
    assert servers[0].run_admin("request", "--truck", "truck-1", "clip.mp4").returncode == 0
    request = json.loads(servers[1].run_admin("fleet requests", "--json").stdout)
    creation_time_ms = int(request["id"], 16) >> 20
    assert creation_time_ms / 1000 > start_time - 2


def test_drained_servers_outvote_no_member(testbed, monkeypatch):
    entries = [{"name": f"server-{index}", "listen": f"127.0.0.1:{reserve_port()}",
                "peer": f"127.0.0.1:{reserve_port()}",
                "state": "active" if index < 3 else "drained"} for index in range(7)]
    map_path = testbed.make_path("map.json")
    map_path.write_text(json.dumps({"servers": entries}))
    servers = [MonitoredServer(testbed, "", "--cluster-map", map_path, name=entry["name"])
               for entry in entries[:3]]
    with monkeypatch.context() as environment:
        for entry in entries[3:]:
            testbed.get_credentials("server", entry["name"])
        environment.setenv("LD_PRELOAD", str(FAKETIME_LIBRARY))
        environment.setenv("FAKETIME", "+10m")
        environment.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
        environment.setenv("FAKETIME_FORCE_MONOTONIC_FIX", "0")
        for entry in entries[3:]:
            MonitoredServer(testbed, "", "--cluster-map", map_path, name=entry["name"])
    servers[0].wait_for_metric("ready")
    time.sleep(5)  # Exceeds the interval of the frames that carry the peers' clocks.
    assert servers[0].run_admin("request", "--truck", "truck-1", "clip.mp4").returncode == 0
    request = json.loads(servers[0].run_admin("fleet requests", "--json").stdout)
    assert (int(request["id"], 16) >> 20) / 1000 < time.time() + 2


def test_fast_server_keeps_and_delivers_requests(testbed, monkeypatch):
    server = start_monitored_cluster(testbed, is_routable=False)[0]
    assert server.run_admin("request", "--truck", "truck-1", "old.mp4").returncode == 0
    restart_with_wrong_clock(server, monkeypatch, "+60d")
    assert server.run_admin("request", "--truck", "truck-1", "new.mp4").returncode == 0
    assert server.run_admin("fleet requests").stdout.count("pending") == 2
    agent = Agent(Route(testbed, server, ["--network", "udp", "--server", server.address]),
                  'rule = [{pattern = "*.mp4", on_request = true}]\n')
    for name in ("old.mp4", "new.mp4"):
        agent.add_file(name, 10)
    agent.start()
    agent.wait_until_empty()


def test_requests_wait_for_a_majority_of_agreeing_clocks(testbed, monkeypatch):
    servers = fast_server, peer, slow_server = start_monitored_cluster(testbed, is_routable=False)
    assert peer.run_admin("request", "--truck", "truck-1", "clip.mp4").returncode == 0
    request_id = json.loads(peer.run_admin("fleet requests", "--json").stdout)["id"]
    restart_server(fast_server, monkeypatch, "+45d")
    restart_server(slow_server, monkeypatch, "-10m")
    for server in servers:
        wait_until(lambda server=server: server.run_admin("fleet configuration").returncode == 0,
                   "a majority")
        for command in [("fleet requests",), ("request", "--truck", "truck-1", "other.mp4"),
                        ("fleet cancel", "--truck", "truck-1", request_id)]:
            result = server.run_admin(*command)
            assert result.returncode == 75 and "clocks agree" in result.stderr
    agent = Agent(Route(testbed, peer, ["--network", "udp", "--server", peer.address]),
                  'rule = [{pattern = "*.mp4", on_request = true}]\n')
    agent.add_file("clip.mp4", 10)
    agent.start()
    wait_until(lambda: "clip.mp4" in peer.run_admin(*LIST_ARGUMENTS).stdout, "the listing")
    assert "received the request" not in agent.process.read_stderr()
    restart_server(slow_server, monkeypatch, "+0m")
    agent.wait_until_empty()
    for server in servers:
        wait_until(lambda server=server: "done" in server.run_admin("fleet requests").stdout,
                   "the completed request")
