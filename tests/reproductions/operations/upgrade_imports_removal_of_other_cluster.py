"""P4, P8, X9, O8: the upgrade from 0.1.1 imports another cluster's records and tombstones.

Steps: two 0.1.1 clusters share an archive, and neither evicts. Both save clip.mp4 of one truck;
the second also saves other.bin, and removes its clip.mp4. Upgrade the first cluster.
Expected: it still returns its clip.mp4, and lists nothing else.
Actual: `get` of clip.mp4 exits 3, its local copies are deleted, and other.bin is listed.
--control: the second cluster has an archive of its own.
"""
import hashlib
import json
import os
import time
from pathlib import Path

from harness import (HAUL, IS_CONTROL, TRUCK, Server, create_archive, describe_result, mount_tmpfs,
                     require, run_isolated)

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
    return servers


def check():
    tables = create_archive() + "evict = false\n"
    servers = create_cluster(1, tables)
    if IS_CONTROL:
        tables = f'[export]\ndirectory = "{mount_tmpfs("other")}"\ntrust_directory = true\n'
    other = create_cluster(4, tables)[0]
    other.send_file("other.bin", os.urandom(1000))
    other.wait_for_export(2)
    removal = other.run_admin("remove", "--truck", TRUCK, "--sha256",
                              hashlib.sha256(CONTENT).hexdigest(), "clip.mp4", binary=other.binary)
    require(removal.returncode == 0, describe_result(removal))
    time.sleep(5)
    require([row["name"] for row in servers[0].list_versions()] == ["clip.mp4"], "0.1.1's list")
    for server in servers:
        server.stop()
    start_servers(servers, HAUL)
    time.sleep(5)
    result = servers[0].get_file("clip.mp4")
    names = [row["name"] for row in servers[0].list_versions()]
    stored_bytes = [server.get_metrics()["haul_stored_bytes"] for server in servers]
    return (result.stdout != CONTENT or names != ["clip.mp4"],
            f"get clip.mp4: {describe_result(result)} names={names} stored_bytes={stored_bytes}")


run_isolated(check)
