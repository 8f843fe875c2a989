"""`haul archive verify` and removals on incomplete or damaged copies of the archive."""

import pytest

from harness import wait_until
from harness.export_checks import check_downloads, export_files
from harness.ingest_tier import IngestTier, read_status
from harness.releases import get_previous_binary
from harness.s3_stub import S3Stub, StoredObject
from test_archive import remove_file, run_get
from test_archive_identity import start_on_empty_disks, wait_for_archive_check, wait_for_readiness
from test_archive_move import (copy_archive, list_data_keys, make_prefix_config, move_archive,
                               restart_server, run_verify, wait_for_refusal)
from test_object_lock import LockedTier


def test_verify_names_a_truncated_manifest_until_it_is_copied_again(testbed):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_prefix_config(stub, "old"))
    files = export_files(tier, {"clip": 1000})
    tier.restart_with_config(make_prefix_config(stub, "old"))  # Stores the cursor.
    wait_for_archive_check(tier)
    assert tier.servers[0].process.stop() == 0
    copy_archive(stub)
    [key] = [key for key in stub.objects if key.startswith("new/.haul/index/")]
    original, stub.objects[key] = stub.objects[key], StoredObject(b"", b"empty")
    move_archive(tier, make_prefix_config(stub, "new"))
    for _ in range(2):
        result = tier.servers[0].run_admin("archive verify")
        assert result.returncode == 1
        assert key.removeprefix("new/") in result.stdout + result.stderr
    stub.objects[key] = original
    assert run_verify(tier.servers[0]) == (0, [])
    start_on_empty_disks(tier)
    wait_until(lambda: read_status(tier.servers[0])["ready"], "readiness")
    check_downloads(tier.servers[0], files)


def test_upgrade_verifies_after_removal_of_locked_version(testbed, s3):
    new_binary, testbed.binary = testbed.binary, get_previous_binary()
    locked = LockedTier(testbed, s3)
    held, _ = locked.export_files({"held": 10, "plain": 20})
    locked.set_hold(held, "ON")
    locked.remove_upload(held)
    locked.tier.kill()
    testbed.binary = new_binary
    locked.tier.start()
    result = locked.server.run_admin("archive verify")
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("server_count", [1, 4])
def test_removal_between_move_and_second_copy(testbed, server_count):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_prefix_config(stub, "old"), server_count)
    export_files(tier, {"first": 1000})
    copy_archive(stub)
    files = export_files(tier, {"clip": 1000})
    move_archive(tier, make_prefix_config(stub, "new"))
    assert remove_file(tier.servers[0], files).returncode == 0
    copy_archive(stub)
    assert run_verify(tier.servers[0]) == (0, [])
    assert "clip@" not in str(list_data_keys(stub, "new"))


def test_moved_member_that_is_no_replica_denies_no_file(testbed):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_prefix_config(stub, "old"), 4)
    export_files(tier, {"first": 1000})
    server = min(tier.servers,
                 key=lambda server: read_status(server)["metrics"]["exported_uploads"])
    copy_archive(stub)
    restart_server(tier, server, make_prefix_config(stub, "new"))
    wait_for_refusal(server)
    wait_for_readiness(tier)
    files = export_files(tier, {"clip": 1000})
    assert run_get(server, "clip").returncode == 75
    assert tier.sum_metric("archive_lost_uploads") == 0
    # A replica executes the removal, in the cluster's archive.
    assert "clip@" in str(list_data_keys(stub, "old"))
    assert remove_file(server, files).returncode == 0
    assert "clip@" not in str(list_data_keys(stub, "old"))
    assert tier.sum_metric("archive_lost_uploads") == 0
