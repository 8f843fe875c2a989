"""P7, C2: with one replica down, two intact replicas answer, even if one runs release 0.2.0.

Steps: drain a stopped replica while the two other copies of a complete file are damaged. Start it,
so that all copies are repaired, and remove it. Replace another replica with a server of release
0.2.0 (PREVIOUS_HAUL), and stop one replica.
Expected: `get` and `list` succeed. Actual: both exit with 75 through the upgraded replica.
Control: no copy is damaged.
"""
import os
import time

from harness import (IS_CONTROL, Cluster, Server, describe_result, require_condition,
                     require_success, run_haul, run_isolated)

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
    cluster = Cluster(directory, 4, use_etcd=True).start()
    content = os.urandom(FILE_SIZE)
    holder, *replicas = store_file(cluster, content)
    [receiver] = set(cluster.servers) - {holder, *replicas}
    holder.stop()
    for replica in [] if IS_CONTROL else replicas:
        replica.corrupt_content(content, FILE_SIZE // 2)
    require_success(change_membership(cluster, "drain", holder.name))
    holder.start()
    cluster.wait_for_repair()
    require_condition(
        lambda: cluster.run_admin_command("get", "file", server=receiver).stdout == content,
        40, "the repair")
    require_condition(lambda: change_membership(cluster, "remove", holder.name).returncode == 0,
                      40, "the removal")
    holder.stop()
    old_server = Server(cluster, 4)
    old_server.command[0] = os.environ["PREVIOUS_HAUL"]
    old_server.cluster_table = holder.cluster_table.replace(holder.peer, old_server.peer)
    old_server.write_config()
    old_server.start()
    require_success(change_membership(cluster, "add", old_server.name, "--listen",
                                      old_server.listen, "--peer", old_server.peer))
    require_success(change_membership(cluster, "remove", replicas[0].name))
    replicas[0].stop()
    time.sleep(3)
    require_success(cluster.run_admin_command("get", "file", server=receiver))
    replicas[1].stop()
    download = cluster.run_admin_command("get", "file", server=receiver)
    listing = cluster.run_admin_command("list", server=receiver)
    return (download.stdout != content or listing.returncode != 0,
            f"get: {describe_result(download)}; list: exit_code={listing.returncode}")


run_isolated(run_scenario)
