"""C12, O4: a full disk still removes.

Steps: save and evict 1,500 files, leave a prefix of 32 MiB on the disk, let another program fill
the disk, restart the server, and run `erase --truck truck-1` three times, as its error suggests.
Expected: `erase` exits 0, since removing the prefix frees space. Control: no evicted files.
Actual: tombstones without a copy are refused after about 620. Each `erase` ends after those
consecutive failures, and never reaches the prefix.
"""
import os
import signal
import subprocess
import time

from harness import (
    IS_CONTROL,
    MIB,
    Cluster,
    describe_result,
    mount_ext4,
    mount_tmpfs,
    require_condition,
    run_isolated,
)


def run_scenario(directory):
    mount_tmpfs(directory, "2g")
    mount_ext4(directory / "archive", "500M")
    cluster = Cluster(directory, 1, f'[export]\ndirectory = "{directory}/archive"\n')
    server = cluster.servers[0]
    mount_ext4(server.disk_directory, "700M")
    cluster.start()
    agent = cluster.create_agent('spool.settle_time = "100ms"\n')
    for index in range(0 if IS_CONTROL else 1500):
        (agent.spool_directory / f"log-{index}").write_bytes(os.urandom(30000))
    agent.start()
    require_condition(lambda: not any(agent.spool_directory.glob("log-*")), 90, "an empty spool")
    agent.stop()
    require_condition(lambda: server.get_metrics()["stored_bytes"] == 0, 90, "stored_bytes=0")
    sender = cluster.start_sender("-", "--name", "video")
    sender.handle.stdin.write(os.urandom(32 * MIB))
    sender.handle.stdin.flush()
    require_condition(lambda: sender.get_committed_offset() == 32 * MIB, 30, "the commit")
    sender.stop(signal.SIGKILL)
    time.sleep(13)  # The server frees its preallocated space after 10 s.
    server.stop()
    subprocess.run(["fallocate", "-l", "1G", server.disk_directory / "filler"], capture_output=True)
    server.start().wait_for_readiness()
    summaries = []
    for _ in range(3):
        erasure = cluster.run_admin_command("erase", "--yes")
        summaries += erasure.stdout.decode().splitlines()[-1:]
        time.sleep(5)
    return erasure.returncode != 0, f"summaries={summaries} {describe_result(erasure)}"


run_isolated(run_scenario)
