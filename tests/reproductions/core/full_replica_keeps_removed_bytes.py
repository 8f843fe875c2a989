"""O4, C12: servers free removed bytes within seconds, absent ones when they return.

Steps: save `video` on three servers. Another program fills the disk of ingest-3, 50 files are saved
on the other two, and ingest-3 stops. An agent saves 5,000 files whose names sort before `video`,
`video` is removed, and ingest-3 starts. Control: the agent saves 5 files.
Expected: ingest-3 frees the 32 MiB of `video`, and becomes ready.
Actual: it refuses the first page of its peers' changes and starts over, so it never reads the
tombstone on a later page. It stays full and unready.
"""
import hashlib
import os
import subprocess
import time

from harness import (IS_CONTROL, MIB, Cluster, mount_tmpfs, require_success, run_isolated,
                     wait_until)


def run_scenario(directory):
    cluster, content = Cluster(directory), os.urandom(32 * MIB)
    full_server = cluster.servers[2]
    mount_tmpfs(full_server.disk_directory, "64m")
    cluster.start()
    require_success(cluster.send_file("video", content))
    cluster.wait_for_repair()
    time.sleep(12)  # The server frees its preallocated space after 10 s.
    subprocess.run(["dd", "if=/dev/zero", f"of={full_server.disk_directory}/filler", "bs=64k"],
                   capture_output=True)
    for index in range(50):
        require_success(cluster.send_file(f"clip-{index}", b"x"))
    full_server.stop()
    agent = cluster.create_agent()
    for index in range(5 if IS_CONTROL else 5000):
        (agent.spool_directory / f"log-{index}").write_bytes(os.urandom(100))
    agent.command.append("--once")
    assert agent.start().handle.wait(60) == 0
    require_success(cluster.run_admin_command(
        "remove", "--sha256", hashlib.sha256(content).hexdigest(), "video"))
    is_ready = wait_until(full_server.start().is_ready, 30)
    stored_bytes = full_server.get_metrics()["stored_bytes"]
    return stored_bytes >= len(content), f"ingest-3 has {stored_bytes=:.0f} {is_ready=}"


run_isolated(run_scenario)
