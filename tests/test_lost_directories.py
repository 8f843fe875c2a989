"""Servers without an archive lose their data directories."""

import hashlib
import json
import shutil

import pytest

from harness import wait_until
from harness.export_checks import write_files
from harness.ingest_tier import IngestTier, list_uploads, read_status

CLUSTER_ID = b"\x5f" * 16


def wait_for_markers(tier):
    def list_markers():
        paths = list(tier.testbed.directory.rglob(".data-directory-" + "?" * 16))
        return paths if len(paths) == len(tier.servers) else None
    return wait_until(list_markers, "the markers")


def fix_cluster_id(tier):
    """Empty disks then learn the old id from the map, as they can from a peer that still runs."""
    arguments = tier.servers[0].arguments
    map_path = arguments[arguments.index("--cluster-map") + 1]
    cluster_map = json.loads(map_path.read_text())
    map_path.write_text(json.dumps({**cluster_map, "cluster_id": CLUSTER_ID.hex()}))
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


def test_peers_refill_a_host_that_was_a_single_server(testbed):
    tier = IngestTier(testbed, "", 3)
    fix_cluster_id(tier)
    tier.send_files(list(write_files(testbed, {"clip": 1000})))
    marker_paths = wait_for_markers(tier)
    server = tier.servers[2]
    [marker_path] = [path for path in marker_paths if path.name.endswith(
        hashlib.sha256(bytes(server.data_directory)).hexdigest()[:16])]
    cluster_arguments = server.arguments

    def restart_empty(arguments):
        server.process.kill()
        shutil.rmtree(server.data_directory)
        if arguments is not cluster_arguments:
            marker_path.unlink()
        server.arguments = arguments
        server.start()

    def check_answers():
        wait_until(lambda: all(read_status(member)["ready"] for member in tier.servers),
                   "every server to be ready")
        for member in tier.servers:
            assert [upload["name"] for upload in list_uploads(member)] == ["clip"]
            assert member.run_admin("get", "--truck", "truck-1", "unknown").returncode == 3

    restart_empty(cluster_arguments[:cluster_arguments.index("--peer-listen")])
    wait_until(marker_path.exists, "the single server's marker")
    restart_empty(cluster_arguments)
    check_answers()
    wait_until(lambda: CLUSTER_ID in marker_path.read_bytes(), "the cluster id in the marker")
    server.process.kill()
    server.start()
    check_answers()
