"""C12, O4, P9: a full disk still removes, so an erasure by age can free it.

Steps: save `video` on three servers. Another program fills the disk of ingest-3; the other two save
50 files and 100 abandoned prefixes. Three days later by the operator's clock, run
`erase --older-than 1d --yes` three times. Control: the disk is not filled.
Expected: `erase` exits 0, and `video` is gone.
Actual: ingest-3 refuses the fences of prefixes that it has no copy of. Each run stops after these
failures and exits 75, so it never reaches `video`, whose removal would free the disk.
"""
import glob
import os
import signal
import subprocess
import time

from harness import (HAUL, IS_CONTROL, MIB, Cluster, describe_result, mount_tmpfs,
                     require_condition, require_success, run_isolated)


def run_scenario(directory):
    cluster = Cluster(directory)
    full_server = cluster.servers[2]
    mount_tmpfs(full_server.disk_directory, "64m")
    cluster.start()
    require_success(cluster.send_file("video", os.urandom(16 * MIB)))
    cluster.wait_for_repair()
    time.sleep(12)  # The server frees its preallocated space after 10 s.
    if not IS_CONTROL:
        subprocess.run(["dd", "if=/dev/zero", f"of={full_server.disk_directory}/filler", "bs=64k"],
                       capture_output=True)
    for index in range(50):
        require_success(cluster.send_file(f"clip-{index}", b"x"))
    for index in range(100):
        sender = cluster.start_sender("-", "--name", f"log-{index}")
        sender.handle.stdin.write(bytes(5000))
        sender.handle.stdin.flush()
        require_condition(lambda: sender.get_committed_offset() == 5000, 10, "a commit")
        sender.stop(signal.SIGKILL)
    environment = os.environ | {"LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketime.so.1")[0],
                                "FAKETIME": "+3d", "DONT_FAKE_MONOTONIC": "1"}
    for _ in range(3):
        erasure = subprocess.run(
            [HAUL, "erase", "--admin", cluster.servers[0].admin, "--older-than", "1d", "--yes",
             "--credentials", cluster.get_credentials("operator", "operator")],
            capture_output=True, env=environment, timeout=60)
    has_video = cluster.run_admin_command("get", "video").returncode == 0
    return erasure.returncode != 0 or has_video, f"{has_video=}; erase: {describe_result(erasure)}"


run_isolated(run_scenario)
