"""The order of a truck's reports and listings after a delay, or a return to a snapshot."""

import contextlib
import json
import os
import select
import shutil
import signal
import socket
import threading
import time

import pytest

from harness import wait_until
from harness.admin_api import call_api
from harness.agents import Agent
from harness.fault_cluster import FAKETIME_LIBRARY
from harness.monitoring import MonitoredServer, start_monitored_cluster
from harness.releases import get_previous_binary
from harness.uploads import Route
from test_fleet_control import wait_for_truck


def create_agent(testbed, server, address=None):
    arguments = ["--network", "udp", "--server", address or server.address]
    return Agent(Route(testbed, server, arguments),
                 'rule = [{pattern = "*.mp4", on_request = true}]\n')


def list_spool_names(server):
    result = server.run_admin("list", "--json", "--truck", "truck-1", "--on-truck")
    return [json.loads(line)["name"] for line in result.stdout.splitlines()]


def wait_for_listing(server, names):
    wait_until(lambda: list_spool_names(server) == names, f"a listing of {names}")


def leave_delayed_listing(agent, start_delay):
    """Kills `agent` after it has sent a listing with "old.mp4", which `start_delay` delays."""
    time.sleep(8)  # The interval between listings.
    start_delay()
    agent.add_file("old.mp4", 10)
    time.sleep(8)
    agent.process.kill()


def apply_configuration(server):
    path = server.testbed.make_path("fleet.toml")
    path.write_text("")
    assert server.run_admin("fleet configure", "--truck", "truck-1", path).returncode == 0
    wait_until(lambda: is_configuration_applied(server), "the report of the configuration")


def is_configuration_applied(server):
    truck = wait_for_truck(server, bool)
    return truck["documents"]["truck_configuration"]["state"] == "applied"


@pytest.mark.parametrize("wrapper", [[], pytest.param(
    ["unshare", "--time", "--monotonic", 600], marks=pytest.mark.privileged)])
def test_delayed_listing_does_not_replace_a_later_one(testbed, wrapper):
    servers = paused_server, peer, _ = start_monitored_cluster(testbed, is_routable=False)
    agent = create_agent(testbed, paused_server)
    agent.start()
    wait_until((peer.data_directory / "listings" / b"truck-1".hex()).exists, "the first listing")
    leave_delayed_listing(agent, lambda: paused_server.process.send_signal(signal.SIGSTOP))
    agent = create_agent(testbed, peer)
    agent.add_file("new.mp4", 10)
    agent.start(wrapper=wrapper)
    wait_for_listing(peer, ["new.mp4"])
    time.sleep(3)  # The query that forwards the listing times out after 2 s.
    paused_server.process.send_signal(signal.SIGCONT)
    time.sleep(5)
    assert [list_spool_names(server) for server in servers] == [["new.mp4"]] * 3


@contextlib.contextmanager
def run_proxy(server, is_holding):
    """Yields its address. It queues the datagrams to `server` while `is_holding` is set."""
    host, port = server.address.rsplit(":", 1)
    is_stopped = threading.Event()

    def forward_datagrams(proxy):
        server_address, client_address, queue = (host, int(port)), None, []
        while not is_stopped.is_set():
            if select.select([proxy], [], [], 0.05)[0]:
                datagram, address = proxy.recvfrom(65536)
                if address == server_address:
                    proxy.sendto(datagram, client_address)
                else:
                    client_address = address
                    queue.append(datagram)
            while queue and not is_holding.is_set():
                proxy.sendto(queue.pop(0), server_address)

    with socket.socket(type=socket.SOCK_DGRAM) as proxy:
        proxy.bind((host, 0))
        thread = threading.Thread(target=forward_datagrams, args=[proxy])
        thread.start()
        try:
            yield f"{host}:{proxy.getsockname()[1]}"
        finally:
            is_stopped.set()
            thread.join()


def delay_listing(testbed, server, address, is_holding, wrapper=()):
    """Leaves the listing of a killed agent in the queue of the proxy at `address`."""
    agent = create_agent(testbed, server, address)
    agent.add_file("first.mp4", 10)
    agent.start(wrapper=wrapper)
    wait_for_listing(server, ["first.mp4"])
    leave_delayed_listing(agent, is_holding.set)


