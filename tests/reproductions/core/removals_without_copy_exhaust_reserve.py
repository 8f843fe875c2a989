"""C12, O4: a full disk still removes, and servers free removed bytes within seconds.

Steps: save `video` on three servers. Another program fills the disk of ingest-3, and the other two
save 100 files. Remove these one by one, and then `video`. Control: only 5 of them are removed.
Expected: ingest-3 frees the 16 MiB of `video`, and stays ready.
Actual: the tombstones of files that it never held spend its reserve. It becomes read-only, and
keeps `video`, although `remove` exits 0.
"""
import hashlib
import os
import subprocess
import time

from harness import (IS_CONTROL, MIB, Cluster, mount_tmpfs, require_success, run_isolated,
                     wait_until)


def remove_file(cluster, name, content):
    digest = hashlib.sha256(content).hexdigest()
    require_success(cluster.run_admin_command("remove", "--sha256", digest, name))


def run_scenario(directory):
    cluster, content = Cluster(directory), os.urandom(16 * MIB)
    full_server = cluster.servers[2]
    mount_tmpfs(full_server.disk_directory, "64m")
    cluster.start()
    require_success(cluster.send_file("video", content))
    cluster.wait_for_repair()
    time.sleep(12)  # The server frees its preallocated space after 10 s.
    subprocess.run(["dd", "if=/dev/zero", f"of={full_server.disk_directory}/filler", "bs=64k"],
                   capture_output=True)
    for index in range(100):
        require_success(cluster.send_file(f"clip-{index}", b"x"))
    for index in range(5 if IS_CONTROL else 100):
        remove_file(cluster, f"clip-{index}", b"x")
    remove_file(cluster, "video", content)
    is_freed = wait_until(lambda: full_server.get_metrics()["stored_bytes"] < len(content), 20)
    return not is_freed, f"ingest-3: {is_freed=} is_ready={full_server.is_ready()}"


run_isolated(run_scenario)
