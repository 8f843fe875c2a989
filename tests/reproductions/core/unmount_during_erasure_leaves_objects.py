"""X6, O4: a removal deletes its objects, or names them and retries.

Steps: export 6,000 files, and run `erase` until it exits 0. Meanwhile unmount the archive up to 25
times, for 0.2 s each. Wait for 30 s, and run `erase` again.
Expected: the archive has none of the objects. Control: the archive stays mounted.
Actual: some objects stay, and `erase` exits 0 without naming them.
"""
import os
import threading
import time

from harness import (
    IS_CONTROL,
    Cluster,
    mount_ext4,
    mount_tmpfs,
    require_condition,
    require_success,
    run_command,
    run_isolated,
)


def run_scenario(directory):
    mount_tmpfs(directory, "2g")
    device_directory, mount_point = directory / "archive-device", directory / "archive"
    mount_ext4(device_directory, "900M")
    mount_point.mkdir()
    run_command("mount", "--bind", device_directory, mount_point)
    cluster = Cluster(directory, 1, f'[export]\ndirectory = "{mount_point}"\n').start()
    agent = cluster.create_agent('spool.settle_time = "100ms"\n')
    for index in range(6000):
        (agent.spool_directory / f"log-{index}").write_bytes(os.urandom(3000))
    agent.start()
    require_condition(lambda: not any(agent.spool_directory.glob("log-*")), 90, "an empty spool")
    require_condition(lambda: not cluster.servers[0].get_metrics()["stored_bytes"], 90, "eviction")
    is_finished = threading.Event()

    def interrupt_mount():
        for _ in range(0 if IS_CONTROL else 25):
            if is_finished.wait(0.3):
                return
            run_command("umount", "--lazy", mount_point)
            time.sleep(0.2)
            run_command("mount", "--bind", device_directory, mount_point)

    thread = threading.Thread(target=interrupt_mount)
    thread.start()
    require_condition(
        lambda: cluster.run_admin_command("erase", "--yes").returncode == 0, 120, "the erasure"
    )
    is_finished.set()
    thread.join()
    time.sleep(30)
    summary = require_success(cluster.run_admin_command("erase", "--yes")).stdout[-100:]
    object_count = len(list(device_directory.glob("truck-1/log-*")))
    return object_count > 0, f"object_count={object_count} summary={summary}"


run_isolated(run_scenario)