def test_new_connection_admits_no_delayed_listing(testbed):
    server, is_holding = MonitoredServer(testbed), threading.Event()
    with run_proxy(server, is_holding) as address:
        delay_listing(testbed, server, address, is_holding)
        agent = create_agent(testbed, server)
        path = agent.add_file("new.mp4", 10)
        agent.start()
        wait_for_listing(server, ["new.mp4"])
        assert agent.route.start_send(path).wait() == 0
        is_holding.clear()
        time.sleep(5)
        assert list_spool_names(server) == ["new.mp4"]


@pytest.mark.skipif(not FAKETIME_LIBRARY, reason="libfaketime is not installed")
@pytest.mark.parametrize("has_restart", [False, True])
def test_delayed_report_replaces_no_later_one_after_a_backward_step_of_the_truck(
        testbed, has_restart):
    servers = start_monitored_cluster(testbed, is_routable=False)
    arguments = [argument for server in servers for argument in ("--server", server.address)]
    agent = Agent(Route(testbed, servers[0], ["--network", "udp", *arguments]),
                  'rule = [{pattern = "*.mp4", on_request = true}]\n')
    offset_path = testbed.make_path("clock-offset")
    offset_path.write_text("+600\n")
    agent.start(wrapper=[
        "env", f"LD_PRELOAD={FAKETIME_LIBRARY}", f"FAKETIME_TIMESTAMP_FILE={offset_path}",
        "FAKETIME_NO_CACHE=1", "FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_FORCE_MONOTONIC_FIX=0"])
    wait_for_truck(servers[0], bool)
    time.sleep(10)  # The interval between reports.
    paused_server = max(servers, key=lambda server: server.fetch_metrics()["connections"])
    peer = next(server for server in servers if server is not paused_server)
    paused_server.process.send_signal(signal.SIGSTOP)
    old_path = agent.add_file("old.mp4", 10)
    time.sleep(8)
    offset_path.with_suffix(".new").write_text("+0\n")
    offset_path.with_suffix(".new").replace(offset_path)
    if has_restart:
        agent.process.kill()
    old_path.unlink()
    agent.add_file("new.mp4", 10)
    if has_restart:
        agent.start()
    apply_configuration(peer)
    wait_for_listing(peer, ["new.mp4"])
    time.sleep(3)  # The query that forwards the listing times out after 2 s.
    paused_server.process.send_signal(signal.SIGCONT)
    time.sleep(5)
    for server in servers:
        assert (list_spool_names(server), is_configuration_applied(server)) == (["new.mp4"], True)


@pytest.mark.privileged
def test_reports_continue_after_a_snapshot_of_an_earlier_boot(testbed):
    server = MonitoredServer(testbed)
    agent = create_agent(testbed, server)
    boot_id_path, snapshot_path = testbed.make_path("boot_id"), testbed.make_path("snapshot")
    names = []

    def start_in_boot(boot_id):
        names.append(f"{len(names)}.mp4")
        agent.add_file(names[-1], 10)
        boot_id_path.write_text(boot_id)
        agent.start(wrapper=[
            "unshare", "--mount", "sh", "-c",
            'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"', boot_id_path])
        wait_for_listing(server, names)

    start_in_boot("first")
    assert agent.process.stop() == 0
    shutil.copytree(agent.state_directory, snapshot_path, ignore=shutil.ignore_patterns("*.sock"))
    start_in_boot("second")
    assert agent.process.stop() == 0
    agent.state_directory = snapshot_path
    start_in_boot("first")
    apply_configuration(server)


def make_clock_wrapper(offset_seconds):
    """Advances the monotonic and the system clock, so a later start without it rewinds both."""
    return ["unshare", "--time", "--monotonic", offset_seconds, "env",
            f"LD_PRELOAD={FAKETIME_LIBRARY}", f"FAKETIME=+{offset_seconds}",
            "FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_FORCE_MONOTONIC_FIX=0"]


