"""X5, X12, C13: an empty mount point is not taken for the archive.

Steps: unmount and mount the archive during exports, until the mount point contains `.haul` (at most
100 times). Later, start the servers on empty disks before the archive is mounted, mount it, and
`get` an exported file.
Expected: `get` exits 75 before the mount, and 0 after it. Control: no unmount during exports.
Actual: a request that has passed its mount check creates `.haul` in the mount point. The servers
later rebuild their index from that directory, and `get` exits 3, also after the mount.
"""
import os
import shutil
import time

from harness import (
    EXIT_NOT_FOUND,
    IS_CONTROL,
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
    mount_tmpfs(directory, "2g")
    device_directory, mount_point = directory / "archive-device", directory / "archive"
    mount_ext4(device_directory, "900M")
    mount_point.mkdir()
    run_command("mount", "--bind", device_directory, mount_point)
    cluster = Cluster(directory, 3, f'[export]\ndirectory = "{mount_point}"\n', use_etcd=True)
    cluster.start()
    require_success(cluster.send_file("clip", b"content"))
    require_condition(
        lambda: not any(server.get_metrics()["stored_bytes"] for server in cluster.servers),
        30,
        "the eviction",
    )
    agent = cluster.create_agent('spool.settle_time = "100ms"\n').start()
    for unmount_count in range(1, 101):
        for index in range(200):
            (agent.spool_directory / f"log-{unmount_count}-{index}").write_bytes(os.urandom(3000))
        wait_until(lambda: any(mount_point.glob(f"truck-1/log-{unmount_count}-*")), 40, 0.005)
        if IS_CONTROL:
            break
        run_command("umount", "--lazy", mount_point)
        time.sleep(0.3)
        has_marker = (mount_point / ".haul").exists()
        run_command("mount", "--bind", device_directory, mount_point)
        if has_marker:
            break
    time.sleep(5)
    agent.stop()
    for server in cluster.servers:
        server.stop()
        shutil.rmtree(server.data_directory)
    run_command("umount", mount_point)
    observation = f"unmount_count={unmount_count} mount_point={os.listdir(mount_point)}"

    def get_exit_code():
        return cluster.run_admin_command("get", "clip").returncode

    for server in cluster.servers:
        server.start()
    time.sleep(8)
    exit_codes = {"unmounted": get_exit_code()}
    run_command("mount", "--bind", device_directory, mount_point)
    wait_until(lambda: get_exit_code() == 0, 40, 1)
    exit_codes["mounted"] = get_exit_code()
    for server in cluster.servers:
        server.stop()
        server.start().wait_for_readiness()
    exit_codes["restarted"] = get_exit_code()
    return EXIT_NOT_FOUND in exit_codes.values(), f"{observation} get={exit_codes}"


run_isolated(run_scenario)
