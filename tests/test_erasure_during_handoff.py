"""`haul erase` while a drained server still hands over its copies."""

import shutil
from pathlib import Path

import pytest

from harness import wait_until
from harness.etcd import Etcd
from harness.local_cluster import LocalCluster
from test_cluster_membership import change_map, read_states
from test_erasure import MARKER, find_marked_files

CLIP_SIZE = 32 << 20  # Its handoff takes 512 s at a repair_rate of 64 KiB.


def get_option_path(arguments, option):
    return Path(arguments[arguments.index(option) + 1])


def list_servers_with_marker(cluster):
    return [server for server in cluster.servers if find_marked_files(
        *get_option_path(server["command"], "--data-dir").glob("data-*"), "/dev/null")]


@pytest.mark.skipif(not shutil.which("etcd"), reason="etcd-server is not installed")
def test_erase_exits_with_75_and_the_leaving_server_frees_the_bytes(testbed):
    etcd = Etcd(testbed)
    cluster = LocalCluster(testbed, 4, "--etcd", etcd.url)
    content = MARKER * 12_500
    path = testbed.directory / "personal"
    path.write_bytes(content)
    result = testbed.run_haul(
        "send", path, "--network", "udp", "--server", cluster.servers[0]["listen"],
        "--credentials", testbed.get_credentials("truck", "truck-0"))
    assert result.returncode == 0, result.stderr
    cluster.save_files(cluster.servers[0], 1, CLIP_SIZE)
    cluster.wait_for_stored_bytes(cluster.servers, 3 * (CLIP_SIZE + len(content)))
    # The limit starts only now, so that it cannot delay the third copy of the clip.
    assert cluster.launcher.stop() == 0
    get_option_path(cluster.arguments, "--config").write_text('[cluster]\nrepair_rate = "64KiB"\n')
    cluster.start()

    leaving, remaining, _ = list_servers_with_marker(cluster)
    assert change_map(etcd, "drain", leaving["name"], "--timeout", 3).returncode == 75
    assert leaving in list_servers_with_marker(cluster)
    result = cluster.run_admin(remaining, "erase", "--prefix", "personal", "--yes")
    assert result.returncode == 75, result.stderr
    assert leaving["name"] in result.stderr
    wait_until(lambda: not list_servers_with_marker(cluster), "every server to free the bytes", 25)
    assert read_states(etcd)[leaving["name"]] != "drained"
    assert cluster.read_metric(leaving, "stored_bytes") >= CLIP_SIZE
