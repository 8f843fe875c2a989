"""`cluster remove --lost` refuses a server that still works."""

import pytest

from harness import wait_until
from harness.etcd import Etcd
from harness.local_cluster import LocalCluster
from harness.ports import reserve_port

EXIT_UNAVAILABLE = 75


@pytest.mark.threaded
@pytest.mark.parametrize("has_trigger", [True, False])
def test_working_server_without_etcd_cannot_be_declared_lost(testbed, has_trigger):
    etcd = Etcd(testbed)
    cluster = LocalCluster(testbed, 4, "--etcd", etcd.url)
    server = cluster.servers[0]
    assert etcd.url in server["command"], server["command"]
    cluster.kill_server(server)
    if has_trigger:
        server["command"][server["command"].index(etcd.url)] = f"http://127.0.0.1:{reserve_port()}"
    cluster.restart_server(server)

    def has_lease():
        rows = testbed.run_haul("cluster", "show", "--etcd", etcd.url).stdout.splitlines()
        return any(row.split()[0] == server["name"] and "alive" in row for row in rows)

    wait_until(lambda: has_lease() != has_trigger, "the lease's state")
    cluster.save_files(server, 8)
    cluster.check_saved_files(server)
    result = testbed.run_haul("cluster", "remove", "--lost", server["name"], "--etcd", etcd.url)
    assert result.returncode == EXIT_UNAVAILABLE, result.stdout + result.stderr

    cluster.kill_server(server)
    wait_until(lambda: not has_lease(), "the lease's end")
    result = testbed.run_haul("cluster", "remove", "--lost", server["name"], "--etcd", etcd.url)
    assert result.returncode == 0, result.stderr
