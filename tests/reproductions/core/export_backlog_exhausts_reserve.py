"""C12, X1: a full disk still evicts.

Steps: save 3,000 files while the archive is unmounted, let another program fill the disks, restart
the servers, and mount the archive.
Expected: each server exports or evicts its files. Control: the disks are not filled.
Actual: a server journals all of its peers' exports before its first eviction, which exhausts the
reserve. It stays unready and read-only with all of its copies.
"""
import os
import subprocess
import time

from harness import (
    IS_CONTROL,
    Cluster,
    mount_ext4,
    mount_tmpfs,
    require_condition,
    run_command,
    run_isolated,
    wait_until,
)


def fill_disk(server):
    path = server.disk_directory / f"filler-{time.monotonic_ns()}"
    subprocess.run(["fallocate", "-l", "1G", path], capture_output=True)
    subprocess.run(["dd", "if=/dev/zero", f"of={path}.tail", "bs=4k"], capture_output=True)


def run_scenario(directory):
    mount_tmpfs(directory, "2g")
    device_directory, archive_directory = directory / "archive-device", directory / "archive"
    mount_ext4(device_directory, "900M")
    archive_directory.mkdir()
    run_command("mount", "--bind", device_directory, archive_directory)
    cluster = Cluster(directory, 3, f'[export]\ndirectory = "{archive_directory}"\n')
    for server in cluster.servers:
        mount_ext4(server.disk_directory, "700M")
    cluster.start()
    time.sleep(1)
    run_command("umount", "--lazy", archive_directory)
    agent = cluster.create_agent('spool.settle_time = "100ms"\n')
    for index in range(3000):
        (agent.spool_directory / f"log-{index}").write_bytes(os.urandom(30000))
    agent.start()
    require_condition(lambda: not any(agent.spool_directory.glob("log-*")), 90, "an empty spool")
    agent.stop()
    time.sleep(13)  # A server frees its preallocated space after 10 s.
    for server in cluster.servers:
        server.stop()
        if not IS_CONTROL:
            fill_disk(server)
        server.start().wait_for_readiness()
        time.sleep(3)
        if not IS_CONTROL:
            fill_disk(server)  # The start may have freed an old journal.
    run_command("mount", "--bind", device_directory, archive_directory)

    def list_metric(name):
        return [server.get_metrics().get(name) for server in cluster.servers]

    wait_until(lambda: list_metric("stored_bytes") == [0] * 3, 100, 1)
    is_stalled = 0 in list_metric("ready")
    names = ["ready", "stored_bytes", "exported_objects_total", "evicted_uploads_total"]
    return is_stalled, " ".join(f"{name}={list_metric(name)}" for name in names)


run_isolated(run_scenario)
