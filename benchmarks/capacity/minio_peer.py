"""Three MinIO servers with TLS, in place of a haul cluster."""

import json
import random
import sys
import time
from collections.abc import Sequence
from pathlib import Path

import botocore.exceptions

from capacity import minio_sender
from capacity.bench import SERVER_HOST, Bench
from harness.export_targets import (BUCKET, MINIO_ENVIRONMENT, create_s3_client, find_minio,
                                    write_certificate)
from harness.namespaces import enter_namespace
from harness.processes import Event, wait_until

HEADER_SIZE = 66  # Ethernet, IPv4, and TCP with timestamps.
SENDER_COUNT = 3
VERIFIED_FILE_COUNT = 20
ANONYMOUS_WRITE_POLICY = {"Version": "2012-10-17", "Statement": [{
    "Effect": "Allow", "Principal": {"AWS": ["*"]}, "Action": ["s3:PutObject"],
    "Resource": [f"arn:aws:s3:::{BUCKET}/*"]}]}


def start_servers(bench: Bench) -> Path:
    """Returns the path of their certificate."""
    assert find_minio(), "minio is not on PATH; conda-forge has it as minio-server"
    directory = bench.testbed.make_path("certificates")
    (directory / "CAs").mkdir(parents=True)
    certificate_path = directory / "public.crt"
    write_certificate(certificate_path, SERVER_HOST)
    (directory / "CAs/public.crt").write_bytes(certificate_path.read_bytes())
    drives = [f"https://{SERVER_HOST}:{port}{bench.testbed.make_path('drive')}"
              for port in bench.ports]
    # MINIO_CI_CD allows drives that share the root file system.
    environment = MINIO_ENVIRONMENT | {"HOME": bench.testbed.directory, "MINIO_CI_CD": 1,
                                       "MINIO_API_REQUESTS_MAX": 10_000}
    for port in bench.ports:
        bench.start_on(True, "minio", "env", "-i",
                       *(f"{name}={value}" for name, value in environment.items()),
                       find_minio(), "server", "--quiet", "--address", f"{SERVER_HOST}:{port}",
                       "--certs-dir", directory, *drives)
    return certificate_path


def measure_minio(bench: Bench, trucks: Sequence[tuple[int, int]]) -> tuple[float, float, Event]:
    """Like Bench.measure_interval(). Each truck has its bytes per second and its file size.

    MinIO confirms only whole files, so the rate is that of the TCP payload on the link.
    """
    certificate_path = start_servers(bench)
    client = create_s3_client(f"https://{SERVER_HOST}:{bench.ports[0]}", certificate_path)

    def create_bucket() -> bool | None:
        try:
            client.create_bucket(Bucket=BUCKET)
        except (botocore.exceptions.BotoCoreError, botocore.exceptions.ClientError):
            return None
        return True

    with enter_namespace(bench.client):
        wait_until(create_bucket, "MinIO's bucket")
        client.put_bucket_policy(Bucket=BUCKET, Policy=json.dumps(ANONYMOUS_WRITE_POLICY))
    rows = [[bench.ports[index // SENDER_COUNT % len(bench.ports)], f"/{BUCKET}/truck-{index}",
             *truck] for index, truck in enumerate(trucks)]
    senders = [bench.start_on(False, "sender", sys.executable, minio_sender.__file__,
                              certificate_path, SERVER_HOST, json.dumps(rows[index::SENDER_COUNT]))
               for index in range(min(SENDER_COUNT, len(rows)))]
    time.sleep(bench.options.warm_up)
    start = bench.sample_cpu()
    time.sleep(bench.options.seconds)
    cpu = bench.describe_cpu(start, bench.sample_cpu())
    failures = [event for sender in senders for event in sender.read_events("failed")]
    files = [event for sender in senders for event in sender.read_events("saved")]
    for sender in senders:
        sender.kill()
    if failures or not files:
        raise RuntimeError(f"{len(files)} files were saved, and these failed: {failures[:5]}")
    with enter_namespace(bench.client):
        for file in random.sample(files, min(VERIFIED_FILE_COUNT, len(files))):
            body = client.get_object(Bucket=BUCKET, Key=file["path"].split("/", 2)[2])["Body"]
            if body.read() != minio_sender.generate_content(file["size"]):
                raise RuntimeError(f"{file['path']} was read back wrong")
    events = cpu["events_per_s"]
    rate = events["wire_bytes_in"] - HEADER_SIZE * events["packets_in"]
    return rate, rate / cpu["busy_cores"], cpu