@pytest.mark.privileged
@pytest.mark.skipif(not FAKETIME_LIBRARY, reason="libfaketime is not installed")
def test_listings_and_reports_continue_after_a_recent_snapshot(testbed):
    servers = start_monitored_cluster(testbed, is_routable=False)
    agent = create_agent(testbed, servers[0])
    agent.add_file("a.mp4", 10)
    agent.start(wrapper=make_clock_wrapper(200))
    wait_for_listing(servers[0], ["a.mp4"])
    assert agent.process.stop() == 0
    agent.add_file("b.mp4", 10)
    agent.start()
    for server in servers:
        wait_for_listing(server, ["a.mp4", "b.mp4"])
    apply_configuration(servers[0])


@pytest.mark.privileged
@pytest.mark.skipif(not FAKETIME_LIBRARY, reason="libfaketime is not installed")
def test_listings_continue_after_a_delayed_one_from_before_a_snapshot(testbed):
    server, is_holding = MonitoredServer(testbed), threading.Event()
    with run_proxy(server, is_holding) as address:
        delay_listing(testbed, server, address, is_holding, make_clock_wrapper(3600))
        agent = create_agent(testbed, server)
        agent.add_file("a.mp4", 10)
        agent.start()
        wait_for_listing(server, ["a.mp4"])
        is_holding.clear()
        time.sleep(5)
        agent.add_file("b.mp4", 10)
        time.sleep(15)
        assert list_spool_names(server) == ["a.mp4", "b.mp4"]


@pytest.mark.privileged
@pytest.mark.parametrize("wrapper", [["unshare", "--time", "--monotonic", 3600], pytest.param(
    make_clock_wrapper(3600),
    marks=pytest.mark.skipif(not FAKETIME_LIBRARY, reason="libfaketime is not installed"))])
def test_replica_restores_nothing_from_before_a_snapshot_of_the_same_boot(testbed, wrapper):
    servers = server, _, stopped_server = start_monitored_cluster(testbed, is_routable=False)
    agent = create_agent(testbed, server)
    agent.add_file("a.mp4", 10)
    agent.start(wrapper=wrapper)
    wait_until((stopped_server.data_directory / "listings" / b"truck-1".hex()).exists,
               "the copy of the first listing")
    time.sleep(2)  # The report is forwarded, and the truck's date advances.
    assert (agent.process.stop(), stopped_server.process.stop()) == (0, 0)
    agent.add_file("b.mp4", 10)
    agent.start()
    wait_for_listing(server, ["a.mp4", "b.mp4"])
    apply_configuration(server)
    stopped_server.start()
    stopped_server.wait_for_metric("ready")
    for member in servers:
        assert list_spool_names(member) == ["a.mp4", "b.mp4"]
        assert is_configuration_applied(member)


def is_ordered(server):
    """Returns the marks of the report and of the listing."""
    return (wait_for_truck(server, bool)["ordered"],
            call_api(server, "/v1/spool", {"truck": "truck-1"})["ordered"])


@pytest.mark.privileged
def test_paused_server_hides_no_listing_from_after_a_snapshot(testbed):
    servers = paused_server, peer, _ = start_monitored_cluster(testbed, is_routable=False)
    agent = create_agent(testbed, paused_server)
    agent.add_file("first.mp4", 10)
    agent.start(wrapper=["unshare", "--time", "--monotonic", 3600])
    wait_for_listing(peer, ["first.mp4"])
    leave_delayed_listing(agent, lambda: paused_server.process.send_signal(signal.SIGSTOP))
    agent = create_agent(testbed, peer)
    agent.add_file("a.mp4", 10)
    agent.start()
    wait_for_listing(peer, ["a.mp4"])
    paused_server.process.send_signal(signal.SIGCONT)
    paused_server.wait_for_metric("ready")
    agent.add_file("b.mp4", 10)
    for server in servers:
        wait_for_listing(server, ["a.mp4", "b.mp4"])


def start_server_with_clock(testbed, monkeypatch, offset_seconds):
    """Returns the server, and a function that corrects its clock."""
    if "HAUL_BINARY" in os.environ or not FAKETIME_LIBRARY:
        pytest.skip("needs libfaketime, which sanitizers do not allow")
    server = MonitoredServer(testbed)
    offset_path = testbed.make_path("clock-offset")
    offset_path.write_text(f"+{offset_seconds}\n")
    assert server.process.stop() == 0
    with monkeypatch.context() as environment:
        for name, value in [("LD_PRELOAD", FAKETIME_LIBRARY), ("FAKETIME_NO_CACHE", 1),
                            ("FAKETIME_TIMESTAMP_FILE", offset_path),
                            ("FAKETIME_DONT_FAKE_MONOTONIC", 1),
                            ("FAKETIME_FORCE_MONOTONIC_FIX", 0)]:
            environment.setenv(name, str(value))
        server.start()
    server.wait_for_metric("ready")

    def correct_clock():
        offset_path.with_suffix(".new").write_text("+0\n")
        offset_path.with_suffix(".new").replace(offset_path)

    return server, correct_clock


