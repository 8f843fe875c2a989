"""P4, P8, X9, O8: after the upgrade, one cluster's `remove` deletes the other cluster's only copy.

Steps: two 0.1.1 clusters share an archive. Each saves, exports and evicts the same file of one
truck. Upgrade both. Remove the duplicate from the cluster that was upgraded first.
Expected: the second cluster, on which nothing was removed, still returns the file.
Actual: `get` exits 1 there; the bytes exist nowhere.
--control: the duplicate is removed from the second cluster, and read from the first.
"""
import hashlib
import json
import os
from pathlib import Path

from harness import (HAUL, IS_CONTROL, TRUCK, Server, create_archive, describe_result, require,
                     require_condition, run_isolated)

CONTENT = os.urandom(100_000)


def start_servers(servers, binary):
    for server in servers:
        server.binary = binary
        server.start()
    for server in servers:
        server.wait_until_ready()


def create_cluster(first_number, tables):
    map_path = Path(f"map-{first_number}.json")
    servers = [Server(first_number + index, tables, f'map = "{map_path}"') for index in range(3)]
    map_path.write_text(json.dumps({"servers": [
        {"name": server.name, "zone": zone, "listen": server.listen, "peer": server.peer}
        for server, zone in zip(servers, "abc")]}))
    start_servers(servers, os.environ["OLD_HAUL"])
    servers[0].send_file("clip.mp4", CONTENT)
    servers[0].wait_for_export(1)
    require_condition(lambda: not any(server.get_metrics()["haul_stored_bytes"]
                                      for server in servers), 60, "eviction")
    return servers


def check():
    tables = create_archive()
    clusters = [create_cluster(1, tables), create_cluster(4, tables)]
    for servers in clusters:
        for server in servers:
            server.stop()
        start_servers(servers, HAUL)
        require_condition(lambda: servers[0].get_file("clip.mp4").stdout == CONTENT, 30, "get")
    remover, reader = (servers[0] for servers in (clusters[::-1] if IS_CONTROL else clusters))
    removal = remover.run_admin("remove", "--truck", TRUCK, "--sha256",
                                hashlib.sha256(CONTENT).hexdigest(), "clip.mp4")
    require(removal.returncode == 0, describe_result(removal))
    result = reader.get_file("clip.mp4")
    return result.stdout != CONTENT, f"get on the other cluster: {describe_result(result)}"


run_isolated(check)
