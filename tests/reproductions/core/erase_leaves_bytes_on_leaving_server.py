"""O4: after `erase`, servers free the bytes within seconds.

Steps: four servers with etcd. One truck saves a large clip and a small personal file. Start to
drain one of its replicas; at repair_rate = "1MiB" the handoff takes a minute. Erase the personal
file, and search every data directory for its content 25 s later.
Expected: no running server has it. Control: no drain.
Actual: `erase` exits 0, but the leaving server ignores the tombstone while the handoff runs.
"""
import os
import time

from harness import (IS_CONTROL, MIB, Cluster, require_success, run_haul, run_isolated, wait_until)


def list_holders(cluster, content):
    def has_content(path):
        try:
            return content[:64] in path.read_bytes()
        except FileNotFoundError:
            return False
    return [server for server in cluster.servers
            if any(map(has_content, server.data_directory.glob("data-*")))]


def run_scenario(directory):
    cluster = Cluster(directory, 4, 'repair_rate = "1MiB"', use_etcd=True).start()
    content = os.urandom(100000)
    require_success(cluster.send_file("personal", content))
    require_success(cluster.send_file("clip", os.urandom(64 * MIB)))
    cluster.wait_for_repair()
    leaving_server, _, _ = list_holders(cluster, content)
    if not IS_CONTROL:
        run_haul("cluster", "drain", leaving_server.name, "--etcd", cluster.ETCD_URL,
                 "--timeout", 3)
    erasure = require_success(cluster.run_admin_command("erase", "--prefix", "personal", "--yes"))
    start_time = time.monotonic()
    wait_until(lambda: not list_holders(cluster, content), 25, 1)
    holders = [(server.name, f"is_ready={server.is_ready()}")
               for server in list_holders(cluster, content)]
    return bool(holders), (f"erase: {erasure.stdout.decode().splitlines()[-1]!r}; after "
                           f"{time.monotonic() - start_time:.0f} s the content is on {holders}")


run_isolated(run_scenario)
