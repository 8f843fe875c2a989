"""Servers without an archive lose every data directory."""

import json
import shutil

import pytest

from harness import wait_until
from harness.export_checks import write_files
from harness.ingest_tier import IngestTier


def wait_for_markers(tier):
    def list_markers():
        paths = list(tier.testbed.directory.rglob(".data-directory-" + "?" * 16))
        return paths if len(paths) == len(tier.servers) else None
    return wait_until(list_markers, "the markers")


def fix_cluster_id(tier):
    """Empty disks then learn the old id from the map, as they can from a peer that still runs."""
    arguments = tier.servers[0].arguments
    map_path = arguments[arguments.index("--cluster-map") + 1]
    map_path.write_text(json.dumps({**json.loads(map_path.read_text()), "cluster_id": "5f" * 16}))
    marker_paths = wait_for_markers(tier)
    delete_directories(tier)
    for path in marker_paths:
        path.unlink()
    tier.start()


def delete_directories(tier):
    tier.kill()
    for server in tier.servers:
        shutil.rmtree(server.data_directory)


@pytest.mark.parametrize("server_count", [1, 3])
def test_no_command_calls_a_file_absent_until_the_loss_is_accepted(testbed, server_count):
    tier = IngestTier(testbed, "", server_count)
    if server_count > 1:
        fix_cluster_id(tier)
    [(path, sha256)] = write_files(testbed, {"clip": 1000}).items()
    tier.send_files([path])
    marker_paths = wait_for_markers(tier)
    delete_directories(tier)

    def list_exit_codes(server):
        return [server.run_admin(command, "--truck", "truck-1", *arguments).returncode
                for command, *arguments in (["get", "clip"], ["remove", "--sha256", sha256, "clip"],
                                            ["list"], ["erase", "--yes"])]

    for name in ("second", "third"):
        tier.start()
        tier.send_files(list(write_files(testbed, {name: 1000})))
        tier.wait_for_warning("was deleted or replaced")
        assert [list_exit_codes(server) for server in tier.servers] == [[75] * 4] * server_count
        tier.kill()
    for marker_path in marker_paths:
        marker_path.unlink()
    tier.start()
    assert list_exit_codes(tier.servers[0]) == [3, 3, 0, 0]
