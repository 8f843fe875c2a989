"""C5: `cluster drain` exits 75 if a receiver lacks space.

Steps: on four servers with etcd, one truck saves 90 MiB. The server without its copies has 70 MiB
free. Drain one of the truck's replicas.
Expected: exit code 75 and no handoff, or a finished drain. Control: the receiver has 200 MiB.
Actual: the space check assumes that all partitions are of equal size, and accepts the drain. It
fills the receiver's disk and waits; the command's own timeout is one day.
"""
import os
import time

from harness import (IS_CONTROL, MIB, Cluster, describe_result, mount_tmpfs, require_success,
                     run_command, run_haul, run_isolated)


def run_scenario(directory):
    cluster = Cluster(directory, 4, use_etcd=True)
    for server in cluster.servers:
        mount_tmpfs(server.disk_directory, "200M")
    cluster.start()
    for index in range(9):
        require_success(cluster.send_file(f"clip-{index}", os.urandom(10 * MIB)))
    cluster.wait_for_repair()
    receiver, *_, replica = sorted(cluster.servers,
                                   key=lambda server: server.get_metrics()["stored_bytes"])
    if not IS_CONTROL:
        run_command("mount", "-o", "remount,size=70M", receiver.disk_directory)
    time.sleep(10)  # The receiver publishes its free space.
    drain = run_haul("cluster", "drain", replica.name, "--etcd", cluster.ETCD_URL, timeout_s=45)
    members = require_success(run_haul("cluster", "show", "--etcd", cluster.ETCD_URL)).stdout
    is_leaving = b"leaving" in members
    return is_leaving, (f"drain with timeout_s=45: {describe_result(drain)} {is_leaving=}; the "
                        f"receiver has stored_bytes={receiver.get_metrics()['stored_bytes']:.0f} "
                        f"of {90 * MIB}")


run_isolated(run_scenario)
