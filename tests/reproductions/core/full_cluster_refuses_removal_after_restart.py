"""C12: a full disk still evicts and removes, also after restarts.

Steps: save a file on three servers, let another program fill two disks, let a truck try 60 further
files (each is refused), and fill the third disk. Restart the servers in turn, and remove the saved
file to make room. Control: no restart.
Expected: `get` and `remove` exit 0.
Actual: a full replica refuses its peers' changes, so it never catches up after a restart. With
two such replicas, every query and removal exits 75, and haul cannot free any space.
"""
import hashlib
import os
import subprocess
import time

from harness import (IS_CONTROL, MIB, Cluster, describe_result, mount_tmpfs, require_success,
                     run_isolated, wait_until)


def fill_disk(server):
    subprocess.run(["dd", "if=/dev/zero", f"of={server.disk_directory}/filler", "bs=64k"],
                   capture_output=True)


def run_scenario(directory):
    cluster, content = Cluster(directory), os.urandom(16 * MIB)
    for server in cluster.servers:
        mount_tmpfs(server.disk_directory, "64m")
    cluster.start()
    require_success(cluster.send_file("clip", content))
    time.sleep(12)  # The servers free their preallocated space after 10 s.
    for server in cluster.servers[1:]:
        fill_disk(server)
    for index in range(60):
        assert cluster.send_file(f"next-{index}", bytes(MIB), timeout_s=5).returncode != 0
    fill_disk(cluster.servers[0])
    for server in [] if IS_CONTROL else cluster.servers:
        server.stop()
        wait_until(server.start().is_ready, 10)
    download = cluster.run_admin_command("get", "clip")
    for _ in range(3):
        removal = cluster.run_admin_command(
            "remove", "--sha256", hashlib.sha256(content).hexdigest(), "clip", timeout_s=30)
        if removal.returncode == 0:
            break
    readiness = [server.is_ready() for server in cluster.servers]
    return download.stdout != content or removal.returncode != 0, (
        f"{readiness=}; get: exit_code={download.returncode}; remove: {describe_result(removal)}")


run_isolated(run_scenario)
