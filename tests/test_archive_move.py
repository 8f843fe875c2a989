"""`haul archive move` and `haul archive verify`."""

import json
import os
import shutil
import subprocess

import pytest

from harness import wait_until
from harness.admin_api import call_api
from harness.export_checks import (check_downloads, export_files, make_config, wait_for_eviction,
                                   write_files)
from harness.export_targets import DirectoryTarget
from harness.ingest_tier import IngestTier, list_uploads, read_status
from harness.releases import get_previous_binary
from harness.s3_stub import S3Stub, StoredObject, make_error
from test_archive import remove_file, run_get
from test_archive_identity import start_on_empty_disks, wait_for_archive_check, wait_for_readiness


def make_prefix_config(stub, prefix, settings=""):
    return make_config(stub, settings, export_delay="1s") + f'prefix = "{prefix}"\n'


def make_directory_config(directory):
    return f'[export]\ndirectory = "{directory}"\ntrust_directory = true\n'


def copy_archive(stub, source=None):
    """Copies the prefix "old" of the stub `source`, by default `stub`, to the prefix "new"."""
    stub.objects.update({
        "new" + key.removeprefix("old"): value
        for key, value in list((source or stub).objects.items()) if key.startswith("old/")})


def list_data_keys(stub, prefix):
    return sorted(key.removeprefix(f"{prefix}/") for key in list(stub.objects)
                  if key.startswith(f"{prefix}/truck-"))


def delete_prefix(stub, prefix):
    for key in list(stub.objects):
        if key.startswith(f"{prefix}/"):
            del stub.objects[key]


def restart_server(tier, server, config):
    server.process.kill()
    tier.config_path.write_text(config)
    server.start()


def run_move(server):
    result = server.run_admin("archive move")
    assert result.returncode == 0, result.stderr


def move_archive(tier, config):
    tier.kill()
    for server in tier.servers:
        restart_server(tier, server, config)
    run_move(tier.servers[0])
    wait_for_archive_check(tier)


def run_verify(server, *arguments):
    """Returns the exit code and the named keys."""
    result = server.run_admin("archive verify", "--json", *arguments)
    assert result.returncode in (0, 1), result.stderr
    return result.returncode, [defect["key"] for defect in json.loads(result.stdout)["defects"]]


def export_clips(tier, name, truck_count):
    """With four servers, each is a replica of some of these trucks and not of others."""
    files = write_files(tier.testbed, {name: 1000})
    for index in range(1, truck_count + 1):
        tier.send_files(files, f"truck-{index}")
    wait_for_eviction(tier)
    return files


def wait_for_refusal(server):
    wait_until(lambda: "haul archive move" in str(read_status(server)["warnings"]), "the refusal")


@pytest.mark.parametrize("server_count, changes_endpoint", [(1, False), (4, False), (4, True)])
def test_verify_names_every_object_that_an_outdated_copy_lacks(
        testbed, server_count, changes_endpoint):
    former_stub = S3Stub(testbed)
    stub = S3Stub(testbed) if changes_endpoint else former_stub
    tier = IngestTier(testbed, make_prefix_config(former_stub, "old"), server_count)
    export_clips(tier, "first", 2)
    files = export_clips(tier, "omitted", 8)
    export_clips(tier, "newest", 2)
    copy_archive(stub, former_stub)
    omitted_keys = [key for key in list_data_keys(stub, "new") if "/omitted@" in key]
    assert len(omitted_keys) == 8
    for key in omitted_keys[1:]:
        del stub.objects[f"new/{key}"]
    stub.objects[f"new/{omitted_keys[0]}"] = StoredObject(bytes(1000), b"altered")
    move_archive(tier, make_prefix_config(stub, "new"))

    assert run_verify(tier.servers[-1]) == (1, omitted_keys)
    tier.wait_for_warning("haul archive verify")
    assert {run_get(server, "omitted").returncode for server in tier.servers} == {75}
    assert tier.sum_metric("archive_lost_uploads") == 0
    later_files = export_files(tier, {"later": 1000})

    copy_archive(stub, former_stub)
    assert run_verify(tier.servers[0]) == (0, [])
    delete_prefix(former_stub, "old")
    check_downloads(tier.servers[0], files | later_files)
    wait_until(lambda: not any(read_status(server)["warnings"] for server in tier.servers),
               "the end of the warnings")


