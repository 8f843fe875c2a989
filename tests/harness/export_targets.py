"""Destinations of the export: a real S3 server, a directory and a webhook receiver."""

import hashlib
import http.server
import json
import os
import shutil
import tempfile
import threading
from pathlib import Path
from typing import Any

import boto3
import botocore.config
import botocore.exceptions

from harness.files import compute_sha256
from harness.namespaces import run_checked
from harness.ports import reserve_host_port, reserve_port
from harness.processes import Event, Process
from harness.testbed import REPOSITORY_ROOT, Testbed

ACCESS_KEY_ID = "haul-test"
SECRET_ACCESS_KEY = "haul-test-secret"
BUCKET = "uploads"
# Has characters that a URL must encode, so every request tests the signature.
PREFIX = "fleet 1+2/"
INTERNAL_PREFIX = ".haul/"
MINIO_ENVIRONMENT = {"MINIO_ROOT_USER": ACCESS_KEY_ID, "MINIO_ROOT_PASSWORD": SECRET_ACCESS_KEY,
                     "MINIO_UPDATE": "off", "MINIO_BROWSER": "off"}


def find_program(name: str) -> str | None:
    return shutil.which(name) or shutil.which(name, path=REPOSITORY_ROOT / "build/tools/bin")


def find_minio() -> str | None:
    return find_program("minio")


def write_certificate(certificate_path: Path, host: str) -> None:
    """Self-signed, with its key beside it where MinIO expects it."""
    run_checked([
        "openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
        "-nodes", "-subj", "/CN=minio", "-addext", f"subjectAltName=IP:{host}",
        "-out", certificate_path, "-keyout", certificate_path.with_name("private.key")])


def create_s3_client(url: str, certificate_path: Path) -> Any:
    return boto3.Session().client(
        "s3", endpoint_url=url, region_name="us-east-1", verify=str(certificate_path),
        aws_access_key_id=ACCESS_KEY_ID, aws_secret_access_key=SECRET_ACCESS_KEY,
        config=botocore.config.Config(retries={"total_max_attempts": 1}, proxies={}))


class S3Target:
    """MinIO with one versioned bucket, so that an object written twice is visible."""

    def __init__(self, testbed: Testbed, uses_tls: bool = False, host: str = "127.0.0.1") -> None:
        self.testbed = testbed
        self.address = f"{host}:{reserve_port()}"
        self.data_directory = testbed.make_path("minio")
        self.url = f"{'https' if uses_tls else 'http'}://{self.address}"
        self.certificate_path = testbed.make_path("certificates") / "public.crt"
        self.certificate_path.parent.mkdir()
        if uses_tls:
            write_certificate(self.certificate_path, host)
        self.client = create_s3_client(self.url, self.certificate_path)
        self.process: Process
        self.start()
        self.client.create_bucket(Bucket=BUCKET)
        self.client.put_bucket_versioning(Bucket=BUCKET,
                                          VersioningConfiguration={"Status": "Enabled"})

    def start(self) -> None:
        assert find_minio(), "minio is not on PATH; conda-forge has it as minio-server"
        self.process = self.testbed.start_process(
            "minio", [find_minio(), "server", "--quiet", "--address", self.address,
                      "--certs-dir", self.certificate_path.parent, self.data_directory],
            env=os.environ | MINIO_ENVIRONMENT)
        self.process.wait_while_running(self._is_ready, "the S3 API")

    def get_config(self, secret_access_key: str = SECRET_ACCESS_KEY, bucket: str = BUCKET,
                   credentials: str = "") -> str:
        """Continues an [export] table. `credentials` replaces the lines with the two keys."""
        keys = f'access_key_id = "{ACCESS_KEY_ID}"\nsecret_access_key = "{secret_access_key}"'
        return (f'[export.s3]\nendpoint = "{self.url}"\nbucket = "{bucket}"\n'
                f'prefix = "{PREFIX}"\n{credentials or keys}\n')

    def list_keys(self) -> list[str]:
        """Sorted, with one entry per write of an object, and without the manifests."""
        return sorted(key for key in self._list_versions("") if not key.startswith(INTERNAL_PREFIX))

    def list_chunk_keys(self) -> list[str]:
        return self._list_versions(INTERNAL_PREFIX + "chunks/")

    def fetch_sha256(self, key: str) -> str:
        body = self.client.get_object(Bucket=BUCKET, Key=PREFIX + key)["Body"]
        return hashlib.sha256(body.read()).hexdigest()

    def get_part_count(self, key: str) -> int:
        etag = self.client.head_object(Bucket=BUCKET, Key=PREFIX + key)["ETag"]
        return int(etag.strip('"').partition("-")[2] or 1)

    def replace_object(self, key: str, content: bytes) -> None:
        self.client.put_object(Bucket=BUCKET, Key=PREFIX + key, Body=content)

    def delete_object(self, key: str) -> None:
        self.client.delete_object(Bucket=BUCKET, Key=PREFIX + key)

    def delete_manifests(self) -> None:
        page = self.client.list_objects_v2(Bucket=BUCKET, Prefix=f"{PREFIX}{INTERNAL_PREFIX}index/")
        for manifest in page["Contents"]:
            self.client.delete_object(Bucket=BUCKET, Key=manifest["Key"])

    def _list_versions(self, prefix: str) -> list[str]:
        pages = self.client.get_paginator("list_object_versions").paginate(
            Bucket=BUCKET, **({"Prefix": PREFIX + prefix} if prefix else {}))
        return [version["Key"].removeprefix(PREFIX)
                for page in pages for version in page.get("Versions", [])]

    def _is_ready(self) -> bool:
        try:
            self.client.list_buckets()
        except (botocore.exceptions.BotoCoreError, botocore.exceptions.ClientError):
            return False
        return True


