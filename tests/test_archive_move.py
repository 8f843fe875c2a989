"""Servers change their export target to a copy of the archive."""

import hashlib
import os
import shutil
import subprocess
import time

import pytest

from harness import wait_until
from harness.export_checks import check_downloads, export_files, make_config, write_files
from harness.export_targets import DirectoryTarget
from harness.ingest_tier import IngestTier, read_status
from harness.s3_stub import S3Stub, StoredObject, make_error
from test_archive import remove_file, run_get
from test_archive_identity import wait_for_archive_check, wait_for_readiness


class FalseLossError(Exception):
    pass


class OutdatedCopyError(Exception):
    pass


def make_prefix_config(stub, prefix, settings=""):
    return make_config(stub, settings) + f'prefix = "{prefix}"\n'


def list_manifests(stub):
    return sorted(key for key in list(stub.objects) if "/.haul/index/" in key)


def make_directory_config(directory):
    return f'[export]\ndirectory = "{directory}"\ntrust_directory = true\n'


def copy_archive(stub, source=None):
    """Copies the prefix "old" of the stub `source`, by default `stub`, to the prefix "new"."""
    stub.objects.update({
        "new" + key.removeprefix("old"): value
        for key, value in list((source or stub).objects.items()) if key.startswith("old/")})


def copy_directory(stub, directory):
    for path in directory.rglob("*"):
        if path.is_file():
            content = path.read_bytes()
            stub.objects[f"new/{path.relative_to(directory)}"] = StoredObject(
                content, hashlib.sha256(content).digest())


def has_accepted_target(server):
    return "target answers" in server.process.read_stderr()


def move_to_copy(tier, stub, server):
    """Returns whether `server` accepts the prefix "new"."""
    server.process.kill()
    tier.config_path.write_text(make_prefix_config(stub, "new"))
    server.start()
    wait_until(lambda: has_accepted_target(server)
               or "lacks the manifest" in server.process.read_stderr(), "the check of the copy")
    return has_accepted_target(server)


def export_clip(tier, truck_index, name="clip"):
    """Does not wait for the eviction, which replicas with different prefixes never finish."""
    def count_exported_copies():
        return sum(read_status(server)["metrics"]["exported_uploads"] for server in tier.servers)

    expected_count = count_exported_copies() + 3
    tier.send_files(list(write_files(tier.testbed, {name: 1000})), f"truck-{truck_index}")
    wait_until(lambda: count_exported_copies() >= expected_count, "the export")


@pytest.mark.privileged
@pytest.mark.skipif(not os.path.exists("/dev/fuse"), reason="needs /dev/fuse")
def test_an_unresponsive_former_directory_does_not_block_a_move(testbed):
    old_directory = testbed.make_path("old")
    tier = IngestTier(testbed, make_directory_config(old_directory))
    files = write_files(testbed, {"clip": 1000})
    tier.send_files(list(files))
    wait_until(lambda: read_status(tier.servers[0])["metrics"]["exported_uploads"], "the export")
    tier.kill()
    new_directory = shutil.copytree(old_directory, testbed.make_path("new"))
    with open("/dev/fuse", "r+b", buffering=0) as device:  # No daemon answers its requests.
        options = f"fd={device.fileno()},rootmode=40000,user_id=0,group_id=0"
        subprocess.run(["mount", "-ci", "-t", "fuse", "-o", options, "test", old_directory],
                       pass_fds=[device.fileno()], check=True, timeout=30)
        try:
            tier.config_path.write_text(make_directory_config(new_directory))
            tier.start()
            wait_until(lambda: has_accepted_target(tier.servers[0]), "the move", timeout_s=60)
        finally:
            device.close()
            subprocess.run(["umount", "-cl", old_directory], check=True)
    wait_for_archive_check(tier)
    check_downloads(tier.servers[0], files)


def export_first_file(testbed, config):
    """Returns four servers, the one that is no replica of the file, and the others."""
    tier = IngestTier(testbed, config, 4)
    wait_until(lambda: all(map(has_accepted_target, tier.servers)), "every server's claim")
    export_files(tier, {"first": 1000})
    first_server, *later_servers = sorted(
        tier.servers, key=lambda server: read_status(server)["metrics"]["exported_uploads"])
    return tier, first_server, later_servers