def test_a_rolling_move_exports_to_one_location_at_a_time(testbed):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_prefix_config(stub, "old"), 4)
    files = export_clips(tier, "first", 2)
    copy_archive(stub)
    copied_keys = set(list_data_keys(stub, "new"))
    moved_server, *later_servers = tier.servers
    restart_server(tier, moved_server, make_prefix_config(stub, "new"))
    wait_for_refusal(moved_server)
    wait_for_readiness(tier)
    check_downloads(moved_server, files)

    files = write_files(testbed, {"clip": 1000})
    for index in range(1, 9):
        tier.send_files(files, f"truck-{index}")
    wait_until(lambda: len(list_data_keys(stub, "old")) == 10 and not any(
        read_status(server)["metrics"]["stored_bytes"] for server in later_servers),
        "the exports and evictions of the other servers")
    assert set(list_data_keys(stub, "new")) == copied_keys
    assert read_status(moved_server)["metrics"]["stored_bytes"] > 0
    result = moved_server.run_admin("archive move")
    assert result.returncode == 75 and "same [export] table" in result.stderr, result

    for server in later_servers:
        restart_server(tier, server, make_prefix_config(stub, "new"))
        wait_for_readiness(tier)
    run_move(later_servers[0])
    # The moved server writes again those of which it has kept its copy.
    wait_until(lambda: read_status(moved_server)["metrics"]["stored_bytes"] == 0, "its evictions")
    missing_keys = sorted(set(list_data_keys(stub, "old")) - set(list_data_keys(stub, "new")))
    assert 0 < len(missing_keys) < 8
    assert run_verify(moved_server) == (1, missing_keys)
    assert tier.sum_metric("archive_lost_objects_total") == 0
    copy_archive(stub)
    assert run_verify(moved_server) == (0, [])


@pytest.mark.parametrize("disk", ["own", "backup", "empty"])
def test_a_member_with_the_former_target_denies_no_file(testbed, disk):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_prefix_config(stub, "old"), 3)
    export_files(tier, {"first": 1000})
    server = tier.servers[2]
    server.process.kill()
    backup = shutil.copytree(server.data_directory, testbed.make_path("backup"))
    copy_archive(stub)
    move_archive(tier, make_prefix_config(stub, "new"))
    assert run_verify(server) == (0, [])
    files = export_files(tier, {"clip": 1000})
    former_keys = {key for key in list(stub.objects) if key.startswith("old/")}

    server.process.kill()
    if disk != "own":
        shutil.rmtree(server.data_directory)
    if disk == "backup":
        backup.rename(server.data_directory)
    restart_server(tier, server, make_prefix_config(stub, "old", 'scrub_interval = "1s"'))
    wait_for_refusal(server)
    wait_for_readiness(tier)
    assert run_get(server, "clip").returncode == 75
    assert tier.sum_metric("archive_lost_uploads") == 0
    assert remove_file(server, files).returncode == 75
    wait_until(lambda: "/clip@" not in str(list_data_keys(stub, "new")), "the purge by a peer")
    assert former_keys == {key for key in list(stub.objects) if key.startswith("old/")}


def test_verify_finds_an_omission_after_a_disk_was_replaced(testbed):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_prefix_config(stub, "old"), 3)
    export_files(tier, {"first": 1000})
    copy_archive(stub)
    export_files(tier, {"clip": 1000})
    tier.kill()
    shutil.rmtree(tier.servers[0].data_directory)
    move_archive(tier, make_prefix_config(stub, "new"))
    assert run_verify(tier.servers[0]) == (1, list_data_keys(stub, "old")[:1])
    assert run_get(tier.servers[0], "clip").returncode == 75


@pytest.mark.parametrize("server_count", [1, 3])
def test_verify_applies_the_removals_and_manifests_that_the_copy_lacks(testbed, server_count):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_prefix_config(stub, "old"), server_count)
    removed_files = export_files(tier, {"removed": 1000})
    copy_archive(stub)
    assert remove_file(tier.servers[0], removed_files).returncode == 0
    files = export_files(tier, {"clip": 1000})
    [key] = list_data_keys(stub, "old")
    stub.objects[f"new/{key}"] = stub.objects[f"old/{key}"]
    move_archive(tier, make_prefix_config(stub, "new"))
    assert run_verify(tier.servers[0]) == (0, [])
    assert list_data_keys(stub, "new") == [key]

    delete_prefix(stub, "old")
    start_on_empty_disks(tier)
    wait_for_readiness(tier)
    assert [upload["name"] for upload in list_uploads(tier.servers[0])] == ["clip"]
    check_downloads(tier.servers[0], files)


