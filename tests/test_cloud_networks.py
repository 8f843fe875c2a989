"""Clusters behind 1:1 NAT and with host names in the map, as in docs/deployment.md."""

import json
import os

import pytest

from harness import Server, wait_until, write_random_file
from harness.etcd import Etcd
from harness.ingest_tier import read_status
from harness.mounts import make_hosts_wrapper

GATEWAY = "10.2.0.1"


class PrivateServer(Server):
    """Has a namespace of its own, and resolves names only from the network's hosts file."""

    def __init__(self, network, index, listens_on_any_address):
        testbed = network.testbed
        self.network, self.name = network, f"ingest-{index}"
        self.private_ip, self.public_ip = f"10.2.0.1{index}", f"198.51.100.{index}"
        super().__init__(testbed, network="packet", port=7400, thread_count=1,
                         host="0.0.0.0" if listens_on_any_address else self.private_ip,
                         namespace=testbed.create_namespace(self.name))
        self.arguments[self.arguments.index("--credentials") + 1] = (
            testbed.get_credentials("server", self.name))
        network.router.run_ip(f"link add {self.name} up master private type veth "
                              f"peer name eth0 netns {self.namespace.name}")
        self.namespace.run_ip("link set eth0 up")
        self.set_private_ip(self.private_ip)

    def set_private_ip(self, ip):
        self.private_ip = ip
        self.namespace.run_ip("-4 address flush dev eth0")
        self.namespace.run_ip(f"address add {ip}/24 dev eth0")
        self.namespace.run_ip(f"route add default via {GATEWAY}")

    def start(self):
        self.process = self.testbed.start_haul(
            "serve", *self.arguments, namespace=self.namespace, wrapper=self.network.hosts_wrapper,
            env=os.environ | {"RESOLV_MULTI": "on"})
        self.process.wait_while_running(lambda: self.process.is_listening(self.admin_port),
                                        "the admin listener")


class CloudNetwork:
    """Three servers on a bridge, and a truck with two links that reach only public addresses."""

    def __init__(self, testbed, listens_on_any_address=False):
        self.testbed = testbed
        self.hosts_wrapper = make_hosts_wrapper(testbed, "")
        self.router, self.truck = map(testbed.create_namespace, ("router", "truck"))
        self.router.set_sysctls({"net.ipv4.ip_forward": 1})
        self.router.run_ip("link add private address 02:00:00:00:00:01 up type bridge")
        self.router.run_ip(f"address add {GATEWAY}/24 dev private")
        for index in range(2):
            self.truck.connect_veth(f"eth{index}", f"10.1.{index}.2/24", self.router,
                                    f"truck{index}", f"10.1.{index}.1/24")
            self.truck.run_ip(f"route add default via 10.1.{index}.1 metric {index + 1}")
        self.servers = [PrivateServer(self, index, listens_on_any_address) for index in (1, 2, 3)]
        self.write_nat_rules()

    def write_nat_rules(self):
        inbound = "".join(f"ip daddr {server.public_ip} dnat to {server.private_ip}; "
                          for server in self.servers)
        self.router.run_command("nft", f"""flush ruleset; table ip nat {{
            chain inbound {{ type nat hook prerouting priority -100; {inbound} }}
            chain forward {{ type filter hook forward priority 0;
                iifname "truck*" ct status dnat tcp dport 7400 accept; iifname "truck*" drop; }}
            }}""")

    def write_hosts(self, servers, first_lines=""):
        make_hosts_wrapper(self.testbed, first_lines + "\n".join(
            f"{server.private_ip} {server.name}.test" for server in servers))

    def write_map(self, has_names):
        path = self.testbed.make_path("map.json")
        path.write_text(json.dumps({"servers": [
            {"name": server.name, "listen": f"{server.public_ip}:7400",
             "peer": f"{server.name}.test:7403" if has_names else f"{server.private_ip}:7403"}
            for server in self.servers]} | {"cluster_id": "5a" * 16}))
        return path

    def start_servers(self, *arguments):
        for server in self.servers:
            server.arguments += arguments
            server.start()

    def start_send(self, entry, path):
        return self.testbed.start_haul(
            "send", path, "--server", f"{entry.public_ip}:7400",
            "--credentials", self.testbed.get_credentials("truck"), namespace=self.truck)

    def save_file(self, entry, readers):
        path = self.testbed.make_path("file")
        sha256 = write_random_file(path, 100_000)
        sender = self.start_send(entry, path)
        assert sender.wait() == 0, sender.describe()
        assert {server.fetch_sha256(path.name) for server in readers} == {sha256}


def wait_until_ready(servers):
    wait_until(lambda: all(read_status(server)["ready"] for server in servers), "readiness")


def count_sent_bytes(namespace, device):
    return json.loads(namespace.run_ip(f"-j -s link show {device}"))[0]["stats64"]["tx"]["bytes"]


