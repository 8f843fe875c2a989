"""C5: `haul status` names the server of release 0.2.0 that a handoff waits for (docs/cluster.md).

Steps: remove the only server of release 0.2.0 (PREVIOUS_HAUL), and leave it running. Drain the
holder of a damaged only copy.
Expected: the receiver's status has that server's name. Actual: it has a hexadecimal id.
Control: that server is only drained.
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
        change_membership(cluster, "drain" if IS_CONTROL else "remove", old_server.name))
    cluster.servers.remove(old_server)
    replicas = create_damaged_only_copy(cluster, os.urandom(100_000))
    [receiver] = set(cluster.servers) - set(replicas)
    change_membership(cluster, "drain", replicas[0].name, timeout_s=2)

    def read_failure():
        result = cluster.run_admin_command("status", server=receiver, truck=None)
        return result.stdout.decode().partition("the handoff waits")[2].partition("\n")[0]

    require_condition(read_failure, 80, "the warning")
    failure = read_failure()
    return old_server.name not in failure, failure[-130:]


run_isolated(run_scenario)
