"""Upgrades of a server whose data directory release 0.1.1 writes during the test."""

import hashlib
import shutil

from harness import open_route, wait_until
from harness.export_checks import check_downloads, write_files
from harness.export_targets import DirectoryTarget
from harness.ingest_tier import IngestTier, list_uploads, read_status
from harness.releases import get_released_binary
from test_archive import remove_file


def test_partial_get_refuses_to_order_a_migrated_prefix_and_selects_it_by_sha256(testbed):
    new_binary, testbed.binary = testbed.binary, get_released_binary("0.1.1")
    route = open_route(testbed, "udp", {"paths": [{"name": "modem", "rate_mbit": 2}]})
    server = route.server
    [(older_path, older_sha256)] = write_files(testbed, {"clip.mp4": 1000}).items()
    assert route.start_send(older_path).wait() == 0
    # The complete upload would take 128 s.
    [(path, sha256)] = write_files(testbed, {"clip.mp4": 32_000_000}, seed=1).items()
    sender = route.start_send(path)
    wait_until(lambda: any(upload["committed_offset"] > 0 and not upload["complete"]
                           for upload in list_uploads(server)), "a committed prefix")
    sender.kill()
    assert server.process.stop() == 0

    testbed.binary = new_binary
    server.start()
    wait_until(lambda: read_status(server)["ready"], "readiness")
    [prefix] = [upload for upload in list_uploads(server) if not upload["complete"]]
    for option in ("--partial", "--follow"):
        result = server.run_admin("get", "--truck", "truck-1", option, "clip.mp4")
        assert (result.returncode, result.stdout) == (2, ""), result.stderr
        assert "did not record which version" in result.stderr
        assert sha256 in result.stderr
    expected_content = path.read_bytes()[:prefix["committed_offset"]]
    assert expected_content
    assert (server.fetch_sha256("clip.mp4", "--partial", "--sha256", sha256)
            == hashlib.sha256(expected_content).hexdigest())
    assert server.fetch_sha256("clip.mp4") == older_sha256


def test_second_upgrade_with_a_new_cluster_id_keeps_the_files_saved_after_the_rollback(testbed):
    new_binary, old_binary = testbed.binary, get_released_binary("0.1.1")
    target = DirectoryTarget(testbed)
    config = f'[export]\ndirectory = "{target.directory}"\nevict = false\n'
    testbed.binary = old_binary
    tier = IngestTier(testbed, config)
    [server] = tier.servers

    def wait_for_exports(upload_count):
        wait_until(lambda: sum(bool(upload["export_key"]) for upload in list_uploads(server))
                   == upload_count, f"{upload_count} exported uploads")

    removed_files = write_files(testbed, {"b.bin": 1000})
    tier.send_files(removed_files)
    wait_for_exports(1)
    assert server.process.stop() == 0
    data_backup = shutil.copytree(server.data_directory, testbed.make_path("data-backup"))
    index_backup = shutil.copytree(target.directory / ".haul", testbed.make_path("index-backup"))

    testbed.binary = new_binary
    tier.start()
    tier.send_files(write_files(testbed, {"a.bin": 2000}, seed=1))
    wait_for_exports(2)
    assert remove_file(server, removed_files).returncode == 0
    assert server.process.stop() == 0

    # As with `aws s3 sync`, the trial's records and its tombstone stay in the archive.
    shutil.rmtree(server.data_directory)
    data_backup.rename(server.data_directory)
    shutil.copytree(index_backup, target.directory / ".haul", dirs_exist_ok=True)
    testbed.binary = old_binary
    tier.start()
    expected_files = write_files(testbed, {"a.bin": 3000}, seed=2) | removed_files
    tier.send_files(expected_files)
    check_downloads(server, expected_files)
    assert server.process.stop() == 0

    testbed.binary = new_binary
    server.start()
    wait_until(lambda: "export.cluster_id" in str(read_status(server)), "the refusal")
    assert not read_status(server)["ready"]
    for _ in range(2):
        tier.restart_with_config(f'{config}cluster_id = "{"ab" * 16}"\n')
        check_downloads(server, expected_files)
        wait_for_exports(2)
        assert (sorted(upload["sha256"] for upload in list_uploads(server))
                == sorted(expected_files.values()))
