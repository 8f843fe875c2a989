"""What follows the deletion of keys, or of a member, from etcd, and what its keys outlast."""

import shutil

from harness import wait_until
from harness.etcd import Etcd
from harness.export_checks import make_config
from harness.local_cluster import LocalCluster
from harness.s3_stub import S3Stub

EXIT_UNAVAILABLE = 75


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


def restart_servers(cluster, config, is_wiped=False):
    for server in cluster.servers:
        cluster.kill_server(server)
        if is_wiped:
            shutil.rmtree(server["data_dir"])
    for path in cluster.directory.rglob(".data-directory-*") if is_wiped else []:
        path.unlink()
    cluster.config_path.write_text(config)
    for server in cluster.servers:
        server["pid"] = cluster.testbed.start_process(server["name"], server["command"]).pid


def test_empty_disks_without_export_deny_no_archived_file(testbed):
    etcd, config = Etcd(testbed), make_config(S3Stub(testbed))
    cluster = LocalCluster(testbed, 3, "--etcd", etcd.url, config=config)
    server = cluster.servers[0]
    cluster.save_files(server, 1)
    cluster.wait_for_stored_bytes(cluster.servers, 0)
    wait_until(lambda: etcd.read_value("/haul/archive"), "the record of the archive")
    [(truck, name)] = cluster.saved_files

    def run_get():
        return cluster.run_admin(server, "get", "--truck", truck, name).returncode

    def has_settled():
        status = cluster.read_status(server)
        return status.get("ready") or "[export]" in str(status.get("warnings"))

    restart_servers(cluster, "", is_wiped=True)
    wait_until(has_settled, "a refusal")
    assert not cluster.read_status(server)["ready"]
    restart_servers(cluster, config)
    assert wait_until(lambda: {run_get()} - {EXIT_UNAVAILABLE}, "the rebuild") == {0}
    # Servers with their disks may end the export.
    restart_servers(cluster, "")
    wait_until(lambda: not etcd.read_value("/haul/archive"), "the end of the export")
