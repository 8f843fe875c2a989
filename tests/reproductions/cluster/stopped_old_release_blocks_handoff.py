"""C5: a handoff skips a damaged only copy "once no server runs 0.2.0" (docs/cluster.md).

Steps: drain and stop the only server of release 0.2.0 (PREVIOUS_HAUL). Drain the holder of a
damaged only copy.
Expected: the handoff ends. Actual: it waits while the stopped server is in the map.
Control: the stopped server is also removed from the map.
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
    cluster = Cluster(directory, 5, use_etcd=True)
    old_server = cluster.servers[-1]
    old_server.command[0] = os.environ["PREVIOUS_HAUL"]
    cluster.start()
    time.sleep(3)
    require_success(
        change_membership(cluster, "remove" if IS_CONTROL else "drain", old_server.name))
    cluster.servers.remove(old_server)
    old_server.stop()
    holder, _, _ = create_damaged_only_copy(cluster, os.urandom(100_000))
    result = change_membership(cluster, "drain", holder.name, timeout_s=70)
    return result.returncode != 0, describe_result(result)


run_isolated(run_scenario)
