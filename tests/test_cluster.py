"""`haul cluster up` with a static map, the servers' roles, and export from a cluster."""

import json
import re
import shutil
import socket
import ssl
import tempfile
from pathlib import Path

import pytest

from harness import compute_sha256, ports, wait_until
from harness.local_cluster import LocalCluster

FILE_SIZE = 50_000


@pytest.mark.threaded
def test_every_server_gives_the_same_answers_through_a_kill_and_a_wipe(testbed):
    cluster = LocalCluster(testbed, 3)
    first, second, third = cluster.servers
    cluster.save_files(first, truck_count=3)
    cluster.kill_server(first)
    cluster.save_files(second, truck_count=3)
    cluster.check_saved_files(third)

    shutil.rmtree(first["data_dir"])
    cluster.restart_server(first)
    cluster.wait_for_stored_bytes(cluster.servers, 3 * 6 * FILE_SIZE)
    wait_until(lambda: re.search(r'"server-1" at \S+ is unreachable.*reachable again',
                                 Path(third["log"]).read_text(), re.DOTALL), "the log lines")
    cluster.kill_server(second)
    cluster.check_saved_files(first)
    assert cluster.launcher.is_running()

    cluster.kill_server(third)
    assert cluster.run_admin(first, "get", "--truck", "truck-0", "absent").returncode == 75


def test_second_launcher_is_refused_and_a_later_one_keeps_the_data(testbed):
    cluster = LocalCluster(testbed, 3)
    cluster.save_files(cluster.servers[0], truck_count=2)
    second_launcher = testbed.run_haul(*cluster.arguments)
    assert second_launcher.returncode == 2
    assert "another cluster uses" in second_launcher.stderr

    assert cluster.launcher.stop() == 0
    assert not any(Path(f"/proc/{server['pid']}").exists() for server in cluster.servers)
    cluster.start()
    cluster.check_saved_files(cluster.servers[2])


def test_only_a_server_certificate_opens_a_replication_connection(testbed):
    cluster = LocalCluster(testbed, 3)
    host, _, port = cluster.servers[0]["peer"].partition(":")

    def send_oversized_frame(role):
        credentials = testbed.get_credentials(role)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname = False
        context.load_verify_locations(credentials / "ca.pem")
        context.load_cert_chain(credentials / "certificate.pem", credentials / "key.pem")
        with context.wrap_socket(socket.create_connection((host, int(port)), 30)) as stream:
            if role == "server":
                stream.sendall(b"\xff" * 4)
            return stream.recv(1)

    assert send_oversized_frame("server") == b""
    wait_until(lambda: "frame_size=4294967295" in Path(cluster.servers[0]["log"]).read_text(),
               "the log line")
    for role in ("truck", "operator"):
        with pytest.raises(ssl.SSLError, match="ALERT"):
            send_oversized_frame(role)


@pytest.fixture
def export_directory():
    """On another device than the data directories, which eviction requires."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        yield Path(directory)


def format_export_config(directory):
    """A tmpfs is not durable, so it allows eviction only if it is trusted."""
    return f"export.directory = '{directory}'\nexport.trust_directory = true\n"


def test_one_replica_exports_and_all_evict(testbed, export_directory):
    cluster = LocalCluster(testbed, 4, config=format_export_config(export_directory))
    cluster.save_files(cluster.servers[0], truck_count=8)
    cluster.wait_for_stored_bytes(cluster.servers, 0)

    assert sum(cluster.read_metric(server, "exported_objects_total")
               for server in cluster.servers) == 8
    assert sorted(map(compute_sha256, export_directory.glob("truck-*/*"))) == sorted(
        cluster.saved_files.values())
    # A wiped server receives the export records, and fetches no bytes.
    cluster.kill_server(cluster.servers[1])
    shutil.rmtree(cluster.servers[1]["data_dir"])
    cluster.restart_server(cluster.servers[1])
    cluster.check_saved_files(cluster.servers[1])
    assert cluster.read_metric(cluster.servers[1], "cluster_repaired_bytes_total") == 0


def test_another_replica_exports_for_a_dead_one(testbed, export_directory):
    cluster = LocalCluster(
        testbed, 3, config=format_export_config(export_directory) + "cluster.export_delay = '1s'")
    cluster.kill_server(cluster.servers[0])
    cluster.save_files(cluster.servers[1], truck_count=8)
    cluster.wait_for_stored_bytes(cluster.servers[1:], 0)

    listing = cluster.run_admin(cluster.servers[2], "list", "--json").stdout.splitlines()
    assert [(export_directory / json.loads(line)["export_key"]).is_file()
            for line in listing] == [True] * 8
    cluster.check_saved_files(cluster.servers[2])


def test_server_locks_its_code_in_memory(testbed):
    server = LocalCluster(testbed, 3).servers[0]
    with open(f"/proc/{server['pid']}/status") as status:
        fields = dict(line.split(":", 1) for line in status)
    if "VmLck" not in fields:
        pytest.skip("this kernel does not report locked memory")
    assert int(fields["VmLck"].split()[0]) > 0


def test_cluster_up_starts_a_single_server(testbed):
    cluster = LocalCluster(testbed, 1)
    [server] = cluster.servers
    cluster.save_files(server, 2)
    cluster.kill_server(server)
    cluster.restart_server(server)
    cluster.check_saved_files(server)
    result = testbed.run_haul("cluster", "up", "--servers", 2, "--dir", testbed.make_path("pair"))
    assert result.returncode == 2 and "at least 3" in result.stderr


def test_cluster_up_assigns_zones(testbed):
    cluster = LocalCluster(testbed, 4, "--zones", 3)
    zones = [server["zone"] for server in cluster.servers]
    assert zones == ["zone-1", "zone-2", "zone-3", "zone-1"]
    result = testbed.run_haul("cluster", "up", "--servers", 3, "--zones", 4,
                              "--dir", testbed.make_path("small"))
    assert result.returncode == 2 and "--zones 4 exceeds --servers 3" in result.stderr


@pytest.mark.parametrize("address_name", ["listen", "metrics", "peer"])
def test_cluster_up_reserves_the_ports_of_a_dead_server(testbed, monkeypatch, address_name):
    cluster = LocalCluster(testbed, 1)
    [server] = cluster.servers
    cluster.kill_server(server)
    monkeypatch.setattr(ports, "PORT_RANGE", [int(server[address_name].split(":")[1])] * 1000)
    with pytest.raises(RuntimeError, match="no free port"):
        ports.reserve_port()


def test_metrics_count_the_bytes_between_servers_and_zones(testbed):
    cluster = LocalCluster(testbed, 3, "--zones", 3)
    cluster.save_files(cluster.servers[0], truck_count=3)
    cluster.wait_for_stored_bytes(cluster.servers, 3 * 3 * FILE_SIZE)
    for name in ("sent_bytes_total", "cross_zone_sent_bytes_total"):
        total = sum(cluster.read_metric(server, f"cluster_{name}") for server in cluster.servers)
        assert total >= 2 * 3 * FILE_SIZE
