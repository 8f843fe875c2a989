"""O4, O8: after an upgrade from 0.1, `erase` of that release's exported files times out.

OLD_HAUL (0.1.1) exports 1,500 small files to MinIO. Expected: `erase --yes` succeeds within 90 s.
--wait first lets the upgraded server run for 330 s. With --control, PREVIOUS_HAUL (0.2.0) exports
the files instead.
"""
import os
import sys
import time

import boto3

from harness import HAUL, IS_CONTROL, Cluster, mount_tmpfs, require_condition, run_isolated
from harness_s3 import EXPORT_TABLE, URL, start_minio

FILE_COUNT = 1500


def count_objects(prefix):
    client = boto3.client(
        "s3", "us-east-1", endpoint_url=URL,
        aws_access_key_id="haul-test", aws_secret_access_key="haul-secret",
    )
    pages = client.get_paginator("list_objects_v2").paginate(Bucket="archive", Prefix=prefix)
    return sum(page["KeyCount"] for page in pages)


def run_scenario(directory):
    (directory / "s3").mkdir()
    mount_tmpfs(directory / "s3", "1g")
    start_minio(directory)
    cluster = Cluster(directory, 1, EXPORT_TABLE)
    [server], agent = cluster.servers, cluster.create_agent()
    server.command[0] = agent.command[0] = os.environ["PREVIOUS_HAUL" if IS_CONTROL else "OLD_HAUL"]
    for index in range(FILE_COUNT):
        (agent.spool_directory / f"file-{index}").write_bytes(os.urandom(200))
    cluster.start()
    agent.start()
    require_condition(lambda: count_objects("truck-1/") == FILE_COUNT, 180, "the export")
    time.sleep(6)
    agent.stop()
    server.stop()
    server.command[0] = HAUL
    cluster.start()
    time.sleep(330 if "--wait" in sys.argv else 3)
    manifest_count, start_time = count_objects(".haul/index/"), time.monotonic()
    result = cluster.run_admin_command("erase", "--yes", timeout_s=90)
    return result.returncode != 0, (
        f"erase: exit code {result.returncode} after {time.monotonic() - start_time:.0f} s; "
        f"{count_objects('truck-1/')} objects remain; {manifest_count=}; {result.stderr!r}"
    )


run_isolated(run_scenario)
