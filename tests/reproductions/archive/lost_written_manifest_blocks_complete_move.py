"""docs/export.md: a complete copy of an archive that the scrub has repaired is accepted.

Steps: three servers. `remove` runs through one that exports nothing. The archive is restored from a
backup of before that removal, and the scrub repairs it. After a further export all servers stop,
and the archive's file system is mounted at another path.
Expected: all use it. Actual: that server refuses it at every start; `remove` exits with 75.
Control: no restore.
"""
import hashlib
import shutil
import time
from pathlib import Path

from harness import (
    IS_CONTROL, Cluster, describe_result, mount_ext4, mount_tmpfs, require_condition,
    require_success, run_command, run_isolated,
)


def list_metric(cluster, name):
    return [server.get_metrics().get(name, 0) for server in cluster.servers]


def export_file(cluster, name):
    previous_count = sum(list_metric(cluster, "exported_objects_total"))
    require_success(cluster.send_file(name, name.encode()))
    require_condition(
        lambda: sum(list_metric(cluster, "exported_objects_total")) > previous_count, 60, "export"
    )
    time.sleep(2)


def remove_file(cluster, name, server):
    sha256 = hashlib.sha256(name.encode()).hexdigest()
    return cluster.run_admin_command("remove", name, "--sha256", sha256, server=server)


def make_export_table(directory):
    return f'[export]\ndirectory = "{directory}"\nscrub_interval = "5s"\n'


def stop_servers(cluster):
    for server in cluster.servers:
        server.stop()


def run_scenario(directory):
    mount_tmpfs(Path("/dev/shm"), "1m")
    old_directory, new_directory = directory / "old", directory / "new"
    mount_ext4(old_directory, "64M")
    cluster = Cluster(directory, 3, make_export_table(old_directory)).start()
    export_file(cluster, "first")
    export_file(cluster, "clip")
    server = cluster.servers[list_metric(cluster, "exported_objects_total").index(0)]
    shutil.copytree(old_directory, directory / "backup")
    require_success(remove_file(cluster, "clip", server))
    stop_servers(cluster)
    if not IS_CONTROL:
        shutil.rmtree(old_directory / ".haul")
        shutil.copytree(directory / "backup", old_directory, dirs_exist_ok=True)
    cluster.start()
    require_condition(lambda: not list(old_directory.glob("truck-1/clip@*")), 30, "the scrub")
    time.sleep(6)
    export_file(cluster, "later")
    stop_servers(cluster)
    new_directory.mkdir()
    run_command("mount", "--move", old_directory, new_directory)
    for _ in range(2):
        stop_servers(cluster)
        for member in cluster.servers:
            member.write_config(make_export_table(new_directory))
        cluster.start()
        time.sleep(7)
    removal = remove_file(cluster, "later", server)
    return removal.returncode != 0, (
        f"export_failing={list_metric(cluster, 'export_failing')}; "
        f"remove: {describe_result(removal)}"
    )


run_isolated(run_scenario)
