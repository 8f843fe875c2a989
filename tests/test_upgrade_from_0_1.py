"""Upgrades of a server of release 0.1.1; see harness/released_rollback.py."""

import hashlib
import shutil

from harness import wait_until
from harness.export_checks import check_downloads
from harness.export_targets import DirectoryTarget
from harness.files import compute_sha256
from harness.ingest_tier import IngestTier, list_uploads, read_status
from harness.released_data import PARTIAL_FILE_SIZE, write_source_file
from harness.released_rollback import FILE_SIZES
from harness.releases import extract_archive
from test_archive import remove_file


def make_files(testbed, *names):
    paths = [write_source_file(testbed, name, FILE_SIZES[name]) for name in names]
    return {path: compute_sha256(path) for path in paths}


def test_partial_get_refuses_to_order_a_migrated_prefix_and_selects_it_by_sha256(testbed):
    name = "after-backup"
    sample = extract_archive(testbed, "0.1.1-rollback")
    [server] = IngestTier(testbed, "", data_directories=[sample / "continued/data"]).servers
    path = write_source_file(testbed, name, PARTIAL_FILE_SIZE)
    sha256 = compute_sha256(path)
    [prefix] = [upload for upload in list_uploads(server) if not upload["complete"]]
    for option in ("--partial", "--follow"):
        result = server.run_admin("get", "--truck", "truck-1", option, name)
        assert (result.returncode, result.stdout) == (2, ""), result.stderr
        assert "did not record which version" in result.stderr
        assert sha256 in result.stderr
    expected_content = path.read_bytes()[:prefix["committed_offset"]]
    assert expected_content
    assert (server.fetch_sha256(name, "--partial", "--sha256", sha256)
            == hashlib.sha256(expected_content).hexdigest())
    check_downloads(server, make_files(testbed, name))


def test_second_upgrade_with_a_new_cluster_id_keeps_the_files_saved_after_the_rollback(testbed):
    sample = extract_archive(testbed, "0.1.1-rollback")
    target = DirectoryTarget(testbed)
    shutil.copytree(sample / "backup/export", target.directory, dirs_exist_ok=True)
    config = (f'[export]\ndirectory = "{target.directory}"\nevict = false\n'
              'partial_idle_time = "3650d"\n')
    tier = IngestTier(testbed, config, data_directories=[sample / "backup/data"])
    [server] = tier.servers

    def wait_for_exports(upload_count):
        wait_until(lambda: sum(bool(upload["export_key"]) for upload in list_uploads(server))
                   == upload_count, f"{upload_count} exported uploads")

    tier.send_files([write_source_file(testbed, "after-backup", 2000)])
    wait_for_exports(2)
    assert remove_file(server, make_files(testbed, "before-backup")).returncode == 0
    assert server.process.stop() == 0

    # The rollback. As with `aws s3 sync`, the trial's records and its tombstone stay in the
    # archive, and the object that it has deleted stays deleted.
    shutil.rmtree(server.data_directory)
    (sample / "continued/data").rename(server.data_directory)
    shutil.copytree(sample / "continued/export", target.directory, dirs_exist_ok=True,
                    ignore=shutil.ignore_patterns("before-backup@*"))
    expected_files = make_files(testbed, *FILE_SIZES)

    server.start()
    wait_until(lambda: "export.cluster_id" in str(read_status(server)), "the refusal")
    assert not read_status(server)["ready"]
    for _ in range(2):
        tier.restart_with_config(f'{config}cluster_id = "{"ab" * 16}"\n')
        check_downloads(server, expected_files)
        wait_for_exports(2)
        assert (sorted(upload["sha256"] for upload in list_uploads(server) if upload["complete"])
                == sorted(expected_files.values()))
