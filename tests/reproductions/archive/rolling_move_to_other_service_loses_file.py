"""X4, P8: some member refuses a copy of the archive that lacks an export of the rolling move.

Steps: four servers export to a directory, which is copied to S3. One server moves. A peer exports
"clip" to the directory, and the moved server exports later files to S3. The others then move.
Expected: a server refuses the copy. Actual: all accept it, so the operator may delete the
directory, which has the only copy of "clip". Needs MINIO and boto3.
Control: the copy is another directory.
"""
import shutil
import time
from pathlib import Path

import boto3

from harness import (
    IS_CONTROL, Cluster, describe_result, mount_ext4, mount_tmpfs, require_condition,
    require_success, run_isolated,
)
from harness_s3 import EXPORT_TABLE, URL, start_minio

TRUCK_COUNT = 12


def list_metric(cluster, name):
    return [server.get_metrics().get(name, 0) for server in cluster.servers]


def export_file(cluster, name, truck):
    """Returns the indexes of the exporting server and of the replicas."""
    names = ("exported_objects_total", "exported_uploads")
    previous_rows = [list_metric(cluster, metric) for metric in names]
    require_success(cluster.send_file(name, name.encode(), truck=truck))
    require_condition(
        lambda: sum(list_metric(cluster, names[1])) == sum(previous_rows[1]) + 3, 60, "the export"
    )
    time.sleep(0.3)
    [exporter_index], replica_indexes = (
        {index for index, value in enumerate(list_metric(cluster, metric)) if value > row[index]}
        for metric, row in zip(names, previous_rows)
    )
    return exporter_index, replica_indexes


def copy_archive(source_directory):
    """Returns the [export] table of the copy."""
    if IS_CONTROL:
        target_directory = source_directory.with_name("new")
        mount_ext4(target_directory, "64M")
        shutil.copytree(source_directory, target_directory, dirs_exist_ok=True)
        return f'[export]\ndirectory = "{target_directory}"\n'
    client = boto3.client(
        "s3", "us-east-1", endpoint_url=URL,
        aws_access_key_id="haul-test", aws_secret_access_key="haul-secret",
    )
    for path in filter(Path.is_file, source_directory.rglob("*")):
        key = str(path.relative_to(source_directory))
        client.put_object(Bucket="archive", Key=key, Body=path.read_bytes())
    return EXPORT_TABLE


def move_server(server, export_table):
    server.stop()
    server.write_config(export_table)
    server.start().wait_for_readiness()
    time.sleep(2)


def run_scenario(directory):
    mount_tmpfs(Path("/dev/shm"), "1m")
    start_minio(directory)
    archive_directory = directory / "old"
    mount_ext4(archive_directory, "64M")
    cluster = Cluster(directory, 4, f'[export]\ndirectory = "{archive_directory}"\n').start()
    placements = {
        truck: export_file(cluster, "first", truck)
        for truck in (f"truck-{index + 1}" for index in range(TRUCK_COUNT))
    }
    [moved_index] = set(range(4)) - placements["truck-1"][1]
    export_table = copy_archive(archive_directory)
    move_server(cluster.servers[moved_index], export_table)
    export_file(cluster, "clip", "truck-1")
    time.sleep(2)
    for truck, (exporter_index, _) in placements.items():
        if exporter_index == moved_index:
            require_success(cluster.send_file("later", b"later", truck=truck))
    time.sleep(5)
    for index in placements["truck-1"][1]:
        move_server(cluster.servers[index], export_table)
    time.sleep(5)
    failure_flags = list_metric(cluster, "export_failing")
    download = cluster.run_admin_command("get", "clip")
    return not any(failure_flags) and download.returncode != 0, (
        f"export_failing={failure_flags} stored_bytes={list_metric(cluster, 'stored_bytes')}; "
        f"get: {describe_result(download)}"
    )


run_isolated(run_scenario)
