"""What follows the deletion of keys, or of a member, from etcd."""

from harness import wait_until
from harness.etcd import Etcd
from harness.local_cluster import LocalCluster


def test_running_servers_restore_their_deleted_keys(testbed):
    etcd = Etcd(testbed)
    cluster = LocalCluster(testbed, 4, "--etcd", etcd.url)

    def count_leases():
        return testbed.run_haul("cluster", "show", "--etcd", etcd.url).stdout.count("alive")

    wait_until(lambda: count_leases() == len(cluster.servers), "the leases")
    assert etcd.run_etcdctl("del", "--prefix", "/haul") == 0
    wait_until(lambda: count_leases() == len(cluster.servers), "the restored leases")


def test_removal_can_be_repeated(testbed):
    etcd = Etcd(testbed)
    LocalCluster(testbed, 4, "--etcd", etcd.url)
    for expected_text in ("is drained", "nothing was removed"):
        result = testbed.run_haul("cluster", "remove", "server-4", "--etcd", etcd.url)
        assert result.returncode == 0 and expected_text in result.stdout, result.stderr
