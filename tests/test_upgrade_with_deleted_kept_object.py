"""The verification after an upgrade, and the objects of `remove --keep-exported`."""

import pytest

from harness.export_checks import export_files, make_config
from harness.ingest_tier import IngestTier, list_uploads
from harness.releases import get_previous_binary
from test_expected_failures import check_promise


@pytest.mark.parametrize("has_trigger", [False, True])
def test_upgrade_verifies_after_the_owner_has_deleted_a_kept_object(testbed, s3, has_trigger):
    """X6, Y4: a kept object is its owner's, and the archive has not moved."""
    new_binary, testbed.binary = testbed.binary, get_previous_binary()
    tier = IngestTier(testbed, make_config(s3))
    server = tier.servers[0]
    export_files(tier, {"kept": 10, "other": 20})
    kept, _ = list_uploads(server)
    result = server.run_admin("remove", "--truck", "truck-1", "--sha256", kept["sha256"],
                              "--keep-exported", "kept")
    assert result.returncode == 0, result.stderr
    if has_trigger:
        s3.delete_object(kept["export_key"])
    tier.kill()
    testbed.binary = new_binary
    tier.start()
    result = server.run_admin("archive verify")
    assert result.returncode in (0, 1), result.stderr
    check_promise(result.returncode == 0, result.stdout)