def test_a_rolling_move_refuses_an_outdated_copy(testbed):
    stub = S3Stub(testbed)
    tier, first_server, later_servers = export_first_file(testbed, make_prefix_config(stub, "old"))
    copy_archive(stub)
    assert move_to_copy(tier, stub, first_server)
    export_clip(tier, 1)
    for truck_index in range(2, 14):  # The moved server is the first replica of some trucks.
        export_clip(tier, truck_index)
        if any(key.startswith(f"new/truck-{truck_index}/") for key in list(stub.objects)):
            break
    assert not any(move_to_copy(tier, stub, server) for server in later_servers)
    copy_archive(stub)
    wait_until(lambda: all(map(has_accepted_target, tier.servers)), "every server's claim")


def test_a_copy_with_only_the_newest_of_the_later_exports_is_refused(testbed):
    """As after a rolling move in which two members have exported "clip", one to each prefix."""
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_prefix_config(stub, "old"))
    export_files(tier, {"first": 1000})
    copied_keys = set(stub.objects)
    export_files(tier, {"omitted": 1000})
    omitted_keys = set(stub.objects) - copied_keys
    export_files(tier, {"clip": 1000})
    copy_archive(stub)
    for key in omitted_keys:
        del stub.objects["new" + key.removeprefix("old")]
    assert not move_to_copy(tier, stub, tier.servers[0])
    copy_archive(stub)
    wait_until(lambda: has_accepted_target(tier.servers[0]), "the claim of the complete copy")


def test_a_rolling_move_to_another_endpoint_refuses_an_outdated_copy(testbed):
    former_stub, stub = S3Stub(testbed), S3Stub(testbed)
    tier, first_server, later_servers = export_first_file(
        testbed, make_prefix_config(former_stub, "old"))
    copy_archive(stub, former_stub)
    assert move_to_copy(tier, stub, first_server)
    for truck_index in range(1, 21):
        export_clip(tier, truck_index)
    for truck_index in range(1, 21):  # Each server's highest recorded manifest is then in `stub`.
        if any(key.startswith(f"new/truck-{truck_index}/clip@") for key in list(stub.objects)):
            export_clip(tier, truck_index, "later")
    assert not all([move_to_copy(tier, stub, server) for server in later_servers])
    copy_archive(stub, former_stub)
    wait_until(lambda: all(map(has_accepted_target, tier.servers)), "every server's claim")


def find_exported_trucks(tier, server):
    """Returns indexes of trucks that `server` exports. Every server is a replica of one of them."""
    def read_counts(metric):
        return {member: read_status(member)["metrics"][metric] for member in tier.servers}

    truck_indexes, replicas = [], set()
    for truck_index in range(2, 100):
        object_counts, upload_counts = map(
            read_counts, ("exported_objects_total", "exported_uploads"))
        export_clip(tier, truck_index, "probe")
        if read_counts("exported_objects_total")[server] > object_counts[server]:
            truck_indexes.append(truck_index)
            replicas |= {member for member, count in read_counts("exported_uploads").items()
                         if count > upload_counts[member]}
        if len(replicas) == len(tier.servers):
            return truck_indexes
    pytest.fail(f"truck_indexes={truck_indexes} do not cover every server")


# Not strict: the scrub of a moved member may write a manifest that a later member misses.
@pytest.mark.xfail(raises=OutdatedCopyError, strict=False,
                   reason="journal/bugs/move_without_written_manifest_accepts_outdated_copy.md")
@pytest.mark.parametrize("change", ["empty_disk"])
def test_a_rolling_move_refuses_an_outdated_copy_without_the_writers_metadata(testbed, change):
    former_stub, stub = S3Stub(testbed), S3Stub(testbed)
    former_config = make_prefix_config(former_stub, "old", "evict = false")
    tier = IngestTier(testbed, former_config, 4)
    export_clip(tier, 1, "first")
    first_server, *later_servers = sorted(tier.servers, key=lambda server: [
        read_status(server)["metrics"][metric]
        for metric in ("exported_uploads", "exported_objects_total")])
    truck_indexes = find_exported_trucks(tier, first_server)
    if change == "empty_disk":
        wait_until(lambda: all(map(has_accepted_target, tier.servers)), "every server's claim")
    copy_archive(stub, former_stub)
    assert move_to_copy(tier, stub, first_server)
    wait_for_readiness(tier)
    export_clip(tier, 1)
    if change == "empty_disk":
        writer, upload_count = later_servers[-1], tier.sum_metric("exported_uploads")
        writer.process.kill()
        shutil.rmtree(writer.data_directory)
        tier.config_path.write_text(former_config)
        writer.start()
        wait_until(lambda: has_accepted_target(writer), "the claim of the former target")
        tier.wait_for_metric("exported_uploads", upload_count)
        wait_for_readiness(tier)
    time.sleep(2)  # Manifest keys have a resolution of 1 s.
    for truck_index in truck_indexes:
        export_clip(tier, truck_index, "later")
    if all([move_to_copy(tier, stub, server) for server in later_servers]):
        raise OutdatedCopyError("every server accepts prefix=new, which lacks truck-1/clip")