@pytest.mark.privileged
def test_trucks_use_both_links_and_learn_public_addresses_behind_nat(testbed):
    network = CloudNetwork(testbed)
    network.start_servers("--cluster-map", network.write_map(has_names=False))
    wait_until_ready(network.servers)
    for device in ("eth0", "eth1"):
        network.truck.run_command("tc", "qdisc", "add", "dev", device, "root", "tbf",
                                  "rate", "20mbit", "burst", "32kb", "latency", "50ms")
    first, *others = network.servers
    path = testbed.make_path("file")
    sha256 = write_random_file(path, 40_000_000)
    sender = network.start_send(first, path)
    sender.wait_while_running(lambda: all(count_sent_bytes(network.truck, device) > 2_000_000
                                          for device in ("eth0", "eth1")), "data on both links")
    # The truck was given only this server, so it must continue at an address from the map.
    first.process.kill()
    assert count_sent_bytes(network.truck, "eth0") + count_sent_bytes(network.truck, "eth1") < 4e7
    assert sender.wait() == 0, sender.describe()
    assert {server.fetch_sha256(path.name) for server in others} == {sha256}


@pytest.mark.privileged
def test_peers_follow_names_when_restarted_servers_exchange_addresses(testbed):
    network = CloudNetwork(testbed, listens_on_any_address=True)
    first, *others = network.servers
    # The first address of this name is each server's own, which has the wrong certificate.
    network.write_hosts(network.servers, first_lines=f"127.0.0.1 {first.name}.test\n")
    network.start_servers("--cluster-map", network.write_map(has_names=True))
    wait_until_ready(network.servers)
    network.save_file(first, network.servers)

    for server, ip in zip(others, [server.private_ip for server in reversed(others)]):
        server.process.kill()
        server.set_private_ip(ip)
    network.write_nat_rules()
    network.write_hosts(network.servers)
    for server in others:
        server.start()
    wait_until_ready(network.servers)
    for server in others:
        first.process.wait_for_log(f'"{server.name}" at {server.private_ip}:7403 is reachable')
    network.save_file(first, network.servers)


@pytest.mark.privileged
def test_unresolvable_name_stops_neither_a_start_nor_the_other_peers(testbed):
    network = CloudNetwork(testbed, listens_on_any_address=True)
    first, second, last = network.servers
    network.write_hosts([first, second])
    network.start_servers("--cluster-map", network.write_map(has_names=True))
    first.process.wait_for_log(f'cannot resolve "{last.name}.test"')
    wait_until(lambda: read_status(first)["servers"][1]["reachable"], "the second server")
    network.write_hosts(network.servers)
    wait_until_ready(network.servers)

    last.process.kill()
    last.set_private_ip("10.2.0.99")
    network.write_nat_rules()
    network.write_hosts([first, second])
    last.start()
    network.save_file(first, [first, second])
    assert read_status(last)["metrics"]["stored_bytes"] == 0
    network.write_hosts(network.servers)
    wait_until(lambda: read_status(last)["metrics"]["stored_bytes"] == 100_000, "the third copy")


@pytest.mark.privileged
def test_add_replaces_a_peer_address_in_etcd_with_a_name(testbed):
    network = CloudNetwork(testbed, listens_on_any_address=True)
    first, _, last = network.servers
    etcd = Etcd(testbed, GATEWAY, network.router)

    def run_cluster_command(*arguments):
        result = testbed.run_haul("cluster", *arguments, "--etcd", etcd.url,
                                  namespace=network.router)
        assert result.returncode == 0, result.stderr
        return result.stdout

    run_cluster_command("init", "--map", network.write_map(has_names=False))
    network.start_servers("--etcd", etcd.url, "--peer-listen", "0.0.0.0:7403")
    wait_until_ready(network.servers)
    last.process.kill()
    last.set_private_ip("10.2.0.99")
    network.write_nat_rules()
    network.write_hosts([last])
    run_cluster_command("add", last.name, "--listen", f"{last.public_ip}:7400",
                        "--peer", "Ingest-3.TEST:7403")
    assert " ingest-3.test:7403\n" in run_cluster_command("show")
    last.start()
    wait_until_ready(network.servers)
    network.save_file(first, network.servers)


@pytest.mark.parametrize("fields, expected_message", [
    ({"listen": "localhost:7400"}, 'servers[0]: listen="localhost:7400" must be an IP address'),
    ({"aliases": ["localhost:7400"]}, 'aliases="localhost:7400" must be an IP address'),
    ({"peer": "localhost"}, "is not HOST:PORT"),
    ({"peer": "10.0.0.256:7403"}, "is not HOST:PORT"),
    ({"peer": "a" * 254 + ":7403"}, "is not HOST:PORT"),
    ({"peer": "localhost:0"}, "peer localhost:0 of server server-1 needs a port"),
    ({"peer": "LocalHost:2"}, "peer address localhost:2 occurs twice"),
], ids=["listen", "alias", "no-port", "mistyped-ip", "long", "port-0", "duplicate"])
def test_map_with_an_unsupported_name_is_refused(testbed, fields, expected_message):
    servers = [{"name": f"server-{index}", "listen": f"127.0.0.1:1{index}",
                "peer": f"localhost:{index}"} for index in (1, 2, 3)]
    servers[0] |= fields
    path = testbed.make_path("map.json")
    path.write_text(json.dumps({"servers": servers}))
    result = testbed.run_haul(
        "serve", "--network", "udp", "--listen", "127.0.0.1:0", "--admin-listen", "127.0.0.1:0",
        "--data-dir", testbed.make_path("data"), "--cluster-map", path,
        "--credentials", testbed.get_credentials("server"))
    assert result.returncode != 0 and expected_message in result.stderr, result.stderr
