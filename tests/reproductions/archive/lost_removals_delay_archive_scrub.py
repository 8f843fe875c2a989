"""P9, X3, X6: versions that the archive has lost do not delay the scrub of other objects.

Steps: three servers, scrub_interval = "20s". The archive is restored from a backup, so it lacks
40 objects and their manifests. Erase those files. The object of "z", which is in the backup, is
deleted too.
Expected: the next scrub reports "z" as lost, and `erase` succeeds after it. Actual: each erased
version pauses the scrub for 10 s.
Control: the 40 files are not erased.
"""
import shutil
import time
from pathlib import Path

from harness import (
    IS_CONTROL, Cluster, mount_ext4, mount_tmpfs, require_condition, require_success, run_haul,
    run_isolated, wait_until,
)

FILE_COUNT = 40


def list_metric(cluster, name):
    return [server.get_metrics().get(name, 0) for server in cluster.servers]


def export_files(cluster, names, expected_count):
    paths = [cluster.write_source(name, name.encode()) for name in names]
    require_success(run_haul("send", *paths, *cluster.get_truck_options()))
    require_condition(
        lambda: min(list_metric(cluster, "exported_uploads")) == expected_count
        and not any(list_metric(cluster, "stored_bytes")), 60, "the eviction"
    )


def run_scenario(directory):
    mount_tmpfs(Path("/dev/shm"), "1m")
    archive_directory = directory / "archive"
    mount_ext4(archive_directory, "64M")
    export_table = f'[export]\ndirectory = "{archive_directory}"\nscrub_interval = "20s"\n'
    cluster = Cluster(directory, 3, export_table).start()
    export_files(cluster, ["z"], 1)
    time.sleep(1)
    shutil.copytree(archive_directory, directory / "backup")
    export_files(cluster, [f"clip-{index}" for index in range(FILE_COUNT)], FILE_COUNT + 1)
    for path in list(filter(Path.is_file, archive_directory.rglob("*"))):
        is_in_backup = (directory / "backup" / path.relative_to(archive_directory)).exists()
        if not is_in_backup or path.name.startswith("z@"):
            path.unlink()
    if not IS_CONTROL:
        cluster.run_admin_command("erase", "--prefix", "clip", "--yes")
    start_time = time.monotonic()
    is_reported = wait_until(
        lambda: any("has lost object truck-1/z@" in server.log_path.read_text()
                    for server in cluster.servers), 60
    )
    elapsed_s = time.monotonic() - start_time
    erasure = cluster.run_admin_command("erase", "--prefix", "clip", "--yes")
    return not is_reported, (
        f"is_reported={is_reported} elapsed_s={elapsed_s:.0f}; erase: "
        f"exit_code={erasure.returncode}"
    )


run_isolated(run_scenario)
