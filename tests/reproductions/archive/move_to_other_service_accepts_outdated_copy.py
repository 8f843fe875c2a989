"""X4, X6: a member does not deny a file that its cluster has exported to the former target.

Steps: four servers export to a directory. Stop the one that is no replica of the truck, and copy
the archive to S3. Its peers export "clip" meanwhile.
Start it with S3, then download and remove "clip" through it.
Expected: it refuses the copy, and both commands exit with 75. Actual: it accepts the copy, `get`
reports a loss, and `remove` exits with 0 and leaves the object. Needs MINIO and boto3.
Control: the copy is another directory.
"""
import hashlib
import shutil
import time
from pathlib import Path

import boto3

from harness import (
    IS_CONTROL, Cluster, describe_result, mount_ext4, mount_tmpfs, require_condition,
    require_success, run_isolated, wait_until,
)
from harness_s3 import EXPORT_TABLE, URL, start_minio


def list_metric(servers, name):
    return [server.get_metrics().get(name, 0) for server in servers]


def export_file(cluster, servers, name, expected_count):
    require_success(cluster.send_file(name, name.encode(), servers=servers))
    require_condition(
        lambda: sum(list_metric(servers, "exported_uploads")) == expected_count, 60, "the export"
    )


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


def run_scenario(directory):
    mount_tmpfs(Path("/dev/shm"), "1m")
    start_minio(directory)
    archive_directory = directory / "old"
    mount_ext4(archive_directory, "64M")
    cluster = Cluster(directory, 4, f'[export]\ndirectory = "{archive_directory}"\n').start()
    export_file(cluster, cluster.servers, "first", 3)
    server = cluster.servers[list_metric(cluster.servers, "exported_uploads").index(0)]
    server.stop()
    server.write_config(copy_archive(archive_directory))
    export_file(cluster, [peer for peer in cluster.servers if peer is not server], "clip", 6)
    time.sleep(2)
    server.start().wait_for_readiness()
    time.sleep(5)
    wait_until(lambda: not any(list_metric(cluster.servers, "stored_bytes")), 15)
    download = cluster.run_admin_command("get", "clip", server=server)
    sha256 = hashlib.sha256(b"clip").hexdigest()
    removal = cluster.run_admin_command("remove", "clip", "--sha256", sha256, server=server)
    time.sleep(5)
    has_object = any(archive_directory.glob("truck-1/clip*"))
    return (removal.returncode == 0 and has_object) or download.returncode == 1, (
        f"remove: exit_code={removal.returncode} has_object={has_object}; "
        f"get: {describe_result(download)}"
    )


run_isolated(run_scenario)
