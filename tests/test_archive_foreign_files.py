"""Files that other programs leave in a directory archive."""

from harness import wait_until
from harness.export_checks import export_files, make_config
from harness.export_targets import DirectoryTarget
from harness.ingest_tier import IngestTier

# An NFS client renames a deleted file to such a name while it is open, and leaves it after a crash.
NFS_FILE_NAME = ".nfs000000000012d68700000001"


def test_foreign_file_beside_the_manifests_does_not_block_a_restart(testbed):
    """P9: no manifest can have that name, so the file is no evidence of a damaged one."""
    target = DirectoryTarget(testbed)
    tier = IngestTier(testbed, make_config(target))
    [server] = tier.servers
    export_files(tier, {"clip": 1000})
    [directory] = target.directory.glob(".haul/index/*/s")
    (directory / NFS_FILE_NAME).write_text("foreign")
    assert server.process.stop() == 0
    server.start()
    wait_until(lambda: server.run_admin("list").returncode == 0, "an answer")