def test_a_move_from_a_directory_to_s3_refuses_an_outdated_copy(testbed):
    target, stub = DirectoryTarget(testbed), S3Stub(testbed)
    tier, server, _ = export_first_file(testbed, make_config(target))
    copy_directory(stub, target.directory)
    export_files(tier, {"clip": 1000})
    tier.wait_for_metric("exported_uploads", 6)
    assert not move_to_copy(tier, stub, server)
    copy_directory(stub, target.directory)
    wait_until(lambda: has_accepted_target(server), "the claim of the complete copy")


def export_after_first_move(testbed, stub, server_count):
    """Moves a server that does not export "clip". With server_count=4, it is no replica."""
    tier = IngestTier(testbed, make_prefix_config(stub, "old"), server_count)
    wait_until(lambda: all(map(has_accepted_target, tier.servers)), "every server's claim")
    export_files(tier, {"first": 1000})
    tier.wait_for_metric("exported_uploads", 3)
    metric = "exported_uploads" if server_count == 4 else "exported_objects_total"
    server = min(tier.servers, key=lambda server: read_status(server)["metrics"][metric])
    copy_archive(stub)
    assert move_to_copy(tier, stub, server)
    wait_for_readiness(tier)
    files = write_files(testbed, {"clip": 1000})
    tier.send_files(files)
    tier.wait_for_metric("exported_uploads", 6)
    return tier, server, files


def test_a_moved_member_denies_no_file_after_a_second_restart(testbed):
    stub = S3Stub(testbed)
    tier, server, _ = export_after_first_move(testbed, stub, 4)
    tier.wait_for_metric("stored_bytes", 0)
    time.sleep(1)  # The start time has a resolution of 1 s.
    move_to_copy(tier, stub, server)
    wait_for_readiness(tier)
    assert run_get(server, "clip").returncode == 75


@pytest.mark.xfail(raises=FalseLossError, strict=True,
                   reason="journal/bugs/restart_during_move_reports_loss.md")
def test_an_unmoved_member_denies_no_file_after_a_restart(testbed):
    stub = S3Stub(testbed)
    tier, server, peers = export_first_file(testbed, make_prefix_config(stub, "old"))
    copy_archive(stub)
    assert all(move_to_copy(tier, stub, peer) for peer in peers)
    wait_for_readiness(tier)
    export_files(tier, {"clip": 1000})
    time.sleep(1)  # The start time has a resolution of 1 s.
    server.process.kill()
    tier.config_path.write_text(make_prefix_config(stub, "old"))
    server.start()
    wait_until(lambda: has_accepted_target(server), "the claim")
    wait_for_readiness(tier)
    if run_get(server, "clip").returncode == 1:
        raise FalseLossError("prefix=new has the object that get reports as lost")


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


def test_a_member_accepts_a_target_whose_loss_its_peers_have_accepted(testbed):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_prefix_config(stub, "lost"), 3)
    files = export_files(tier, {"first": 1000})
    tier.wait_for_metric("exported_uploads", 3)
    server, *peers = tier.servers
    cluster_id = stub.objects["lost/.haul/cluster-id"].content.decode().strip()
    for settings, message in [("", "target has changed"),
                              (f'cluster_id = "{cluster_id}"', "target answers")]:
        tier.config_path.write_text(make_prefix_config(stub, "new", settings))
        for peer in peers:
            peer.process.kill()
            peer.start()
            wait_until(lambda: message in peer.process.read_stderr(), message)
    assert move_to_copy(tier, stub, server)
    wait_for_archive_check(tier)
    assert run_get(server, "first").returncode == 1
    assert remove_file(server, files).returncode == 0


