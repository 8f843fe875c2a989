"""Data directories from backups, together with a later copy of the running archive."""

import shutil

import pytest

from harness import wait_until
from harness.export_checks import export_files, make_config
from test_archive import run_get
from test_catalog import SETTINGS, start_tier, wait_for_segments
from test_expected_failures import EXIT_ABSENT

OLD_FILE_COUNT = 20


@pytest.mark.parametrize("has_trigger", [False, True])
def test_restore_denies_no_file_of_a_root_that_follows_the_checkpoints(testbed, has_trigger):
    """The checkpoints are copied first, and everything else atomically. The trigger is a checkpoint
    in between. The old files keep their segment from being replaced."""
    stub, tier = start_tier(testbed, 3)
    export_files(tier, {f"old-{index}.mp4": 10 for index in range(OLD_FILE_COUNT)})
    wait_for_segments(tier, stub, OLD_FILE_COUNT)
    tier.kill()
    backups = [shutil.copytree(server.data_directory, testbed.make_path("backup"))
               for server in tier.servers]
    tier.restart_with_config(make_config(stub))
    export_files(tier, {"recent.mp4": 1000}, seed=1)

    checkpoints = {key: stored for key, stored in dict(stub.objects).items() if "/t/" in key}
    if has_trigger:
        tier.restart_with_config(make_config(stub, SETTINGS))
        wait_for_segments(tier, stub, OLD_FILE_COUNT + 1)
    tier.kill()
    others = {key: stored for key, stored in dict(stub.objects).items() if "/t/" not in key}

    stub.objects.clear()
    stub.objects.update(checkpoints | others)
    for server, backup in zip(tier.servers, backups):
        shutil.rmtree(server.data_directory)
        shutil.copytree(backup, server.data_directory)
    tier.restart_with_config(make_config(stub))
    (exit_code,) = wait_until(
        lambda: {0, EXIT_ABSENT} & {run_get(tier.servers[0], "recent.mp4").returncode},
        "an answer to get")
    assert exit_code == 0, "get calls a file absent that the archive's catalog has"
