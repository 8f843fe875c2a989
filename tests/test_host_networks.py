"""Hosts with firewalls, several addresses, host names, NAT64 and other programs' connections."""

import re
import shutil
import subprocess
import sys

import pytest

from harness import Route
from harness.agents import Agent
from harness.files import write_random_file
from harness.ingest_tier import IngestTier
from harness.mounts import make_hosts_wrapper
from harness.namespaces import SEARCH_PATH
from harness.processes import wait_until
from harness.streams import PORT, SERVER_V4, SERVER_V6, Topology, Transfer, format_address

pytestmark = pytest.mark.privileged

PUBLIC_V4 = "100.64.0.7"
REJECT_RULES = "ct state established,related accept; meta l4proto tcp reject with tcp reset;"


def add_chain(namespace, hook, rules):
    namespace.run_command("nft", f"table inet filter {{ chain {hook} {{ "
                                 f"type filter hook {hook} priority 0; {rules} }}; }}")


def start_pipe(testbed, namespace, *arguments, wrapper=()):
    process = testbed.start_process(
        "pipe", [*wrapper, testbed.binary, "pipe", "--plaintext", *arguments], namespace,
        stdin=subprocess.PIPE)
    if "--listen" in arguments:
        process.wait_for_log("listening")
    return process


def start_nat64_gateway(testbed, router, prefix):
    """Tayga translates to PUBLIC_V4, since RFC 6052 excludes private addresses."""
    config_path = testbed.make_path("tayga.conf")
    config_path.write_text("tun-device nat64\nipv4-addr 10.64.0.1\nipv6-addr 2001:db8:3::1\n"
                           f"prefix {prefix}/96\ndynamic-pool 10.64.0.0/24\n")
    command = [shutil.which("tayga", path=SEARCH_PATH), "--config", config_path]
    router.run_command(*command, "--mktun")
    router.run_ip("link set nat64 up")
    for destination in (f"{prefix}/96", "10.64.0.0/24"):
        router.run_ip(f"route add {destination} dev nat64")
    forward_to_server(router, PUBLIC_V4)
    testbed.start_process("tayga", [*command, "--nodetach"], router)


def forward_to_server(router, address):
    router.run_command(
        "nft", "table ip nat { chain prerouting { type nat hook prerouting priority 0; "
               f"ip daddr {address} dnat to {SERVER_V4}; }}; }}")


def transfer_megabyte(client, listener):
    transfer = Transfer(client, listener)
    transfer.send_bytes(1_000_000)
    transfer.finish()


def test_raw_ip_modems_work_behind_a_rejecting_firewall_and_strict_rp_filter(testbed):
    truck, server = testbed.create_namespace("truck"), testbed.create_namespace("server")
    emulator = testbed.start_tun_emulator({"paths": [{"name": "a"}, {"name": "b"}]}, truck, server)
    truck.set_sysctls({"net.ipv4.conf.all.rp_filter": 1})
    add_chain(truck, "input", REJECT_RULES)
    address = format_address(emulator.servers[0])
    for interface in ("a", "b"):
        listener = start_pipe(testbed, server, "--listen", address)
        transfer_megabyte(start_pipe(testbed, truck, "--server", address, "--interface", interface),
                          listener)


def start_udp_pipe_under_strict_rp_filter(testbed, wrapper=()):
    """The kernel routes to the server through eth0, so it drops the replies on eth1."""
    topology = Topology(testbed, link_count=2)
    topology.client.set_sysctls({"net.ipv4.conf.all.rp_filter": 1})
    address = format_address(SERVER_V4)
    listener = start_pipe(testbed, topology.server, "--network", "udp", "--listen", address)
    client = start_pipe(testbed, topology.client, "--network", "udp", "--server", address,
                        wrapper=wrapper)
    return topology, Transfer(client, listener)


def test_udp_network_uses_every_link_under_strict_rp_filter(testbed):
    topology, transfer = start_udp_pipe_under_strict_rp_filter(testbed)
    transfer.send_bytes(100_000)
    add_chain(topology.router, "forward", "iifname client0 drop;")
    transfer.send_bytes(1_000_000)
    transfer.finish()
    assert "rp_filter" not in transfer.client.read_stderr()


def test_unprivileged_udp_client_names_the_rp_filter_that_drops_its_replies(testbed):
    _, transfer = start_udp_pipe_under_strict_rp_filter(
        testbed, ["setpriv", "--bounding-set", "-net_raw"])
    transfer.send_bytes(100_000)
    transfer.client.wait_for_log("net.ipv4.conf.eth1.rp_filter=2")
    transfer.finish()


