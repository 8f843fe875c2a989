"""C5: the handoff ends once the server of release 0.2.0 that `haul status` names is removed.

Steps: one of five servers runs PREVIOUS_HAUL. Store a file of which it is a replica, stop it, and
damage the two other copies. Run `cluster remove` for it, as docs/cluster.md and the status advise.
Expected: the handoff ends. Actual: `remove` waits for the handoff, which waits for that removal.
Control: all servers run HAUL.
"""
import os
import time

from harness import (IS_CONTROL, Cluster, describe_result, require_condition, require_success,
                     run_haul, run_isolated)

FILE_SIZE = 300_000


def run_scenario(directory):
    cluster = Cluster(directory, 5, use_etcd=True)
    holder = cluster.servers[-1]
    if not IS_CONTROL:
        holder.command[0] = os.environ["PREVIOUS_HAUL"]
    cluster.start()

    def list_replicas():
        return [server for server, size in initial_sizes.items()
                if server.get_metrics()["stored_bytes"] > size]

    for index in range(20):
        initial_sizes = {server: server.get_metrics()["stored_bytes"] for server in cluster.servers}
        content = os.urandom(FILE_SIZE)
        require_success(cluster.send_file("file", content, truck=f"truck-{index}"))
        require_condition(lambda: len(list_replicas()) == 3, 20, "three copies")
        time.sleep(2)
        if holder in (replicas := list_replicas()):
            break
    replicas.remove(holder)
    holder.stop()
    for replica in replicas:
        replica.corrupt_content(content, FILE_SIZE // 2)
    removal = run_haul("cluster", "remove", holder.name, "--etcd", cluster.ETCD_URL,
                       "--timeout", os.environ.get("REMOVAL_TIMEOUT_S", 70), timeout_s=300)
    for server in cluster.servers[:-1]:
        status = cluster.run_admin_command("status", server=server, truck=None).stdout.decode()
        print(*(line[-130:] for line in status.splitlines() if "handoff waits" in line))
    return b"still running" in removal.stderr, f"remove: {describe_result(removal)}"


run_isolated(run_scenario)
