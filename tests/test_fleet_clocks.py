"""Orders and renewals when much time passes, or a clock is ahead."""

import json
import os
import shutil
import time

import pytest

from harness import wait_until
from harness.agents import Agent
from harness.fault_cluster import FAKETIME_LIBRARY
from harness.monitoring import MonitoredServer, start_monitored_cluster
from harness.uploads import Route
from test_fleet_control import wait_for_truck

pytestmark = pytest.mark.skipif("HAUL_BINARY" in os.environ,
                                reason="sanitizers allow no preloaded library")


def restart_server(server, monkeypatch, clock_offset):
    assert server.process.stop() == 0
    with monkeypatch.context() as environment:
        environment.setenv("LD_PRELOAD", str(FAKETIME_LIBRARY))
        environment.setenv("FAKETIME", clock_offset)
        environment.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
        environment.setenv("FAKETIME_FORCE_MONOTONIC_FIX", "0")
        server.start()
    server.wait_for_metric("ready")


def test_request_outlives_a_clock_that_was_far_ahead(testbed, monkeypatch):
    server = MonitoredServer(testbed)
    assert server.run_admin("request", "--truck", "truck-1", "clip.mp4").returncode == 0
    restart_server(server, monkeypatch, "+40d")
    assert "clip.mp4" not in server.run_admin("fleet requests").stdout
    restart_server(server, monkeypatch, "+0d")
    assert "pending" in server.run_admin("fleet requests").stdout


def test_slow_peer_reopens_no_expired_request(testbed, monkeypatch):
    servers = start_monitored_cluster(testbed, is_routable=False)
    assert servers[0].run_admin("request", "--truck", "truck-1", "clip.mp4").returncode == 0
    for server, offset in zip(servers, ("+32d", "+27d", "+32d")):
        restart_server(server, monkeypatch, offset)
    for server in servers:
        wait_until(lambda: server.run_admin("fleet requests").returncode == 0, "a majority")
        assert json.loads(server.run_admin("fleet requests", "--json").stdout)["state"] == "expired"


def test_stopped_server_outvotes_no_clock(testbed, monkeypatch):
    first, second, third = start_monitored_cluster(testbed, is_routable=False)
    assert third.run_admin("request", "--truck", "truck-1", "clip.mp4").returncode == 0
    for server in (first, second):
        restart_server(server, monkeypatch, "+45d")
    for server in (second, third):
        wait_until(lambda: "clip.mp4" not in server.run_admin("fleet requests").stdout,
                   "the majority of fast clocks")
    assert first.process.stop() == 0
    for server in (second, third):
        wait_until(lambda: server.run_admin("fleet requests").returncode == 75, "the refusal")


@pytest.mark.parametrize("may_repeat", [True, pytest.param(False, marks=pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="known issue"))])
def test_configuration_outranks_a_postdated_one_that_a_restore_has_lost(testbed, monkeypatch,
                                                                        may_repeat):
    server = MonitoredServer(testbed)
    agent = Agent(Route(testbed, server, ["--network", "udp", "--server", server.address]))
    agent.start()
    config_path = testbed.make_path("fleet.toml")

    def set_configuration(priority):
        config_path.write_text(f'rule = [{{pattern = "*", priority = {priority}}}]\n')
        result = server.run_admin("fleet configure", config_path)
        assert result.returncode == 0, result.stderr

    def wait_for_document(predicate):
        wait_for_truck(server, lambda truck: predicate(truck["documents"]["fleet_configuration"]))

    restart_server(server, monkeypatch, "+30m")
    set_configuration(1)
    wait_for_document(lambda document: document["state"] == "applied")
    assert agent.process.stop() == 0
    shutil.rmtree(server.data_directory / "documents")
    server.process.kill()
    (server.data_directory / "trucks").unlink(missing_ok=True)
    server.start()
    server.wait_for_metric("ready")
    set_configuration(2)
    agent.start()
    wait_for_document(lambda document: document["state"] == "pending" and document["error"])
    if not may_repeat:
        pytest.fail("the first configuration after the restore stays pending")
    set_configuration(2)
    wait_for_document(lambda document: document["state"] == "applied")


def break_document_directory(server):
    path = server.data_directory / "documents"
    shutil.rmtree(path, ignore_errors=True)
    path.write_text("")
    return path


def configure_fleet(server, text):
    path = server.testbed.make_path("fleet.toml")
    path.write_text(text)
    return server.run_admin("fleet configure", path)


def start_connected_agent(testbed, server):
    agent = Agent(Route(testbed, server, ["--network", "udp", "--server", server.address]))
    agent.start()
    wait_until(lambda: agent.run_control()["control_server"], "the control connection")
    return agent


def check_configuration_is_applied(server, agent):
    result = configure_fleet(server, 'spool.settle_time = "4s"')
    assert result.returncode == 0
    version = result.stdout.split()[2].rstrip(";")
    agent.wait_for_log(f"applied the fleet_configuration version={version}")