@pytest.mark.privileged
def test_corrected_server_clock_hides_no_listing_from_after_a_snapshot(testbed, monkeypatch):
    server, correct_clock = start_server_with_clock(testbed, monkeypatch, 600)
    agent = create_agent(testbed, server)
    path = agent.add_file("old.mp4", 10)
    agent.start(wrapper=["unshare", "--time", "--monotonic", 3600])
    wait_for_listing(server, ["old.mp4"])
    assert agent.process.stop() == 0
    correct_clock()
    path.unlink()
    agent.add_file("new.mp4", 10)
    agent.start()
    wait_for_listing(server, ["new.mp4"])


def test_corrected_server_clock_admits_no_delayed_report(testbed, monkeypatch):
    server, correct_clock = start_server_with_clock(testbed, monkeypatch, 600)
    is_holding = threading.Event()
    with run_proxy(server, is_holding) as address:
        delay_listing(testbed, server, address, is_holding)
        correct_clock()
        agent = create_agent(testbed, server)
        agent.add_file("new.mp4", 10)
        agent.start()
        apply_configuration(server)
        wait_for_listing(server, ["new.mp4"])
        assert agent.process.stop() == 0  # It would repeat a hidden report.
        is_holding.clear()
        time.sleep(5)
        assert (list_spool_names(server), is_configuration_applied(server)) == (["new.mp4"], True)


def test_agent_outranks_a_second_one_that_has_stopped(testbed):
    server = MonitoredServer(testbed)
    agents = [create_agent(testbed, server) for _ in range(2)]
    for index, agent in enumerate(agents):
        agent.add_file(f"{index}.mp4", 10)
        agent.start()
        wait_for_listing(server, [f"{index}.mp4"])
    assert agents[1].process.stop() == 0
    apply_configuration(server)
    wait_for_listing(server, ["0.mp4"])
    wait_until(lambda: is_ordered(server) == (True, True), "a new session number")


def test_restarted_agent_reports_while_no_session_number_is_granted(testbed):
    server, *peers = start_monitored_cluster(testbed, is_routable=False)
    agent = create_agent(testbed, server)
    agent.add_file("a.mp4", 10)
    agent.start()
    wait_for_listing(server, ["a.mp4"])
    wait_until(lambda: is_ordered(server) == (True, True), "a session number")
    for process in [agent.process] + [peer.process for peer in peers]:
        assert process.stop() == 0
    agent.add_file("b.mp4", 10)
    listing_path = server.data_directory / "listings" / b"truck-1".hex()
    old_listing = listing_path.read_bytes()
    agent.start()
    wait_until(lambda: listing_path.read_bytes() != old_listing, "the provisional listing")
    for peer in peers:
        peer.start()
    wait_for_listing(peers[0], ["a.mp4", "b.mp4"])
    wait_until(lambda: is_ordered(server) == (True, True), "a new session number")


def test_reports_continue_through_a_downgrade_and_an_upgrade_of_the_agent(testbed, monkeypatch):
    server = MonitoredServer(testbed)
    agent, names = create_agent(testbed, server), []
    for binary, has_stamps in [(testbed.binary, True), (get_previous_binary(), False),
                               (testbed.binary, True)]:
        names.append(f"{len(names)}.mp4")
        agent.add_file(names[-1], 10)
        agent.state_directory = testbed.make_path("state")
        with monkeypatch.context() as context:
            context.setattr(testbed, "binary", binary)
            agent.start()
        wait_for_listing(server, names)
        wait_until(lambda expected=has_stamps: is_ordered(server) == (expected, expected),
                   f"ordered={has_stamps}")
        assert ("unordered" in server.run_admin("fleet status").stdout) != has_stamps
        assert agent.process.stop() == 0