def test_a_move_without_eviction_writes_the_missing_objects(testbed):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_prefix_config(stub, "old", "evict = false"), 3)
    tier.send_files(write_files(testbed, {f"clip-{index}": 1000 for index in range(5)}))
    tier.wait_for_metric("exported_uploads", 15)
    move_archive(tier, make_prefix_config(stub, "new", "evict = false"))
    assert run_verify(tier.servers[0]) == (0, [])
    assert list_data_keys(stub, "new") == list_data_keys(stub, "old")
    assert tier.sum_metric("archive_lost_objects_total") == 0


@pytest.mark.parametrize("server_count", [1, 3])
def test_an_accepted_loss_is_recorded_and_survives_an_empty_disk(testbed, server_count):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_prefix_config(stub, "lost"), server_count)
    files = export_files(tier, {"clip": 1000})
    keys = list_data_keys(stub, "lost")
    tier.restart_with_config(make_prefix_config(stub, "old"))
    server = tier.servers[0]
    wait_for_refusal(server)
    assert run_get(server, "clip").returncode == 75
    assert not [key for key in list(stub.objects) if key.startswith("old/")]
    run_move(server)
    wait_for_archive_check(tier)
    assert run_get(server, "clip").returncode == 75
    assert run_verify(server, "--accept-loss") == (0, keys)
    tier.wait_for_metric("archive_lost_uploads", server_count)

    server.process.kill()
    shutil.rmtree(server.data_directory)
    server.start()
    wait_for_archive_check(tier)
    assert run_get(server, "clip").returncode == 1
    assert run_verify(server) == (1, keys)
    assert remove_file(server, files).returncode == 0
    copy_archive(stub)
    move_archive(tier, make_prefix_config(stub, "new"))
    assert run_verify(server) == (0, [])


def test_a_complete_copy_passes_after_the_archive_was_restored_from_a_backup(testbed):
    former_stub, stub = S3Stub(testbed), S3Stub(testbed)
    tier = IngestTier(testbed, make_prefix_config(former_stub, "old", 'scrub_interval = "3s"'), 3)
    files = export_files(tier, {"clip": 1000})
    backup = dict(former_stub.objects)
    assert remove_file(tier.servers[0], files).returncode == 0
    former_stub.objects = backup
    wait_until(lambda: not list_data_keys(former_stub, "old"), "the scrub")
    files = export_files(tier, {"later": 1000})
    tier.kill()
    copy_archive(stub, former_stub)
    move_archive(tier, make_prefix_config(stub, "new"))
    assert run_verify(tier.servers[0]) == (0, [])
    check_downloads(tier.servers[0], files)


def test_verify_checks_again_and_continues_after_a_restart(testbed):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_prefix_config(stub, "old"), 3)
    export_files(tier, {"clip": 1000, "other": 1000})
    assert run_verify(tier.servers[0]) == (0, [])
    key = list_data_keys(stub, "old")[0]
    del stub.objects[f"old/{key}"]
    refused_keys = []

    def refuse_object(request):
        if "/other@" not in request.key:
            return None
        refused_keys.append(request.key)
        return make_error(503, "SlowDown")

    stub.intercept_request = refuse_object
    command = testbed.start_haul("archive", "verify", *tier.servers[0].get_admin_arguments())
    wait_until(lambda: refused_keys, "the start of the pass")
    tier.wait_for_warning("verification fails")
    tier.kill()
    stub.intercept_request = lambda request: None
    tier.start()
    assert command.wait() == 1, command.describe()
    assert key in command.read_stdout()
    assert run_verify(tier.servers[1], "--resume") == (1, [key])
    assert run_get(tier.servers[0], "clip").returncode == 1
    status = call_api(tier.servers[2], "/v1/archive")
    assert [member["checked_upload_count"] for member in status["members"]] == [2, 2, 2]
    assert call_api(tier.servers[2], "/v1/archive/move", method="POST")["generation"] == 0
    assert call_api(tier.servers[2], "/v1/archive/verify", method="POST")["round"] == 3


def test_the_commands_need_every_member_and_an_archive(testbed):
    tier = IngestTier(testbed, make_config(S3Stub(testbed)), 3)
    result = tier.servers[0].run_admin("archive verify", "--resume")
    assert result.returncode == 2 and "no verification" in result.stderr, result
    tier.servers[2].process.kill()
    commands = [testbed.start_haul("archive", name, *tier.servers[0].get_admin_arguments())
                for name in ("move", "verify")]
    for command in commands:
        assert command.wait() == 75 and "server-2 does not answer" in command.read_stderr()
    result = testbed.start_server().run_admin("archive move")
    assert result.returncode == 2 and "no export target" in result.stderr, result