def test_server_with_the_bypass_works_behind_a_rejecting_firewall(testbed):
    topology = Topology(testbed)
    add_chain(topology.server, "input", REJECT_RULES)
    listener = topology.start_haul_listener()
    transfer_megabyte(topology.start_haul_client(), listener)


def test_udp_server_names_the_firewall_rule_that_it_needs(testbed):
    topology = Topology(testbed)
    listener = start_pipe(testbed, topology.server, "--network", "udp",
                          "--listen", format_address(SERVER_V4))
    [rule] = re.findall("`(.*)`", listener.wait_for_log("`"))
    add_chain(topology.server, "input", f"{rule}; {REJECT_RULES} reject;")
    transfer_megabyte(topology.start_haul_client("--network", "udp"), listener)


def test_server_without_the_bypass_names_the_firewall_rule_that_it_needs(testbed):
    topology = Topology(testbed)
    rule = f"tcp dport {PORT} accept"
    add_chain(topology.client, "input", REJECT_RULES)
    add_chain(topology.server, "input", f"{rule}; {REJECT_RULES}")
    listener = start_pipe(testbed, topology.server, "--listen", format_address(SERVER_V4),
                          wrapper=["setpriv", "--bounding-set", "-bpf,-sys_admin,-net_admin"])
    listener.wait_for_log(rule)
    transfer_megabyte(topology.start_haul_client(), listener)


def test_local_firewall_that_drops_output_is_reported(testbed):
    topology = Topology(testbed, link_count=1)
    add_chain(topology.client, "output", "meta l4proto { tcp, udp } drop;")
    for network in ("packet", "udp"):
        client = topology.start_haul_client("--timeout", 1, "--network", network)
        assert client.wait() == 75
        assert client.read_stderr().count("cannot send on eth0: Operation not permitted") == 1


@pytest.mark.parametrize("host", [SERVER_V4, SERVER_V6])
def test_source_address_is_that_of_the_kernels_route(testbed, host):
    topology = Topology(testbed, link_count=1, has_ipv6=True)
    topology.client.set_sysctls({"net.ipv6.conf.eth0.use_tempaddr": 2})
    for prefix in ("169.254.7.7/16 scope link", "10.1.0.3/24", "2001:db8:1::3/64 mngtmpaddr",
                   "fd00::2/64"):
        topology.client.run_ip(f"address add {prefix} dev eth0")
    assert "2001:db8:1:" in topology.client.run_ip("address show dev eth0 temporary")
    topology.client.run_ip("route replace default via 10.1.0.1 src 10.1.0.3 metric 1")
    words = topology.client.run_ip(f"route get {host}").split()
    family = "ip6" if ":" in host else "ip"
    add_chain(topology.router, "forward",
              f"iifname client0 {family} saddr != {words[words.index('src') + 1]} drop;")
    listener = topology.start_haul_listener(host)
    transfer_megabyte(topology.start_haul_client(host=host), listener)


def test_host_name_with_a_dead_address_and_a_public_one_behind_nat(testbed):
    topology = Topology(testbed)
    forward_to_server(topology.router, "203.0.113.7")
    listener = topology.start_haul_listener()
    wrapper = make_hosts_wrapper(testbed, "203.0.113.6 ingest.test\n203.0.113.7 ingest.test")
    transfer_megabyte(start_pipe(testbed, topology.client, "--server", f"ingest.test:{PORT}",
                                 wrapper=wrapper), listener)


def test_agent_reaches_the_other_servers_at_their_public_aliases(testbed):
    topology = Topology(testbed, link_count=1)
    forward_to_server(topology.router, PUBLIC_V4)
    add_chain(topology.router, "forward", "ct status dnat accept; drop;")
    tier = IngestTier(testbed, "", 3, alias_host=PUBLIC_V4, namespace=topology.server,
                      host=SERVER_V4)
    first, _, last = tier.servers
    arguments = ["--network", "udp", "--server", first.address.replace(SERVER_V4, PUBLIC_V4)]
    agent = Agent(Route(testbed, last, arguments, topology.client))
    agent.add_file("before", 1000)
    agent.start()
    agent.wait_until_empty()
    first.process.kill()
    agent.add_file("after", 1000)
    agent.wait_until_empty()
    agent.run_control("resume")  # Syncs the state.
    agent.process.kill()
    agent.add_file("after a restart", 1000)
    agent.start()
    agent.wait_until_empty(20)
    assert agent.fetch_stored_hashes() == agent.hashes


