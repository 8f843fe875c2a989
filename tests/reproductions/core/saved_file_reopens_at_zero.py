"""P4, U3: repeating `send` resumes at the committed offset.

Steps: save and evict 20 files, fill the disk of ingest-2, kill ingest-3, and send the files again.
Expected: each `opened` event has committed_offset=size. Control: the disk is not filled.
Actual: `opened` has committed_offset=0.
"""
import os
import signal
import subprocess
import time

from harness import (
    IS_CONTROL,
    MIB,
    Cluster,
    mount_ext4,
    mount_tmpfs,
    parse_json_lines,
    require_condition,
    require_success,
    run_isolated,
)


def run_scenario(directory):
    mount_tmpfs(directory, "2g")
    mount_ext4(directory / "archive", "500M")
    cluster = Cluster(directory, 3, f'[export]\ndirectory = "{directory}/archive"\n')
    entry_server, full_server, dead_server = cluster.servers
    mount_ext4(full_server.disk_directory, "700M")
    cluster.start()
    contents = {f"clip-{index}": os.urandom(4 * MIB) for index in range(20)}
    for name, content in contents.items():
        require_success(cluster.send_file(name, content))
    require_condition(
        lambda: not any(server.get_metrics()["stored_bytes"] for server in cluster.servers),
        60,
        "stored_bytes=0",
    )
    time.sleep(13)  # A server frees its preallocated space after 10 s.
    filler_path = full_server.disk_directory / "filler"
    if not IS_CONTROL:
        subprocess.run(["fallocate", "-l", "1G", filler_path], capture_output=True)
    dead_server.stop(signal.SIGKILL)
    time.sleep(4)
    outcomes = []
    for name, content in contents.items():
        result = cluster.send_file(name, content, servers=[entry_server])
        outcomes.append((parse_json_lines(result.stdout)[0]["committed_offset"], result.returncode))
    return (0, 0) in outcomes, f"(first committed_offset, exit_code)={outcomes}"


run_isolated(run_scenario)
