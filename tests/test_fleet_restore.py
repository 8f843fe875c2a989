"""Orders to a truck that has later ones than its restored servers."""

import json
import os
import shutil
import time

import pytest

from harness import wait_until
from harness.admin_api import call_api
from harness.agents import Agent
from harness.monitoring import MonitoredServer
from harness.ports import reserve_port
from harness.uploads import Route
from test_fleet_clocks import restart_server
from test_fleet_control import wait_for_document, wait_for_truck

pytestmark = pytest.mark.skipif("HAUL_BINARY" in os.environ,
                                reason="sanitizers allow no preloaded library")

KIND_ARGUMENTS = {"fleet_configuration": [], "truck_configuration": ["--truck", "truck-1"]}


def start_agent(testbed, server):
    agent = Agent(Route(testbed, server, ["--network", "udp", "--server", server.address]),
                  'rule = [{pattern = "*.mp4", on_request = true}]\n')
    agent.start()
    return agent


def set_configuration(server, kind, text):
    path = server.testbed.make_path("order.toml")
    path.write_text(text)
    wait_until(lambda: server.run_admin("fleet configuration").returncode == 0, "a majority")
    result = server.run_admin("fleet configure", *KIND_ARGUMENTS[kind], path)
    assert result.returncode == 0, result.stderr


def restart_without_orders(servers, deleted_paths=()):
    for server in servers:
        assert server.process.stop() == 0
        shutil.rmtree(server.data_directory / "documents", ignore_errors=True)
    for path in deleted_paths:
        path.unlink(missing_ok=True)
    for server in servers:
        server.start()
    for server in servers:
        server.wait_for_metric("ready")


@pytest.mark.parametrize("kind", KIND_ARGUMENTS)
def test_configuration_that_the_servers_lack_is_pending(testbed, kind):
    server = MonitoredServer(testbed)
    set_configuration(server, kind, 'spool.settle_time = "3s"')
    start_agent(testbed, server)
    version = wait_for_document(server, kind, "applied")["version"]
    restart_without_orders([server])
    documents = wait_for_truck(server, lambda truck: truck["documents"])["documents"]
    assert list(documents) == [kind]
    assert documents[kind]["state"] == "pending"
    assert documents[kind]["applied_version"] == version
    assert "set the configuration again" in server.run_admin("fleet status").stdout
    set_configuration(server, kind, "")
    assert wait_for_document(server, kind, "applied")["version"] > version


@pytest.mark.parametrize("kind", KIND_ARGUMENTS)
def test_non_replica_outranks_a_postdated_configuration(testbed, monkeypatch, kind):
    ports = {f"server-{number}": reserve_port() for number in range(1, 5)}
    map_path = testbed.make_path("map.json")
    map_path.write_text(json.dumps({"servers": [
        {"name": name, "listen": f"127.0.0.1:{port}", "peer": f"127.0.0.1:{reserve_port()}"}
        for name, port in ports.items()]}))
    servers = [MonitoredServer(testbed, "", "--cluster-map", map_path, name=name, port=port)
               for name, port in ports.items()]
    for server in servers:
        server.wait_for_metric("ready")
    for server in servers:
        restart_server(server, monkeypatch, "+30m")
    time.sleep(3)  # Exceeds the interval of the queries for the peers' clocks.
    set_configuration(servers[0], kind, 'spool.settle_time = "3s"')
    agent = start_agent(testbed, servers[0])
    version = wait_for_document(servers[0], kind, "applied")["version"]
    assert version / 1000 > time.time() + 600

    def has_local_report(server):
        page = call_api(server, "/v1/trucks", [("skip_server", name) for name in ports])
        return any(truck["documents"].get(kind, {}).get("applied_version") == version
                   for truck in page["trucks"])

    def wait_for_replicas():
        wait_until(lambda: sum(map(has_local_report, servers)) >= 3, "the report on three servers")

    wait_for_replicas()
    assert agent.process.stop() == 0
    for server in servers:
        # Only a replica fetches the truck's report again.
        restart_without_orders(servers, [server.data_directory / "trucks"])
        wait_for_replicas()
        set_configuration(server, kind, "")
        parameters = {"truck": "truck-1"} if KIND_ARGUMENTS[kind] else {}
        assert call_api(server, "/v1/configuration", parameters)["version"] > version
    agent.start()
    assert wait_for_document(servers[0], kind, "applied")["version"] > version


def test_refresh_outranks_a_postdated_order(testbed, monkeypatch):
    server = MonitoredServer(testbed)
    restart_server(server, monkeypatch, "+30m")
    start_agent(testbed, server)
    arguments = ["list", "--truck", "truck-1", "--on-truck", "--refresh"]
    assert server.run_admin(*arguments).returncode == 0
    version = call_api(server, "/v1/spool", {"truck": "truck-1"})["order_version"]
    restart_without_orders([server])
    assert server.run_admin(*arguments).returncode == 0
    assert call_api(server, "/v1/spool", {"truck": "truck-1"})["order_version"] > version


def test_refresh_accepts_no_listing_that_answers_a_lost_order(testbed, monkeypatch):
    server = MonitoredServer(testbed)
    restart_server(server, monkeypatch, "+30m")
    start_agent(testbed, server)
    arguments = ["list", "--truck", "truck-1", "--on-truck", "--refresh"]
    assert server.run_admin(*arguments).returncode == 0
    lost_version = call_api(server, "/v1/spool", {"truck": "truck-1"})["order_version"]
    restart_without_orders([server], [server.data_directory / "listings" / b"truck-1".hex()])
    assert server.run_admin(*arguments).returncode == 0
    assert call_api(server, "/v1/spool", {"truck": "truck-1"})["order_version"] > lost_version


def test_refresh_outranks_a_postdated_order_without_its_listing(testbed, monkeypatch):
    server = MonitoredServer(testbed)
    restart_server(server, monkeypatch, "+30m")
    start_agent(testbed, server)
    arguments = ["list", "--truck", "truck-1", "--on-truck"]
    assert server.run_admin(*arguments, "--refresh").returncode == 0
    restart_without_orders([server], [server.data_directory / "listings" / b"truck-1".hex()])
    wait_until(lambda: server.fetch_metrics()["connections"], "the agent's connection")
    call_api(server, "/v1/spool/refresh", {"truck": "truck-1"}, "POST")
    wait_until(lambda: server.run_admin(*arguments).returncode == 0, "a listing", timeout_s=5)
