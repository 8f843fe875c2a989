"""Files that other programs leave in a directory archive."""

from harness.export_checks import export_files, make_config
from harness.export_targets import DirectoryTarget
from harness.ingest_tier import IngestTier
from test_expected_failures import check_promise, expect_failure, poll_condition

# An NFS client renames a deleted file to such a name while it is open, and leaves it after a crash.
NFS_FILE_NAME = ".nfs000000000012d68700000001"


@expect_failure()
def test_foreign_file_beside_the_manifests_does_not_block_a_restart(testbed, has_trigger):
    """P9: no manifest can have that name, so the file is no evidence of a damaged one."""
    target = DirectoryTarget(testbed)
    tier = IngestTier(testbed, make_config(target))
    [server] = tier.servers
    export_files(tier, {"clip": 1000})
    if has_trigger:
        for directory in target.directory.glob(".haul/index/*/s"):
            (directory / NFS_FILE_NAME).write_text("foreign")
    assert server.process.stop() == 0
    server.start()
    check_promise(poll_condition(lambda: server.run_admin("list").returncode == 0, 15),
                  server.run_admin("status").stdout)
