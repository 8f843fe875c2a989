"""All disks are lost between two writes to the archive that belong together."""

import json

import pytest

from harness import wait_until
from harness.admin_api import call_api
from harness.export_checks import export_files, make_config, write_files
from harness.s3_stub import make_error
from test_archive_identity import start_on_empty_disks, wait_for_archive_check
from test_catalog import start_tier
from test_expected_failures import check_promise, expect_failure


def refuse_index_writes(stub, key_part):
    stub.intercept_request = lambda request: (
        make_error(503, "SlowDown") if request.method == "PUT"
        and request.key.startswith(".haul/index/") and key_part in request.key else None)


def rebuild_index(stub, tier):
    tier.kill()
    stub.intercept_request = lambda request: None
    tier.config_path.write_text(make_config(stub))
    start_on_empty_disks(tier)
    wait_for_archive_check(tier)


def rebuild_after_export(testbed, lacks_manifest):
    stub, tier = start_tier(testbed, 3, settings="")
    export_files(tier, {"first.mp4": 1000})
    if lacks_manifest:
        refuse_index_writes(stub, "/s/")
        tier.send_files(list(write_files(testbed, {"second.mp4": 1000}, seed=1)))
        wait_until(lambda: len(stub.list_keys()) == 2, "the second object")
    else:
        export_files(tier, {"second.mp4": 1000}, seed=1)
    rebuild_index(stub, tier)
    server = tier.servers[0]
    verification = server.run_admin("archive verify")
    assert verification.returncode == 0, verification.stderr
    return stub, server


@pytest.mark.parametrize("has_trigger", [False, True])
def test_erase_names_an_object_whose_manifest_was_not_written(testbed, has_trigger):
    stub, server = rebuild_after_export(testbed, lacks_manifest=has_trigger)
    erasure = server.run_admin("erase", "--truck", "truck-1", "--yes")
    keys = stub.list_keys()
    assert erasure.returncode == len(keys) == has_trigger, erasure.stderr
    assert all(key in erasure.stderr for key in keys)
    assert call_api(server, "/v1/archive/objects", {"truck": "truck-1"})["keys"] == list(keys)


@expect_failure()
def test_erase_by_prefix_names_an_object_without_a_manifest(testbed, has_trigger):
    stub, server = rebuild_after_export(testbed, lacks_manifest=has_trigger)
    erasure = server.run_admin("erase", "--prefix", "second", "--yes")
    check_promise(erasure.returncode != 0 or len(stub.list_keys()) == 1,
                  f"erase exits with 0 and leaves {stub.list_keys()}")


def test_cursor_repeats_nothing_if_a_root_has_no_checkpoint(testbed):
    stub, tier = start_tier(testbed, 3)
    cursor_path = testbed.make_path("pipeline.cursor")

    def list_new_names():
        result = tier.servers[0].run_admin("list", "--json", "--cursor-file", cursor_path)
        assert result.returncode == 0, result.stderr
        return [json.loads(line)["name"] for line in result.stdout.splitlines()]

    refuse_index_writes(stub, "/t/")
    export_files(tier, {"clip.mp4": 1000})
    tier.wait_for_metric("cataloged_uploads", 3)
    assert list_new_names() == ["clip.mp4"]
    assert list_new_names() == []
    rebuild_index(stub, tier)
    assert list_new_names() == []
