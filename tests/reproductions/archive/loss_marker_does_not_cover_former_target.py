"""docs/export.md: a target whose loss the cluster has accepted is not refused for that loss.

Steps: three servers. Two refuse an empty directory, and `cluster_id` accepts the loss. The third
then starts with the same table. After a further export it is restarted.
Expected: it uses the target. Actual: it refuses it at every start; `remove` exits with 75.
Control: the third server takes part in the acceptance.
"""
import hashlib
import time
from pathlib import Path

from harness import (
    IS_CONTROL, Cluster, describe_result, mount_ext4, mount_tmpfs, require_condition,
    require_success, run_isolated,
)


def list_metric(cluster, name):
    return [server.get_metrics().get(name, 0) for server in cluster.servers]


def export_file(cluster, name, expected_count):
    require_success(cluster.send_file(name, name.encode()))
    require_condition(
        lambda: min(list_metric(cluster, "exported_uploads")) == expected_count, 60, "the export"
    )


def restart_servers(servers, export_table):
    for server in servers:
        server.stop()
        server.write_config(export_table)
        server.start().wait_for_readiness()
    time.sleep(4)


def run_scenario(directory):
    mount_tmpfs(Path("/dev/shm"), "1m")
    for name in ("old", "new"):
        mount_ext4(directory / name, "64M")
    cluster = Cluster(directory, 3, f'[export]\ndirectory = "{directory}/old"\n').start()
    export_file(cluster, "first", 1)
    server = cluster.servers[list_metric(cluster, "exported_objects_total").index(0)]
    peers = [peer for peer in cluster.servers if IS_CONTROL or peer is not server]
    export_table = f'[export]\ndirectory = "{directory}/new"\n'
    restart_servers(peers, export_table)
    cluster_id = (directory / "old/.haul/cluster-id").read_text().strip()
    export_table += f'cluster_id = "{cluster_id}"\n'
    restart_servers(peers, export_table)
    restart_servers([server], export_table)
    export_file(cluster, "clip", 2)
    restart_servers([server], export_table)
    sha256 = hashlib.sha256(b"clip").hexdigest()
    removal = cluster.run_admin_command("remove", "clip", "--sha256", sha256, server=server)
    return removal.returncode != 0, (
        f"export_failing={list_metric(cluster, 'export_failing')}; "
        f"remove: {describe_result(removal)}"
    )


run_isolated(run_scenario)
