"""`erase --dry-run` on a SeaweedFS bucket that has S3 Object Lock."""

import pytest

from harness.erasure import run_erase
from harness.export_targets import S3Target, SeaweedTarget
from test_object_lock import LockedTier


@pytest.mark.parametrize("has_trigger", [False, True])
def test_dry_run_knows_that_an_object_has_no_lock(testbed, has_trigger):
    """X15, X17: the credentials may read every lock."""
    locked = LockedTier(testbed, (SeaweedTarget if has_trigger else S3Target)(testbed))
    locked.export_files({"clip": 10})
    _, summary = run_erase(locked.server, "--truck", "truck-1", "--dry-run")
    assert summary["unknown_lock_count"] == 0, summary
