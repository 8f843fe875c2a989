"""The order of a truck's reports and listings after a delay, or a return to a snapshot."""

import contextlib
import json
import select
import shutil
import signal
import socket
import threading
import time

import pytest

from harness import wait_until
from harness.agents import Agent
from harness.fault_cluster import FAKETIME_LIBRARY
from harness.monitoring import MonitoredServer, start_monitored_cluster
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
    time.sleep(8)  # The interval between listings.
    paused_server.process.send_signal(signal.SIGSTOP)
    agent.add_file("old.mp4", 10)
    time.sleep(8)
    agent.process.kill()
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
    time.sleep(8)  # The interval between listings.
    is_holding.set()
    agent.add_file("old.mp4", 10)
    time.sleep(8)
    agent.process.kill()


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
    time.sleep(2)  # A sequence has the truck's date to about a second.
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
@pytest.mark.xfail(raises=AssertionError, strict=False,
                   reason="journal/bugs/snapshot_rewinds_report_sequence.md")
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
    make_clock_wrapper(3600), marks=[
        pytest.mark.skipif(not FAKETIME_LIBRARY, reason="libfaketime is not installed"),
        pytest.mark.xfail(raises=AssertionError, strict=True,
                          reason="journal/bugs/snapshot_rewinds_report_sequence.md")])])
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
