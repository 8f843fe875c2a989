"""S3 Object Lock on an object that SeaweedFS omits from its listings of versions."""

import os
import time

import pytest

from harness.agents import save_through_agent
from harness.erasure import run_erase
from harness.export_checks import wait_for_eviction
from harness.export_targets import SeaweedTarget
from harness.ingest_tier import list_uploads
from test_expected_failures import check_promise
from test_object_lock import LockedTier


@pytest.mark.parametrize("has_trigger", [False, True])
def test_dry_run_reports_the_lock_of_an_unlisted_object(testbed, has_trigger):
    """X15: `erase --json` reports `locked`."""
    locked = LockedTier(testbed, SeaweedTarget(testbed))
    directory_name = "maps.versions" if has_trigger else "maps"
    path = testbed.directory / "tier-agent-state-spool" / directory_name / "tile.bin"
    path.parent.mkdir(parents=True)
    path.write_text("tile")
    os.utime(path, (time.time() - 60,) * 2)
    save_through_agent(locked.tier, [])
    wait_for_eviction(locked.tier)
    [upload] = list_uploads(locked.server)
    locked.set_hold(upload, "ON")
    lines, summary = run_erase(locked.server, "--truck", "truck-1", "--dry-run")
    check_promise(summary["locked_count"] == 1, (lines, summary))
