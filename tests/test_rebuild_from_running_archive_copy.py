"""A rebuild from a copy of a running archive; see docs/operations.md#backup-and-restore."""

import pytest

from harness import wait_until
from harness.export_checks import export_files, make_config
from test_archive import run_get
from test_archive_identity import start_on_empty_disks
from test_catalog import SETTINGS, list_keys, start_tier, wait_for_segments
from test_expected_failures import EXIT_ABSENT, check_promise, expect_failure

EXIT_UNAVAILABLE = 75


def get_part(key):
    """Everything that precedes the index in key order counts as the catalog."""
    if key.startswith(".haul/index/"):
        return "checkpoints" if "/t/" in key else "manifests"
    return "catalog" if key < ".haul/index/" else "files"


def copy_objects(stub, parts):
    return {key: stored for key, stored in dict(stub.objects).items() if get_part(key) in parts}


def has_settled(server):
    """The server answers, or has named what the archive lacks."""
    result = run_get(server, "cataloged.mp4")
    return (result.returncode != EXIT_UNAVAILABLE or "NoSuchKey" in result.stderr
            or "restore" in server.run_admin("status").stdout)


def rebuild_from_copy(testbed, first_parts, has_checkpoint=True):
    """Copies `first_parts`, awaits a checkpoint, and copies the other parts. Returns the result of
    `get` for a file that was exported before the copy began."""
    stub, tier = start_tier(testbed, 3)
    export_files(tier, {"cataloged.mp4": 1000})
    wait_for_segments(tier, stub, 1)
    tier.restart_with_config(make_config(stub))
    export_files(tier, {"recent.mp4": 1000}, seed=1)
    assert list_keys(stub, "/s/")

    backup = copy_objects(stub, first_parts)
    if has_checkpoint:
        tier.restart_with_config(make_config(stub, SETTINGS))
        wait_for_segments(tier, stub, 2)
    backup |= copy_objects(stub, {"catalog", "manifests", "checkpoints", "files"} - first_parts)

    tier.kill()
    stub.objects.clear()
    stub.objects.update(backup)
    tier.config_path.write_text(make_config(stub))
    start_on_empty_disks(tier)
    server = tier.servers[0]
    wait_until(lambda: has_settled(server), "the rebuild")
    return run_get(server, "recent.mp4")


@pytest.mark.parametrize("first_parts", ["manifests", "manifests,checkpoints"])
def test_prescribed_copy_has_every_file_that_was_exported_before_it(testbed, first_parts):
    result = rebuild_from_copy(testbed, set(first_parts.split(",")))
    assert result.returncode == 0, result


def test_copy_in_key_order_denies_no_file(testbed):
    result = rebuild_from_copy(testbed, {"catalog"})
    assert result.returncode == EXIT_UNAVAILABLE, result


@expect_failure()
def test_copy_that_takes_the_manifests_last_denies_no_file(testbed, has_trigger):
    """The trigger is a checkpoint before the manifests are copied."""
    result = rebuild_from_copy(testbed, {"catalog", "checkpoints"}, has_checkpoint=has_trigger)
    check_promise(result.returncode != EXIT_ABSENT, result)
