"""An upgrade on backups of the previous release that lack a removal."""

from harness.export_checks import make_config, wait_for_eviction, write_files
from harness.ingest_tier import IngestTier, list_uploads
from harness.releases import get_previous_binary
from harness.s3_stub import S3Stub, make_error
from test_archive import remove_file
from test_archive_identity import export_from_agent, use_other_hosts, wait_for_archive_check
from test_expected_failures import check_promise, expect_failure


@expect_failure()
def test_a_removal_covers_a_send_that_the_backup_has_not_exported(testbed, has_trigger):
    """U7: the archive has the removal, so the old disk must not return the file."""
    new_binary, stub = testbed.binary, S3Stub(testbed)
    testbed.binary = get_previous_binary()
    tier = IngestTier(testbed, make_config(stub), 1)
    export_from_agent(tier, "clip")
    if has_trigger:
        stub.intercept_request = lambda request: (
            make_error(503, "SlowDown") if request.method == "PUT" else None)
    files = write_files(testbed, {"clip": 1000}, seed=5)
    tier.send_files(files)
    if not has_trigger:
        wait_for_eviction(tier)
    with use_other_hosts(testbed, tier):
        stub.intercept_request = lambda request: None
        wait_for_eviction(tier)
        assert remove_file(tier.servers[0], files).returncode == 0
        assert len(list_uploads(tier.servers[0])) == 1
    testbed.binary = new_binary
    tier.start()
    wait_for_archive_check(tier)
    versions = list_uploads(tier.servers[0])
    check_promise(len(versions) == 1, f"{len(versions)} versions are listed, expected 1")
