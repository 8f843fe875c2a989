"""C5, C6: `remove` exits with 75 for the last holder of bytes that a handoff has skipped.

Steps: drain and stop the only server of release 0.2.0 (PREVIOUS_HAUL). Stop a replica of a
complete file, damage the two other copies, and remove that replica.
Expected: exit code 75, as in docs/cluster.md. Actual: 0, and `get` fails without that disk.
Control: the stopped server of release 0.2.0 is also removed from the map.
"""
import os
import time

from harness import (IS_CONTROL, Cluster, describe_result, require_condition, require_success,
                     run_haul, run_isolated)

FILE_SIZE = 300_000


def change_membership(cluster, *arguments, timeout_s=70):
    result = run_haul("cluster", *arguments, "--etcd", cluster.ETCD_URL, "--timeout", timeout_s)
    print(arguments, describe_result(result))
    return result


def store_file(cluster, content):
    """Returns the three replicas."""
    require_success(cluster.send_file("file", content))

    def list_replicas():
        return [server for server in cluster.servers if server.get_metrics()["stored_bytes"] > 0]

    require_condition(lambda: len(list_replicas()) == 3, 20, "three copies")
    time.sleep(2)
    return list_replicas()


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
    content = os.urandom(FILE_SIZE)
    holder, *replicas = store_file(cluster, content)
    holder.stop()
    for replica in replicas:
        replica.corrupt_content(content, FILE_SIZE // 2)
    require_success(change_membership(cluster, "drain", holder.name))
    removal = change_membership(cluster, "remove", holder.name)
    download = cluster.run_admin_command("get", "file", server=replicas[0])
    return (removal.returncode == 0 and download.stdout != content,
            f"remove: exit_code={removal.returncode}; get: {describe_result(download)}")


run_isolated(run_scenario)