def test_send_resolves_a_host_name_again_after_a_failure(testbed):
    namespace = testbed.create_namespace("host")
    port = testbed.start_server(namespace=namespace).address.split(":")[1]
    sender = testbed.start_process("send", [
        *make_hosts_wrapper(testbed, ""), testbed.binary, "send", __file__, "--network", "udp",
        "--server", f"ingest.test:{port}", "--credentials", testbed.get_credentials("truck")],
        namespace)
    sender.wait_for_log("cannot resolve")
    make_hosts_wrapper(testbed, "127.0.0.1 ingest.test")
    assert sender.wait() == 0, sender.describe()


@pytest.mark.parametrize("first_hosts", ["", "127.0.0.2 peer.test"])
def test_pipe_resolves_a_host_name_again_until_it_reaches_the_listener(testbed, first_hosts):
    namespace = testbed.create_namespace("host")
    listener = start_pipe(testbed, namespace, "--network", "udp", "--listen", f"127.0.0.1:{PORT}")
    client = start_pipe(testbed, namespace, "--network", "udp", "--server", f"peer.test:{PORT}",
                        wrapper=make_hosts_wrapper(testbed, first_hosts))

    def has_tried():
        lines = namespace.run_command("grep", "^Udp:", "/proc/net/snmp").splitlines()
        counters = dict(zip(*map(str.split, lines)))
        return "cannot resolve" in client.read_stderr() or counters["NoPorts"] != "0"

    client.wait_while_running(has_tried, "the first attempt")
    make_hosts_wrapper(testbed, "127.0.0.1 peer.test")
    transfer_megabyte(client, listener)


def test_pipe_fails_temporarily_if_its_host_name_never_resolves(testbed):
    client = start_pipe(testbed, testbed.create_namespace("host"), "--network", "udp", "--server",
                        f"peer.test:{PORT}", "--timeout", "0.5",
                        wrapper=make_hosts_wrapper(testbed, ""))
    assert client.wait() == 75
    assert 'cannot resolve "peer.test" within 0.5 s' in client.read_stderr()


@pytest.mark.parametrize("prefix", ["64:ff9b::", "2001:db8:64::"])
def test_ipv6_only_truck_reaches_an_ipv4_server_through_nat64(testbed, prefix, network):
    topology = Topology(testbed, link_count=2, has_ipv6=True)
    for index in range(2):
        topology.client.run_ip(f"-4 address flush dev eth{index}")
    topology.server.run_ip("-6 address flush dev eth0")
    start_nat64_gateway(testbed, topology.router, prefix)
    server = testbed.start_server(network=network, namespace=topology.server, host=SERVER_V4)
    path = testbed.make_path("clip")
    expected = write_random_file(path, 5_000_000, 1)
    # Only a prefix other than the well-known one needs the discovery of RFC 7050.
    hosts = "" if prefix == "64:ff9b::" else f"{prefix}192.0.0.170 ipv4only.arpa."
    sender = testbed.start_process("send", [
        *make_hosts_wrapper(testbed, hosts), testbed.binary, "send", path, "--network", network,
        "--server", server.address.replace(SERVER_V4, PUBLIC_V4),
        "--credentials", testbed.get_credentials("truck")], topology.client)
    assert sender.wait() == 0, sender.describe()
    assert server.fetch_sha256(path.name) == expected


def test_server_does_not_reset_a_service_on_another_pair_of_its_addresses_and_ports(testbed):
    namespace = testbed.create_namespace("server")
    config_path = testbed.directory / "server.toml"
    config_path.write_text('additional_listen = ["127.0.0.2:443"]')
    testbed.start_server("--config", config_path, network="packet", namespace=namespace)
    assert namespace.run_command(sys.executable, "-c", """
import socket, time
service = socket.create_server(("127.0.0.1", 443))
client = socket.create_connection(("127.0.0.1", 443))
time.sleep(0.3)
client.send(b"intact")
print(service.accept()[0].recv(6).decode())""") == "intact\n"


@pytest.mark.parametrize("host", [SERVER_V4, SERVER_V6])
def test_one_icmp_message_ends_the_search_for_the_path_mtu(testbed, host):
    topology = Topology(testbed, link_count=1, has_ipv6=True)
    topology.segment_client_frames()
    topology.router.run_ip(f"route add {host} dev server mtu lock 1400")
    length = "ip6 length 1360" if ":" in host else "ip length 1400"
    add_chain(topology.router, "forward", f"{length} counter;")
    listener = topology.start_haul_listener(host)
    transfer = Transfer(topology.start_haul_client(host=host), listener)
    wait_until(lambda: transfer.send_bytes(100_000) or "packets 0 " not in
               topology.router.run_command("nft", "list ruleset"), "a packet of 1400 bytes", 20)
    transfer.finish()
    counts = topology.router.run_command("nstat", "-saz", "IpFragFails", "Icmp6OutPktTooBigs")
    assert sum(int(line.split()[1]) for line in counts.splitlines()[1:]) == 1
