"""C5, C7: a dead replica that had answered that it lacks a version's bytes can be replaced.

Steps: drain the holder of a damaged only copy, and accept the loss with `remove --lost`. Later,
another replica of that truck dies, and is drained.
Expected: the handoff ends. Actual: it waits for the dead server, which never had the bytes.
Control: the holder's disk is replaced before its removal, so no handoff skips its copy.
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
    holder, _, dead = create_damaged_only_copy(cluster, os.urandom(100_000))
    if IS_CONTROL:
        holder.stop()
        shutil.rmtree(holder.data_directory)
        holder.start().wait_for_readiness()
    require_success(change_membership(cluster, "drain", holder.name))
    holder.stop()
    time.sleep(6)
    require_success(change_membership(cluster, "remove", holder.name, "--lost"))
    time.sleep(15)
    dead.stop(signal.SIGKILL)
    result = change_membership(cluster, "drain", dead.name, timeout_s=45)
    return result.returncode != 0, describe_result(result)


run_isolated(run_scenario)
