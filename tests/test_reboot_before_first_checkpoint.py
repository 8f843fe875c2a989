"""An upgraded cluster that reboots between its first catalog root and its first checkpoint."""

import pytest

from harness import wait_until
from harness.export_checks import export_files, make_config
from harness.ingest_tier import read_status
from harness.local_cluster import find_restart_evidence
from harness.releases import get_previous_binary
from harness.s3_stub import make_error
from test_archive import run_get
from test_catalog import SETTINGS, list_keys, start_tier


def refuse_checkpoint(request):
    is_checkpoint = request.method == "PUT" and "/t/" in request.key
    return make_error(503, "SlowDown") if is_checkpoint else None


def list_refusals(tier):
    return [warning for server in tier.servers for warning in read_status(server)["warnings"]
            if "a catalog without a checkpoint" in warning]


def has_archive_check_ended(tier):
    return tier.servers[0].run_admin("list").returncode == 0


@pytest.mark.parametrize("has_trigger", [False, True])
def test_upgraded_cluster_answers_after_a_reboot(testbed, has_trigger):
    """Two of the five servers are no replica of the truck, and so have no root."""
    binary, testbed.binary = testbed.binary, get_previous_binary()
    stub, tier = start_tier(testbed, 5, settings="")
    export_files(tier, {"clip.mp4": 1000})
    testbed.binary = binary
    if has_trigger:
        stub.intercept_request = refuse_checkpoint
    tier.restart_with_config(make_config(stub, SETTINGS))
    tier.wait_for_metric("cataloged_uploads", 3)
    wait_until(lambda: has_trigger or list_keys(stub, "/t/"), "a checkpoint")

    evidence_paths = [find_restart_evidence(server.process.pid) for server in tier.servers]
    tier.kill()
    for path in evidence_paths:
        path.unlink()
    stub.intercept_request = lambda request: None
    tier.config_path.write_text(make_config(stub))
    for server in tier.servers:
        server.start()
    wait_until(lambda: list_refusals(tier) or has_archive_check_ended(tier), "the archive check")
    assert not list_refusals(tier), list_refusals(tier)
    assert run_get(tier.servers[0], "clip.mp4").returncode == 0
