"""X4, P8: some member refuses a copy of the archive that lacks an export of the rolling move.

Steps: four servers export to S3, which is copied to a directory. One server moves. A peer exports
"clip" to S3. Through that peer, the operator removes another file, of which it is no replica. The
moved server exports later files to the directory. The other three servers then move.
Expected: a server refuses the copy. Actual: all accept it, and "clip" is only in the bucket.
Needs MINIO and boto3.
Control: no removal.
"""
import hashlib
import time
from pathlib import Path

import boto3

from harness import (
    IS_CONTROL, Cluster, describe_result, mount_ext4, mount_tmpfs, require_condition,
    require_success, run_isolated,
)
from harness_s3 import EXPORT_TABLE, URL, start_minio

TRUCK_COUNT = 30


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


def copy_archive(directory):
    """Returns the [export] table of the copy."""
    mount_ext4(directory, "64M")
    client = boto3.client(
        "s3", "us-east-1", endpoint_url=URL,
        aws_access_key_id="haul-test", aws_secret_access_key="haul-secret",
    )
    for entry in client.list_objects_v2(Bucket="archive")["Contents"]:
        path = directory / entry["Key"]
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(client.get_object(Bucket="archive", Key=entry["Key"])["Body"].read())
    return f'[export]\ndirectory = "{directory}"\n'


def move_server(server, export_table):
    server.stop()
    server.write_config(export_table)
    server.start().wait_for_readiness()
    time.sleep(2)


def run_scenario(directory):
    mount_tmpfs(Path("/dev/shm"), "1m")
    start_minio(directory)
    cluster = Cluster(directory, 4, EXPORT_TABLE).start()
    placements = {
        truck: export_file(cluster, "first", truck)
        for truck in (f"truck-{index + 1}" for index in range(TRUCK_COUNT))
    }
    writer_index, replica_indexes = placements["truck-1"]
    [moved_index] = set(range(4)) - replica_indexes
    export_table = copy_archive(directory / "new")
    move_server(cluster.servers[moved_index], export_table)
    export_file(cluster, "clip", "truck-1")
    time.sleep(7)
    if not IS_CONTROL:
        other_truck = next(
            truck for truck, (_, indexes) in placements.items() if writer_index not in indexes
        )
        require_success(cluster.run_admin_command(
            "remove", "first", "--sha256", hashlib.sha256(b"first").hexdigest(),
            server=cluster.servers[writer_index], truck=other_truck,
        ))
    time.sleep(3)
    for truck, (exporter_index, _) in placements.items():
        if exporter_index == moved_index:
            require_success(cluster.send_file("later", b"later", truck=truck))
    time.sleep(5)
    for index in replica_indexes:
        move_server(cluster.servers[index], export_table)
    time.sleep(8)
    failure_flags = list_metric(cluster, "export_failing")
    download = cluster.run_admin_command("get", "clip")
    return not any(failure_flags) and download.returncode != 0, (
        f"export_failing={failure_flags} stored_bytes={list_metric(cluster, 'stored_bytes')}; "
        f"get: {describe_result(download)}"
    )


run_isolated(run_scenario)