def test_unsynced_configuration_does_not_hide_a_later_one_from_a_slower_clock(testbed, monkeypatch):
    server = MonitoredServer(testbed)
    restart_server(server, monkeypatch, "+10m")
    agent = start_connected_agent(testbed, server)
    path = break_document_directory(server)
    assert configure_fleet(server, 'spool.settle_time = "3s"').returncode == 75
    # A request needs no sync, and the truck receives all of its available orders with it.
    assert server.run_admin("request", "--truck", "truck-1", "clip.mp4").returncode == 75
    agent.wait_for_log("received the request")
    assert agent.process.stop() == 0
    restart_server(server, monkeypatch, "+0m")
    path.unlink()
    agent.start()
    check_configuration_is_applied(server, agent)


def test_server_that_cannot_sync_a_confirmed_configuration_delivers_it(testbed):
    server = start_monitored_cluster(testbed, is_routable=False)[0]
    agent = start_connected_agent(testbed, server)
    wait_until(lambda: server.run_admin("fleet configuration").returncode == 0, "a majority")
    break_document_directory(server)
    check_configuration_is_applied(server, agent)


def test_old_listing_does_not_replace_one_from_a_fast_clock(testbed, monkeypatch):
    servers = fast, running, stopped = start_monitored_cluster(testbed, is_routable=False)
    agent = Agent(Route(testbed, fast, ["--network", "udp", "--server", fast.address]),
                  'rule = [{pattern = "*.mp4", on_request = true}]\n')
    agent.start()
    arguments = ["list", "--truck", "truck-1", "--on-truck"]
    assert fast.run_admin(*arguments, "--refresh").returncode == 0
    listing_name = "listings/" + b"truck-1".hex()
    wait_until((stopped.data_directory / listing_name).exists, "the copy of the first listing")
    assert agent.process.stop() == 0
    restart_server(fast, monkeypatch, "+2h")
    assert stopped.process.stop() == 0
    agent.add_file("waiting.mp4", 10)
    agent.start()
    wait_until(lambda: "waiting.mp4" in running.run_admin(*arguments, "--refresh").stdout,
               "the second listing")
    assert agent.process.stop() == 0
    stopped.start()
    stopped.wait_for_metric("ready")
    for server in servers:
        assert "waiting.mp4" in server.run_admin(*arguments).stdout


def test_renewal_names_a_forgotten_truck_whose_certificate_has_expired(testbed):
    server = MonitoredServer(testbed)
    testbed.run_haul("credentials", "issue", "--dir", testbed.authority_directory, "--role",
                     "truck", "--name", "truck-1", "--days", 30,
                     "--output", testbed.make_path("truck"))
    arguments = ["fleet", "renew", *server.get_admin_arguments(),
                 "--dir", testbed.authority_directory]
    assert "renewed 1 " in testbed.run_haul(*arguments).stdout
    result = testbed.run_haul(*arguments, wrapper=[
        "env", f"LD_PRELOAD={FAKETIME_LIBRARY}", "FAKETIME=+100d",
        "FAKETIME_DONT_FAKE_MONOTONIC=1"])
    assert result.returncode == 1 and "skipped 'truck-1'" in result.stdout
    assert "1 wait for their trucks" in result.stdout


@pytest.mark.parametrize("is_restarted", [False, True])
def test_step_of_a_truck_clock_expires_a_server_that_has_agreed_with_it(testbed, is_restarted):
    """The truck cannot tell this from the correction of a clock that an expired server shares."""
    testbed.run_haul("credentials", "issue", "--dir", testbed.authority_directory, "--role",
                     "server", "--name", "server-1", "--days", 5,
                     "--output", testbed.get_credentials("server")).check_returncode()
    server = testbed.start_server()
    agent = Agent(Route(testbed, server, ["--network", "udp", "--server", server.address]))
    clock_path = testbed.make_path("clock")
    wrapper = ["env", f"LD_PRELOAD={FAKETIME_LIBRARY}", f"FAKETIME_TIMESTAMP_FILE={clock_path}",
               "FAKETIME_NO_CACHE=1", "FAKETIME_DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1"]

    def set_clock(offset):
        staged_path = testbed.make_path("staged-clock")
        staged_path.write_text(offset)
        staged_path.rename(clock_path)

    set_clock("+0d")
    agent.add_file("first", 1000)
    agent.start(wrapper=wrapper)
    agent.wait_until_empty()
    set_clock("+10d")
    if is_restarted:
        assert agent.process.stop() == 0
        agent.start(wrapper=wrapper)
    else:
        time.sleep(1)  # For so long, an open connection relies on its last check.
    agent.add_file("second", 1000)
    wait_until(lambda: "expired" in str(agent.run_control()) or not agent.list_files(),
               "the refusal")
    assert agent.list_files() == {"second"}
    assert agent.process.stop() == 0
    set_clock("+0d")
    agent.start(wrapper=wrapper)
    agent.wait_until_empty()
