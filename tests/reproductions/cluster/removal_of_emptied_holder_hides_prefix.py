"""C5, C8, U8: removing a drained server with an empty disk leaves a readable prefix readable.

Steps: drain the holder of a damaged only copy of a tail, and replace its disk, as docs/cluster.md
advises. `get --partial` returns the prefix that all replicas store. Remove the holder.
Expected: the prefix stays readable. Actual: `remove` needs --lost, and `get` then exits with 75.
Control: the disk is replaced before the drain.
"""
import os
import shutil
import signal
import time

from harness import (IS_CONTROL, Cluster, describe_result, require_condition, require_success,
                     run_command, run_haul, run_isolated)

PREFIX_SIZE = 1000


def change_membership(cluster, *arguments):
    result = run_haul("cluster", *arguments, "--etcd", cluster.ETCD_URL, "--timeout", 40)
    print(arguments, describe_result(result))
    return result


def create_damaged_only_tail(cluster, content):
    """Returns the holder of the tail, and another replica."""
    require_success(cluster.send_file("first", os.urandom(50_000)))

    def list_replicas():
        return [server for server in cluster.servers if server.get_metrics()["stored_bytes"] > 0]

    def commit_bytes(start_offset, end_offset):
        sender.handle.stdin.write(content[start_offset:end_offset])
        sender.handle.stdin.flush()
        require_condition(lambda: sender.get_committed_offset() == end_offset, 60, "the commit")

    require_condition(lambda: len(list_replicas()) == 3, 20, "three copies")
    holder, restored, stale = list_replicas()
    sender = cluster.start_sender("-", "--name", "stream", servers=[holder])
    commit_bytes(0, PREFIX_SIZE)
    time.sleep(1)
    for server in (stale, restored):
        server.stop(signal.SIGKILL)
    backup_directory = restored.disk_directory / "backup"
    run_command("cp", "-a", restored.data_directory, backup_directory)
    restored.start()
    commit_bytes(PREFIX_SIZE, len(content))
    for process in (sender, holder, restored):
        process.stop(signal.SIGKILL)
    shutil.rmtree(restored.data_directory)
    backup_directory.rename(restored.data_directory)
    holder.corrupt_content(content, len(content) // 2)
    for server in (holder, restored, stale):
        server.start()
    for server in cluster.servers:
        server.wait_for_readiness()
    return holder, stale


def replace_disk(server):
    server.stop()
    shutil.rmtree(server.data_directory)
    server.start().wait_for_readiness()


def run_scenario(directory):
    cluster = Cluster(directory, 5, use_etcd=True).start()
    content = os.urandom(300_000)
    holder, replica = create_damaged_only_tail(cluster, content)

    def read_prefix():
        return cluster.run_admin_command("get", "--partial", "stream", server=replica)

    if IS_CONTROL:
        replace_disk(holder)
    require_success(change_membership(cluster, "drain", holder.name))
    if not IS_CONTROL:
        replace_disk(holder)
    require_condition(lambda: read_prefix().stdout == content[:PREFIX_SIZE], 40, "the prefix")
    time.sleep(15)
    holder.stop()
    if change_membership(cluster, "remove", holder.name).returncode != 0:
        require_success(change_membership(cluster, "remove", holder.name, "--lost"))
    time.sleep(10)
    result = read_prefix()
    return result.stdout != content[:PREFIX_SIZE], describe_result(result)


run_isolated(run_scenario)
