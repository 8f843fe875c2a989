"""X1, C12: each complete upload is exported and evicted.

Steps: each server has its own mount of the archive. Restart ingest-1 without its mount, save 10
files, which another replica exports, and mount it. Wait for 150 s, restart it, and wait for 30 s.
Expected: ingest-1 evicts its copies. Control: the archive stays mounted.
Actual: ingest-1 keeps every copy, and reports no backlog or failure.
"""
import os
import time

from harness import (
    IS_CONTROL,
    MIB,
    Cluster,
    mount_ext4,
    mount_tmpfs,
    require_condition,
    require_success,
    run_command,
    run_isolated,
    wait_until,
)


def run_scenario(directory):
    mount_tmpfs(directory, "1g")
    device_directory = directory / "archive-device"
    mount_ext4(device_directory, "200M")
    cluster = Cluster(directory, 3)
    for server in cluster.servers:
        mount_point = directory / f"archive-{server.name}"
        mount_point.mkdir()
        run_command("mount", "--bind", device_directory, mount_point)
        server.write_config(f'[export]\ndirectory = "{mount_point}"\n')
    cluster.start()
    server, mount_point = cluster.servers[0], directory / "archive-ingest-1"

    def list_metric(name):
        return [member.get_metrics().get(name) for member in cluster.servers]

    time.sleep(3)
    if not IS_CONTROL:
        run_command("umount", "--lazy", mount_point)
    server.stop()
    server.start().wait_for_readiness()
    for index in range(10):
        require_success(cluster.send_file(f"clip-{index}", os.urandom(MIB)))
    require_condition(lambda: list_metric("stored_bytes")[1:] == [0, 0], 30, "two evictions")
    if not IS_CONTROL:
        run_command("mount", "--bind", device_directory, mount_point)
    is_evicted = wait_until(lambda: list_metric("stored_bytes") == [0] * 3, 150, 1)
    names = ["ready", "stored_bytes", "export_failing", "unexported_age_seconds"]
    observation = " ".join(f"{name}={list_metric(name)}" for name in names)
    server.stop()
    server.start().wait_for_readiness()
    wait_until(lambda: list_metric("stored_bytes") == [0] * 3, 30, 1)
    return not is_evicted, f"{observation}; after a restart: {list_metric('stored_bytes')}"


run_isolated(run_scenario)
