"""C5: `cluster remove` succeeds once the replicas have the bytes of a skipped copy.

Steps: drain the holder of a damaged only copy. Another replica dies. The holder's disk recovers,
and the running replicas fetch the bytes. Remove the dead replica, and then the holder.
Expected: exit code 0. Actual: 75, because the removed server's last report "lacks bytes".
Control: the replica dies after it has fetched the bytes.
"""
import os
import shutil
import signal
import time

from harness import (IS_CONTROL, Cluster, describe_result, require_condition, require_success,
                     run_haul, run_isolated)

DAMAGE_OFFSET = 50_000


def change_membership(cluster, *arguments, timeout_s=40):
    result = run_haul("cluster", *arguments, "--etcd", cluster.ETCD_URL, "--timeout", timeout_s)
    print(arguments, describe_result(result))
    return result


def create_damaged_only_copy(cluster, content):
    """Returns the holder of the copy, and the two other replicas."""
    require_success(cluster.send_file("first", os.urandom(50_000)))

    def list_replicas():
        return [server for server in cluster.servers if server.get_metrics()["stored_bytes"] > 0]

    require_condition(lambda: len(list_replicas()) == 3, 20, "three copies")
    holder, wiped, stale = list_replicas()
    stale.stop(signal.SIGKILL)
    sender = cluster.start_sender("-", "--name", "stream", servers=[holder])
    sender.handle.stdin.write(content)
    sender.handle.stdin.flush()
    require_condition(lambda: sender.get_committed_offset() == len(content), 30, "the commit")
    for process in (sender, holder, wiped):
        process.stop(signal.SIGKILL)
    shutil.rmtree(wiped.data_directory)
    holder.corrupt_content(content, DAMAGE_OFFSET)
    for server in (holder, wiped, stale):
        server.start()
    for server in cluster.servers:
        server.wait_for_readiness()
    return holder, wiped, stale


def run_scenario(directory):
    cluster = Cluster(directory, 5, use_etcd=True).start()
    content = os.urandom(100_000)
    holder, survivor, dead = create_damaged_only_copy(cluster, content)
    require_success(change_membership(cluster, "drain", holder.name))
    time.sleep(3)
    if not IS_CONTROL:
        dead.stop(signal.SIGKILL)
    holder.stop()
    damaged_content = bytearray(content)
    damaged_content[DAMAGE_OFFSET] ^= 1
    holder.corrupt_content(bytes(damaged_content), DAMAGE_OFFSET)
    holder.start()
    require_condition(
        lambda: cluster.run_admin_command("get", "--partial", "stream",
                                          server=survivor).stdout == content, 60, "the repair")
    time.sleep(10)
    dead.stop(signal.SIGKILL)
    require_success(change_membership(cluster, "remove", dead.name))
    cluster.servers.remove(dead)
    cluster.wait_for_repair()
    time.sleep(10)
    result = change_membership(cluster, "remove", holder.name)
    return result.returncode != 0, describe_result(result)


run_isolated(run_scenario)
