"""Data directories and export targets that a release wrote; see harness/released_data.py."""

import hashlib
import json
import shutil
import tarfile
from pathlib import Path

import pytest

from harness import wait_until
from harness.export_targets import DirectoryTarget
from harness.files import compute_sha256
from harness.ingest_tier import IngestTier, list_uploads, read_status
from harness.released_data import (PARTIAL_FILE_SIZE, REMOVED_FILE_SIZE, REMOVED_NAMES,
                                   SERVER_COUNTS, restart_tier, write_source_file)

RELEASES = ["0.1.0"]


def start_on_sample(testbed, release, server_count):
    """Returns the tier, which has no export target yet, and the sample's directory."""
    directory = testbed.make_path("sample")
    with tarfile.open(Path(__file__).parent / f"released_data/{release}.tar.xz") as archive:
        archive.extractall(directory)
    sample = directory / f"servers-{server_count}"
    tier = IngestTier(testbed, "", server_count)
    tier.kill()
    for index, server in enumerate(tier.servers):
        shutil.rmtree(server.data_directory)
        shutil.copytree(sample / f"data-{index}", server.data_directory)
    if server_count > 1:
        # The stored map has other ports.
        arguments = tier.servers[0].arguments
        map_path = arguments[arguments.index("--cluster-map") + 1]
        map_path.write_text(json.dumps(json.loads(map_path.read_text()) | {"version": 2}))
    tier.start()
    return tier, sample


def check_downloads(tier, uploads):
    for upload in uploads:
        content = write_source_file(tier.testbed, upload["name"], upload["size"]).read_bytes()
        expected_sha256 = hashlib.sha256(content[:upload["committed_offset"]]).hexdigest()
        for server in tier.servers:
            assert server.fetch_sha256(upload["name"], "--partial", "--sha256",
                                       upload["sha256"]) == expected_sha256, upload


@pytest.mark.parametrize("server_count", SERVER_COUNTS)
@pytest.mark.parametrize("release", RELEASES)
def test_opens_and_continues_the_data_of_a_release(testbed, release, server_count):
    tier, sample = start_on_sample(testbed, release, server_count)
    expected = json.loads((sample / "expected.json").read_text())
    uploads = expected["uploads"]
    assert len(uploads) == 8
    for server, stored_bytes in zip(tier.servers, expected["stored_bytes"]):
        assert list_uploads(server) == uploads
        assert read_status(server)["metrics"]["stored_bytes"] == stored_bytes
        for name in REMOVED_NAMES:
            assert server.run_admin("get", "--partial", "--truck", "truck-1", name).returncode == 3
        assert server.fetch_sha256("complete") == compute_sha256(
            write_source_file(testbed, "complete", 100))
    check_downloads(tier, [upload for upload in uploads if "evicted" not in upload["name"]])
    # Each replica has answered from its own disk.
    assert tier.sum_metric("checksum_failures_total") + tier.sum_metric("disk_errors_total") == 0
    assert server_count == 1 or tier.sum_metric("cluster_repaired_bytes_total") == 0

    target = DirectoryTarget(testbed)
    shutil.copytree(sample / "export", target.directory, dirs_exist_ok=True)
    restart_tier(tier, '[cluster]\nexport_delay = "1s"\n[export]\npartial_idle_time = "3650d"\n'
                 + target.get_config())
    check_downloads(tier, uploads)

    tier.send_files([write_source_file(testbed, name, PARTIAL_FILE_SIZE)
                     for name in ("prefix", "exported-prefix", "evicted-prefix")]
                    + [write_source_file(testbed, name, REMOVED_FILE_SIZE)
                       for name in REMOVED_NAMES])
    wait_until(lambda: all(upload["export_key"] for upload in list_uploads(tier.servers[0])),
               "an export key for every upload")
    uploads = list_uploads(tier.servers[0])
    generations = {upload["name"]: upload["generation"] for upload in uploads}
    assert [generations[name] for name in ("prefix", *REMOVED_NAMES)] == [1, 2, 2]
    assert [upload["complete"] for upload in uploads] == [True] * 10
    check_downloads(tier, uploads)