class SeaweedTarget(S3Target):
    """SeaweedFS, whose listings and errors differ from MinIO's. It starts only once."""

    def start(self) -> None:
        program = find_program("weed")
        assert program, "weed is not on PATH; conda-forge has it as seaweedfs"
        self.data_directory.mkdir()
        host, port = self.address.split(":")
        # Its components reach each other through /tmp/seaweedfs-*-PORT.sock.
        ports = [f"-{name}={reserve_host_port()}" for name in (
            "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port",
            "filer.port.grpc", "s3.port.grpc")]
        self.process = self.testbed.start_process(
            "seaweedfs", [program, "server", "-s3", f"-dir={self.data_directory}", f"-ip={host}",
                          f"-s3.port={port}", "-s3.port.iceberg=0", "-master.telemetry=false",
                          "-master.electionTimeout=1s", "-master.volumeSizeLimitMB=256",
                          "-volume.max=100", "-volume.minFreeSpace=0", "-volume.preStopSeconds=0",
                          *ports],
            env=os.environ | {"AWS_ACCESS_KEY_ID": ACCESS_KEY_ID,
                              "AWS_SECRET_ACCESS_KEY": SECRET_ACCESS_KEY})
        self.process.wait_while_running(self._is_ready, "the S3 API")


class DirectoryTarget:
    """By default in /dev/shm and trusted, which allows eviction without mounting a disk."""

    def __init__(self, testbed: Testbed, parent: Path = Path("/dev/shm")) -> None:
        self.directory = Path(testbed.enter_context(
            tempfile.TemporaryDirectory(prefix="haul-export-", dir=parent)))

    def get_config(self) -> str:
        """Continues an [export] table."""
        return f'directory = "{self.directory}"\ntrust_directory = true\n'

    def list_keys(self) -> list[str]:
        """Sorted, and without the manifests."""
        keys = [str(path.relative_to(self.directory))
                for path in self.directory.rglob("*") if path.is_file()]
        return sorted(key for key in keys if not key.startswith(INTERNAL_PREFIX))

    def fetch_sha256(self, key: str) -> str:
        return compute_sha256(self.directory / key)

    def replace_object(self, key: str, content: bytes) -> None:
        (self.directory / key).write_bytes(content)

    def delete_object(self, key: str) -> None:
        (self.directory / key).unlink()

    def delete_manifests(self) -> None:
        shutil.rmtree(self.directory / INTERNAL_PREFIX / "index")


class WebhookReceiver:
    """Answers every event with `status_code`."""

    BEARER_TOKEN = "haul-test-token"

    def __init__(self, testbed: Testbed, host: str = "127.0.0.1") -> None:
        self.status_code = 204
        self.accepted_events: list[Event] = []
        self.refused_events: list[Event] = []
        self.last_headers: dict[str, str] = {}
        receiver = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                event = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                status_code = receiver.status_code
                receiver.last_headers = dict(self.headers)
                (receiver.accepted_events if status_code < 300
                 else receiver.refused_events).append(event)
                self.send_response(status_code)
                self.end_headers()

            def log_message(self, *arguments: Any) -> None:
                pass

        self._server = http.server.ThreadingHTTPServer((host, 0), Handler)
        self.url = f"http://{host}:{self._server.server_port}/events"
        threading.Thread(target=self._server.serve_forever, args=[0.05], daemon=True).start()
        testbed.callback(self._server.server_close)
        testbed.callback(self._server.shutdown)

    def get_config(self) -> str:
        return (f'[export.webhook]\nurl = "{self.url}"\n'
                f'bearer_token = "{self.BEARER_TOKEN}"\n')
