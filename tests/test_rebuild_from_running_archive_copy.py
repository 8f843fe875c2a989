"""A rebuild from a copy that docs/operations.md#backup-and-restore prescribes."""

from harness import wait_until
from harness.export_checks import export_files, make_config
from test_archive import run_get
from test_archive_identity import start_on_empty_disks
from test_catalog import SETTINGS, list_keys, start_tier, wait_for_segments
from test_expected_failures import EXIT_ABSENT, check_promise, expect_failure

EXIT_UNAVAILABLE = 75
INDEX_PREFIX = ".haul/index/"


def copy_objects(stub, is_selected):
    return {key: stored for key, stored in dict(stub.objects).items() if is_selected(key)}


def has_settled(server):
    """The server answers, or has named what the archive lacks."""
    return (run_get(server, "cataloged.mp4").returncode != EXIT_UNAVAILABLE
            or "restore" in server.run_admin("status").stdout)


@expect_failure()
def test_rebuild_denies_no_file_that_was_exported_before_the_copy(testbed, has_trigger):
    """The checkpoints are copied first, and the other objects in the order of their keys. The
    trigger is a checkpoint between `.haul/catalog/` and `.haul/index/`."""
    stub, tier = start_tier(testbed, 3)
    export_files(tier, {"cataloged.mp4": 1000})
    wait_for_segments(tier, stub, 1)
    tier.restart_with_config(make_config(stub))
    export_files(tier, {"recent.mp4": 1000}, seed=1)
    assert list_keys(stub, "/s/")

    backup = copy_objects(stub, lambda key: "/t/" in key)
    backup |= copy_objects(stub, lambda key: key < INDEX_PREFIX)
    if has_trigger:
        tier.restart_with_config(make_config(stub, SETTINGS))
        wait_for_segments(tier, stub, 2)
    backup |= copy_objects(stub, lambda key: key >= INDEX_PREFIX and "/t/" not in key)

    tier.kill()
    stub.objects.clear()
    stub.objects.update(backup)
    tier.config_path.write_text(make_config(stub))
    start_on_empty_disks(tier)
    server = tier.servers[0]
    wait_until(lambda: has_settled(server), "the rebuild")
    result = run_get(server, "recent.mp4")
    check_promise(result.returncode != EXIT_ABSENT, result)
