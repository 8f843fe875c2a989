"""A client's segmentation offload, and the firewall of its host."""

import json

import pytest

from harness import wait_until
from harness.streams import SERVER_V4, SERVER_V6, Topology, Transfer

pytestmark = pytest.mark.privileged

BLOCK_SIZE = 8_000_000
HOSTS = pytest.mark.parametrize("host", [SERVER_V4, SERVER_V6], ids=["ipv4", "ipv6"])


def add_chain(namespace, name, hook, rules):
    namespace.run_command("nft", f"table inet test {{ chain {name} {{ "
                                 f"type filter hook {hook} priority 0; {rules}; }}; }}")


def add_counter(namespace, name, hook, match):
    """Returns a function that reads the number of matching packets."""
    namespace.run_command("nft", f"table inet test {{ counter {name} {{}}; }}")
    add_chain(namespace, name, hook, f"{match} counter name {name}")
    return lambda: json.loads(namespace.run_command(
        "nft", "--json", "list", "counter", "inet", "test", name)
    )["nftables"][-1]["counter"]["packets"]


def add_aggregate_counter(topology):
    """veth passes an offloaded frame on without splitting it."""
    return add_counter(topology.router, "aggregates", "prerouting", "meta length > 1500")


def open_topology(testbed, host):
    topology = Topology(testbed, link_count=1, has_ipv6=host == SERVER_V6)
    if host == SERVER_V6:
        topology.client.run_ip("-4 address flush dev eth0")
    return topology


def start_transfer(topology, host=SERVER_V4):
    listener = topology.start_haul_listener(host)
    return Transfer(topology.start_haul_client(host=host), listener)


def send_until(transfer, is_done, description):
    def send_block():
        transfer.send_bytes(BLOCK_SIZE)
        return is_done()
    wait_until(send_block, description)


@HOSTS
def test_offload_works_behind_a_rejecting_stateful_firewall(testbed, host):
    topology = open_topology(testbed, host)
    count_aggregates = add_aggregate_counter(topology)
    count_invalid = add_counter(topology.client, "untracked_replies", "prerouting",
                                "meta l4proto tcp ct state invalid")
    add_chain(topology.client, "input", "input",
              "ct state established,related accept; meta l4proto tcp reject with tcp reset")
    transfer = start_transfer(topology, host)
    send_until(transfer, lambda: count_aggregates() > 200, "offloaded frames")
    assert count_invalid() == 0
    transfer.finish()


@HOSTS
@pytest.mark.parametrize("hook", ["output", "postrouting"])
def test_new_drop_rule_blocks_an_offloaded_stream(testbed, host, hook):
    topology = open_topology(testbed, host)
    count_aggregates = add_aggregate_counter(topology)
    transfer = start_transfer(topology, host)
    send_until(transfer, lambda: count_aggregates() > 200, "offloaded frames")
    add_chain(topology.client, "block", hook, "meta l4proto tcp drop")
    count_leaks = add_counter(topology.router, "leaks", "prerouting",
                              "iifname client0 meta l4proto tcp")
    transfer.write_bytes(60_000)
    transfer.client.wait_for_log("a rule of this host's firewall drops the packets")
    assert count_leaks() == 0

    topology.client.run_command("nft", "flush ruleset")
    transfer.send_bytes(BLOCK_SIZE)
    aggregate_count = count_aggregates()
    transfer.send_bytes(3 * BLOCK_SIZE)
    assert count_aggregates() == aggregate_count
    transfer.finish()


def test_rule_that_rewrites_applies_to_every_packet(testbed):
    topology = open_topology(testbed, SERVER_V4)
    add_chain(topology.client, "rewrite", "postrouting", "ip dscp set cs1")
    count_unchanged = add_counter(topology.router, "unchanged", "prerouting",
                                  "iifname client0 meta l4proto tcp ip dscp != cs1")
    transfer = start_transfer(topology)
    transfer.send_bytes(5 * BLOCK_SIZE)
    transfer.finish()
    assert count_unchanged() == 0


@pytest.mark.parametrize("commands", [
    ["link set eth0 gso_max_segs 1"],
    ["link set eth0 down", "link set eth0 name wwan0 up", "route add default via 10.1.0.1"],
], ids=["gso_max_segs", "modem"])
def test_link_without_offload_shows_the_firewall_every_packet(testbed, commands):
    topology = open_topology(testbed, SERVER_V4)
    for command in commands:
        topology.client.run_ip(command)
    count_packets = add_counter(topology.client, "sent", "output", "meta l4proto tcp")
    transfer = start_transfer(topology)
    transfer.send_bytes(5 * BLOCK_SIZE)
    transfer.finish()
    assert count_packets() > 5 * BLOCK_SIZE / 1500


@pytest.mark.kernel_mptcp
@HOSTS
def test_kernel_accepts_the_segments_of_offloaded_frames(testbed, host):
    topology = open_topology(testbed, host)
    count_aggregates = add_aggregate_counter(topology)
    # The router splits the frames and computes their checksums, and the server verifies them.
    topology.router.run_command("ethtool", "--offload", "server", "tx", "off")
    topology.server.run_command("ethtool", "--offload", "eth0", "rx", "off")
    listener = topology.start_kernel_listener(host)
    transfer = Transfer(topology.start_haul_client(host=host), listener)
    send_until(transfer, lambda: count_aggregates() > 200, "offloaded frames")
    transfer.finish()
    counters = topology.server.read_counters()
    assert counters["MPTcpExtMPCapableACKRX"] == 1
    assert not any(counters[name] for name in (
        "TcpInCsumErrors", "MPTcpExtDataCsumErr", "MPTcpExtDSSNotMatching",
        "MPTcpExtDSSNoMatchTCP", "MPTcpExtInfiniteMapRx"))
