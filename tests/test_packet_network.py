"""The packet network while interfaces and addresses change, over veth links."""

import os
import re
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness.streams import SERVER_V4, SERVER_V6, Topology, Transfer, format_address

pytestmark = pytest.mark.privileged

MEGABYTE = 1_000_000


def start_transfer(topology, *arguments, host=SERVER_V4, listen_host=None):
    listener = topology.start_haul_listener(listen_host or host)
    return Transfer(topology.start_haul_client(*arguments, host=host), listener)


def read_configuration(namespace):
    return [namespace.run_ip(arguments) for arguments in ("-4 route show table all", "rule")]


@pytest.mark.parametrize("host", [SERVER_V4, SERVER_V6])
def test_named_interface_is_used_although_its_route_is_not_preferred(testbed, host):
    topology = Topology(testbed, has_ipv6=host == SERVER_V6)
    topology.client.set_sysctls({"net.ipv4.conf.all.rp_filter": 1})
    configuration = read_configuration(topology.client)
    transfer = start_transfer(topology, "--interface", "eth2", host=host)
    transfer.send_bytes(2 * MEGABYTE)
    assert read_configuration(topology.client) == configuration
    transfer.finish()
    assert topology.get_sent_bytes(2) > 2 * MEGABYTE
    assert topology.get_sent_bytes(0) < 10_000


def test_interface_with_a_route_only_in_a_policy_table_is_selected(testbed):
    topology = Topology(testbed, link_count=1)
    topology.client.run_ip("route delete default")
    topology.client.run_ip("route add default via 10.1.0.1 table 100")
    topology.client.run_ip("rule add from 10.1.0.2 table 100")
    transfer = start_transfer(topology)
    transfer.send_bytes(MEGABYTE)
    transfer.finish()


def test_client_starts_offline_and_follows_interfaces_and_addresses(testbed):
    topology = Topology(testbed, link_count=0)
    transfer = start_transfer(topology)
    transfer.client.wait_for_log("waiting")
    topology.add_client_link(0)
    transfer.send_bytes(MEGABYTE)

    topology.client.run_ip("link delete eth0")
    topology.add_client_link(1)
    transfer.send_bytes(MEGABYTE)

    topology.client.run_ip("address flush dev eth1")
    topology.client.run_ip("address add 10.1.1.77/24 dev eth1")
    topology.client.run_ip("route replace default via 10.1.1.1")
    transfer.send_bytes(MEGABYTE)

    topology.add_client_link(0)
    topology.router.run_ip("link set client1 down")
    transfer.send_bytes(MEGABYTE)
    transfer.finish()


def test_wildcard_listener_follows_a_new_address(testbed):
    topology = Topology(testbed, link_count=1)
    listener = topology.start_haul_listener("0.0.0.0")
    topology.server.run_ip("address add 10.2.0.9/24 dev eth0")
    transfer = Transfer(topology.start_haul_client(host="10.2.0.9"), listener)
    transfer.send_bytes(MEGABYTE)
    transfer.finish()


def test_wildcard_listener_does_not_answer_forwarded_packets(testbed):
    topology = Topology(testbed, link_count=1)
    router_listener = testbed.start_haul("pipe", "--plaintext", "--listen", "0.0.0.0:4450",
                                         namespace=topology.router)
    router_listener.wait_while_running(router_listener.read_stderr, "the listener")
    transfer = start_transfer(topology)
    transfer.send_bytes(MEGABYTE)
    transfer.finish()
    assert router_listener.is_running() and router_listener.read_stdout() == ""


def start_pipe_with_capabilities(testbed, namespace, capabilities, *arguments, **options):
    return testbed.start_process("pipe", ["setpriv", f"--bounding-set={capabilities}",
                                          testbed.binary, "pipe", "--plaintext", *arguments],
                                 namespace, **options)


@pytest.mark.parametrize("host", [SERVER_V4, SERVER_V6])
def test_cap_net_raw_is_sufficient_and_the_kernel_stays_silent(testbed, host):
    topology = Topology(testbed, has_ipv6=host == SERVER_V6)
    listener = start_pipe_with_capabilities(testbed, topology.server, "-all,+net_raw",
                                            "--listen", format_address(host))
    listener.wait_while_running(listener.read_stderr, "the listener")
    client = start_pipe_with_capabilities(testbed, topology.client, "-all,+net_raw",
                                          "--server", format_address(host), stdin=subprocess.PIPE)
    transfer = Transfer(client, listener)
    transfer.send_bytes(2 * MEGABYTE)
    for namespace in (topology.client, topology.server):
        assert namespace.read_counters()["TcpOutSegs"] == 0
    transfer.finish()


needs_tcx = pytest.mark.skipif(
    tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])) < (6, 6),
    reason="tcx needs Linux 6.6")


@needs_tcx
@pytest.mark.parametrize("host", [SERVER_V4, SERVER_V6])
def test_privileged_listener_keeps_only_its_packets_from_the_ip_layer(testbed, host):
    topology = Topology(testbed, link_count=1, has_ipv6=host == SERVER_V6)
    transfer = start_transfer(topology, host=host)
    transfer.send_bytes(2 * MEGABYTE)
    assert topology.server.read_counters()["TcpInSegs"] == 0
    other_client = testbed.start_haul("pipe", "--plaintext", "--server", format_address(host) + "1",
                                      namespace=topology.client, stdin=subprocess.PIPE)
    assert other_client.wait() == 75
    assert topology.server.read_counters()["TcpInSegs"] > 0
    transfer.finish()


def test_missing_capability_is_a_usage_error(testbed):
    client = start_pipe_with_capabilities(testbed, testbed.create_namespace("client"), "-all",
                                          "--server", "127.0.0.1:4450")
    assert client.wait() == 2
    assert "CAP_NET_RAW" in client.read_stderr()


def test_closed_port_is_refused(testbed):
    client = Topology(testbed).start_haul_client()
    assert client.wait() == 75
    assert "refused" in client.read_stderr()


@needs_tcx
def test_server_keeps_the_bypass_after_it_has_dropped_its_capabilities(testbed):
    topology = Topology(testbed, link_count=1)
    # CAP_DAC_OVERRIDE lets it use the test's private directories.
    capabilities = "+net_raw,+bpf,+net_admin,+dac_override"
    directory = Path(testbed.enter_context(tempfile.TemporaryDirectory()))
    directory.chmod(0o777)
    server = testbed.start_process("serve", [
        "setpriv", "--reuid=65534", "--regid=65534", "--clear-groups", f"--inh-caps={capabilities}",
        f"--ambient-caps={capabilities}", testbed.binary, "serve", "--listen",
        format_address(SERVER_V4), "--admin-listen", "127.0.0.1:7401", "--data-dir",
        directory / "data", "--state-dir", directory,
        "--credentials", testbed.get_credentials("server")],
        topology.server)
    server.wait_for_log("listening on")
    path = testbed.make_path("file")
    path.write_bytes(os.urandom(MEGABYTE))
    testbed.run_haul("send", "--server", format_address(SERVER_V4), "--credentials",
                     testbed.get_credentials("truck"), path, namespace=topology.client)
    assert topology.server.read_counters()["TcpInSegs"] == 0
    for task in Path(f"/proc/{server.pid}/task").iterdir():
        assert "CapPrm:\t0000000000002002\n" in (task / "status").read_text()