@pytest.mark.parametrize("prefix", ["old", "new"])
def test_an_upgrade_verifies_the_stored_location_and_does_not_move_it(testbed, prefix):
    stub, new_binary = S3Stub(testbed), testbed.binary
    testbed.binary = get_previous_binary()
    tier = IngestTier(testbed, make_prefix_config(stub, "old"), 3)
    files = export_files(tier, {"first": 1000})
    export_files(tier, {"clip": 1000})
    tier.kill()
    key = list_data_keys(stub, "old")[0]
    stored_object = stub.objects.pop(f"old/{key}")
    copy_archive(stub)
    testbed.binary = new_binary
    tier.restart_with_config(make_prefix_config(stub, prefix))
    if prefix == "new":
        for server in tier.servers:
            wait_for_refusal(server)
        run_move(tier.servers[0])
    tier.wait_for_warning("haul archive verify")
    assert run_verify(tier.servers[0], "--resume") == (1, [key])
    assert run_get(tier.servers[0], "clip").returncode == 75
    check_downloads(tier.servers[0], files)
    stub.objects[f"{prefix}/{key}"] = stored_object
    assert run_verify(tier.servers[0]) == (0, [])


def test_a_move_from_a_directory_to_s3(testbed):
    target, stub = DirectoryTarget(testbed), S3Stub(testbed)

    def copy_directory():
        for path in target.directory.rglob("*"):
            if path.is_file():
                content = path.read_bytes()
                stub.objects[f"new/{path.relative_to(target.directory)}"] = StoredObject(
                    content, content[-16:])

    tier = IngestTier(testbed, make_config(target), 3)
    export_files(tier, {"first": 1000})
    copy_directory()
    files = export_files(tier, {"clip": 1000})
    move_archive(tier, make_prefix_config(stub, "new"))
    assert run_verify(tier.servers[0]) == (1, target.list_keys()[:1])
    copy_directory()
    assert run_verify(tier.servers[0]) == (0, [])
    check_downloads(tier.servers[0], files)


@pytest.mark.privileged
@pytest.mark.skipif(not os.path.exists("/dev/fuse"), reason="needs /dev/fuse")
def test_an_unresponsive_former_directory_does_not_block_a_move(testbed):
    old_directory = testbed.make_path("old")
    tier = IngestTier(testbed, make_directory_config(old_directory))
    files = write_files(testbed, {"clip": 1000})
    tier.send_files(list(files))
    tier.wait_for_metric("exported_uploads", 1)
    tier.kill()
    new_directory = shutil.copytree(old_directory, testbed.make_path("new"))
    with open("/dev/fuse", "r+b", buffering=0) as device:  # No daemon answers its requests.
        options = f"fd={device.fileno()},rootmode=40000,user_id=0,group_id=0"
        subprocess.run(["mount", "-ci", "-t", "fuse", "-o", options, "test", old_directory],
                       pass_fds=[device.fileno()], check=True, timeout=30)
        try:
            move_archive(tier, make_directory_config(new_directory))
            assert run_verify(tier.servers[0]) == (0, [])
        finally:
            device.close()
            subprocess.run(["umount", "-cl", old_directory], check=True)
    check_downloads(tier.servers[0], files)


def test_removed_versions_that_the_archive_has_lost_do_not_delay_the_scrub(testbed):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_config(stub, 'scrub_interval = "10s"'), 3)
    export_files(tier, {"z": 1000})
    backup = {key: value for key, value in list(stub.objects.items()) if "/z@" not in key}
    export_files(tier, {f"clip-{index}": 1000 for index in range(40)})
    stub.objects = backup
    tier.servers[0].run_admin("erase", "--truck", "truck-1", "--yes", "--prefix", "clip")
    wait_until(lambda: any("has lost object truck-1/z@" in server.process.read_stderr()
                           for server in tier.servers), "the scrub of z", timeout_s=40)


@pytest.mark.parametrize("keeps_owner", [False, True])
def test_a_cluster_reports_an_object_that_was_lost_with_its_manifest(testbed, keeps_owner):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_config(stub), 3)
    files = export_files(tier, {"clip": 1000})
    for key in list(stub.objects):
        if not (keeps_owner and key == ".haul/cluster-id"):
            del stub.objects[key]
    assert run_get(tier.servers[0], "clip").returncode == 1
    assert remove_file(tier.servers[0], files).returncode == 0