def test_an_accepted_loss_covers_the_manifest_of_an_event(testbed):
    former_stub, stub = S3Stub(testbed), S3Stub(testbed)
    tier = IngestTier(
        testbed, make_prefix_config(former_stub, "old") + former_stub.get_webhook_config(), 3)
    export_files(tier, {"first": 1000})
    wait_until(lambda: former_stub.events and len(list_manifests(former_stub)) >= 2,
               "the event's manifest")
    peer, other_peer, server = sorted(
        tier.servers, key=lambda server: read_status(server)["metrics"]["exported_objects_total"])
    cluster_id = former_stub.objects["old/.haul/cluster-id"].content.decode().strip()
    for settings, message in [("", "target has changed"),
                              (f'cluster_id = "{cluster_id}"', "target answers")]:
        tier.config_path.write_text(make_prefix_config(stub, "new", settings))
        for member in (peer, other_peer):
            member.process.kill()
            member.start()
            wait_until(lambda: message in member.process.read_stderr(), message)
    assert move_to_copy(tier, stub, server)


def test_a_member_requires_its_manifest_of_a_version_that_it_does_not_store(testbed):
    former_stub, stub = S3Stub(testbed), S3Stub(testbed)
    tier, server, _ = export_first_file(testbed, make_prefix_config(former_stub, "old"))
    copy_archive(stub, former_stub)
    assert remove_file(server, write_files(testbed, {"first": 1000})).returncode == 0
    assert not move_to_copy(tier, stub, server)
    copy_archive(stub, former_stub)
    wait_until(lambda: has_accepted_target(server), "the claim of the complete copy")


@pytest.mark.xfail(raises=TimeoutError, strict=True,
                   reason="journal/bugs/lost_written_manifest_blocks_complete_move.md")
def test_a_manifest_that_the_scrub_has_replaced_does_not_block_a_move(testbed):
    former_stub, stub = S3Stub(testbed), S3Stub(testbed)
    tier = IngestTier(testbed, make_prefix_config(former_stub, "old", 'scrub_interval = "3s"'), 3)
    files = export_files(tier, {"clip": 1000})
    server = min(tier.servers,
                 key=lambda server: read_status(server)["metrics"]["exported_objects_total"])
    backup = dict(former_stub.objects)
    assert remove_file(server, files).returncode == 0
    former_stub.objects = backup
    wait_until(lambda: not any("/clip@" in key for key in former_stub.list_keys()), "the scrub")
    time.sleep(6)  # Two scrub intervals.
    export_files(tier, {"later": 1000})
    tier.kill()
    copy_archive(stub, former_stub)
    tier.config_path.write_text(make_prefix_config(stub, "new"))
    tier.start()
    wait_until(lambda: all(map(has_accepted_target, tier.servers)), "every server's claim")


def wait_for_unexported_file(tier, stub, server, files):
    """Returns `files`, or a later file, whose object `server` misses before its eviction.

    A replica that reads the state during the writer's commit exports the file to its target too.
    """
    for index in range(5):
        [path] = files
        key_prefix = f"truck-1/{path.name}@"

        def has_duplicate():
            return any(key.startswith(f"new/{key_prefix}") for key in list(stub.objects))

        wait_until(lambda: has_duplicate()
                   or f"lacks object {key_prefix}" in server.process.read_stderr(), "the check")
        if not has_duplicate():
            return files
        files = write_files(tier.testbed, {f"clip-{index}": 1000})
        tier.send_files(files)
    pytest.fail("the moved server has exported 5 files of which it is not the first replica")


@pytest.mark.parametrize("server_count", [3, 4])
def test_a_moved_member_denies_no_file_of_the_former_target(testbed, server_count):
    stub = S3Stub(testbed)
    tier, server, files = export_after_first_move(testbed, stub, server_count)
    if server_count == 4:
        tier.wait_for_metric("stored_bytes", 0)
        assert run_get(server, "clip").returncode == 75
    else:  # Its check before the eviction.
        files = wait_for_unexported_file(tier, stub, server, files)
        tier.wait_for_warning("may use another target")
    [path] = files
    [key] = [key for key in list(stub.objects) if f"{path.name}@" in key]
    assert tier.sum_metric("archive_lost_uploads") == 0
    stub.intercept_request = lambda request: (
        make_error(503, "SlowDown") if request.key == key else None)
    assert remove_file(server, files).returncode == 75
    stub.intercept_request = lambda request: None
    wait_until(lambda: key not in stub.objects, "the purge by another replica")


