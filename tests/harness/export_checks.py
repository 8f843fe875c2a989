"""What the tests of the export share."""

from pathlib import Path

from harness.export_targets import DirectoryTarget, S3Target, WebhookReceiver
from harness.files import write_random_file
from harness.ingest_tier import IngestTier, list_uploads
from harness.processes import wait_until
from harness.s3_stub import S3Stub
from harness.testbed import Server, Testbed

Target = DirectoryTarget | S3Target | S3Stub
Files = dict[Path, str]  # The SHA-256 by path.


def make_config(target: Target, settings: str = "", webhook: WebhookReceiver | None = None,
                export_delay: str = "120s") -> str:
    return (f'[cluster]\nexport_delay = "{export_delay}"\n'
            f'[export]\npart_size = "5MiB"\n{settings}\n{target.get_config()}'
            + (webhook.get_config() if webhook else ""))


def write_files(testbed: Testbed, sizes: dict[str, int], seed: int = 0) -> Files:
    directory = testbed.make_path("source")
    return {directory / name: write_random_file(directory / name, size, seed + index)
            for index, (name, size) in enumerate(sizes.items())}


def wait_for_eviction(tier: IngestTier) -> None:
    tier.wait_for_metric("stored_bytes", 0)
    wait_until(lambda: all(upload["export_key"] for upload in list_uploads(tier.servers[0])),
               "an export key for every upload")


def export_files(tier: IngestTier, sizes: dict[str, int], seed: int = 0) -> Files:
    files = write_files(tier.testbed, sizes, seed)
    tier.send_files(list(files))
    wait_for_eviction(tier)
    return files


def check_target(target: Target, server: Server, files: Files) -> None:
    """The target holds each file once, under the key that `haul list` shows."""
    uploads = list_uploads(server)
    assert sorted(upload["sha256"] for upload in uploads) == sorted(files.values()), uploads
    keys = target.list_keys()
    assert keys == sorted(upload["export_key"] for upload in uploads), (keys, uploads)
    for upload in uploads:
        assert target.fetch_sha256(upload["export_key"]) == upload["sha256"], upload


def check_downloads(server: Server, files: Files) -> None:
    for path, sha256 in files.items():
        assert server.fetch_sha256(path.name) == sha256, path
