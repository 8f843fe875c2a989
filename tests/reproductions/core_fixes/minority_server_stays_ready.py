"""C9, O7: a server that can serve no truck and no operator is unready.

Steps: seven servers; a partition separates a truck's three replicas from the other four.
Trucks and operators reach all seven. After 20 s, probe a server of the minority.
Expected: it either serves `send` and `get`, or reports haul_ready=0.
Actual: it refuses both, and reports haul_ready=1. Control: no partition.
"""
import os
import time

from harness import (
    IS_CONTROL,
    Cluster,
    describe_result,
    require_condition,
    require_success,
    run_command,
    run_isolated,
)


def partition_servers(first_side, second_side):
    """Each server's group id is its port."""
    rules = [
        f"meta skgid {source.port} tcp dport {target.peer_port} drop"
        for sources, targets in ((first_side, second_side), (second_side, first_side))
        for source in sources
        for target in targets
    ]
    header = "table ip partition {\nchain output {\ntype filter hook output priority 0"
    run_command("nft", "-f", "-", input="\n".join([header, *rules, "}\n}\n"]).encode())


def run_scenario(directory):
    cluster = Cluster(directory, 7)
    for server in cluster.servers:
        server.start(group=server.port)
    cluster.wait_for_repair()
    require_success(cluster.send_file("clip", os.urandom(1000)))

    def list_replicas():
        return [server for server in cluster.servers if server.get_metrics()["stored_bytes"]]

    require_condition(lambda: len(list_replicas()) == 3, 10, "three copies")
    minority = list_replicas()
    if not IS_CONTROL:
        partition_servers(minority, [item for item in cluster.servers if item not in minority])
    time.sleep(20)
    upload = cluster.send_file("second", os.urandom(1000), servers=minority, timeout_s=20)
    download = cluster.run_admin_command("get", "clip", server=minority[0])
    is_ready = minority[0].is_ready()
    return (
        is_ready and upload.returncode != 0 and download.returncode != 0,
        f"{is_ready=} send: {describe_result(upload)} get: {describe_result(download)}",
    )


run_isolated(run_scenario)