@pytest.mark.parametrize("keeps_owner", [False, True])
def test_a_cluster_reports_an_object_that_was_lost_with_its_manifest(testbed, keeps_owner):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_config(stub), 3)
    files = export_files(tier, {"clip": 1000})
    for key in list(stub.objects):
        if not (keeps_owner and key == ".haul/cluster-id"):
            del stub.objects[key]
    if keeps_owner:
        assert run_get(tier.servers[0], "clip").returncode == 75
        time.sleep(1)  # The start time has a resolution of 1 s.
        tier.restart_with_config(make_config(stub))
        wait_for_archive_check(tier)
    assert run_get(tier.servers[0], "clip").returncode == 1
    assert remove_file(tier.servers[0], files).returncode == 0


def test_a_complete_copy_is_accepted_after_an_accepted_loss(testbed):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_prefix_config(stub, "lost"))
    export_files(tier, {"first": 1000})
    tier.restart_with_config(make_prefix_config(stub, "old"))
    tier.wait_for_warning("export target has changed")
    cluster_id = stub.objects["lost/.haul/cluster-id"].content.decode().strip()
    tier.restart_with_config(make_prefix_config(stub, "old", f'cluster_id = "{cluster_id}"'))
    wait_for_archive_check(tier)
    copy_archive(stub)
    assert move_to_copy(tier, stub, tier.servers[0])


def test_an_empty_disk_accepts_the_archive_after_an_accepted_loss(testbed):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_prefix_config(stub, "lost"), 3)
    files = export_files(tier, {"first": 1000})
    tier.restart_with_config(make_prefix_config(stub, "new"))
    wait_until(lambda: all("target has changed" in server.process.read_stderr()
                           for server in tier.servers), "every server's refusal")
    cluster_id = stub.objects["lost/.haul/cluster-id"].content.decode().strip()
    tier.restart_with_config(make_prefix_config(stub, "new", f'cluster_id = "{cluster_id}"'))
    wait_for_archive_check(tier)
    server = tier.servers[0]
    server.process.kill()
    shutil.rmtree(server.data_directory)
    assert move_to_copy(tier, stub, server)
    wait_for_readiness(tier)
    assert remove_file(server, files).returncode == 0


@pytest.mark.parametrize("change", ["empty_disk"])
@pytest.mark.parametrize("is_outdated", [True, False])
def test_a_disk_without_a_stored_location_checks_the_copy(testbed, change, is_outdated):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_prefix_config(stub, "old"), 3)
    export_files(tier, {"first": 1000})
    copy_archive(stub)
    time.sleep(2)  # Within one second, the manifest keys of two writers have no defined order.
    files = export_files(tier, {"clip": 1000})
    tier.wait_for_metric("exported_uploads", 6)
    if not is_outdated:  # A missing manifest alone is no reason for a refusal.
        copy_archive(stub)
        del stub.objects[max(key for key in stub.objects if key.startswith("new/.haul/index/"))]
    server = tier.servers[0]
    server.process.kill()
    if change == "empty_disk":
        shutil.rmtree(server.data_directory)
    assert move_to_copy(tier, stub, server) != is_outdated
    wait_for_readiness(tier)
    if is_outdated:
        assert run_get(server, "clip").returncode == 75
        assert tier.sum_metric("archive_lost_uploads") == 0
        assert remove_file(server, files).returncode == 75
        copy_archive(stub)
        wait_until(lambda: has_accepted_target(server), "the claim of the complete copy")
    else:
        check_downloads(server, files)


@pytest.mark.parametrize("server_count, accepts_loss", [(1, False), (1, True), (4, False)])
def test_an_incomplete_copy_of_the_archive_confirms_no_removal(testbed, server_count, accepts_loss):
    def copy_archive():
        stub.objects.update({f"copy/{key}": value for key, value in list(stub.objects.items())})

    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_config(stub), server_count)
    wait_until(lambda: all("target answers" in server.process.read_stderr()
                           for server in tier.servers), "every server to claim the archive")
    export_files(tier, {"first": 1000})
    copy_archive()
    removed_files, files = [export_files(tier, {name: 1000}) for name in ("removed", "clip")]
    tier.restart_with_config(make_config(stub) + 'prefix = "copy"\n')
    wait_until(lambda: all("lacks the manifest" in str(read_status(server))
                           for server in tier.servers), "every server's refusal")
    assert remove_file(tier.servers[0], removed_files).returncode == 75
    if accepts_loss:
        cluster_id = stub.objects[".haul/cluster-id"].content.decode().strip()
        tier.restart_with_config(
            make_config(stub, f'cluster_id = "{cluster_id}"') + 'prefix = "copy"\n')
        files = export_files(tier, {"later": 1000})
    else:
        copy_archive()
    wait_for_archive_check(tier)
    check_downloads(tier.servers[0], files)
