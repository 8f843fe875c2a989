"""The archive as a replica that can fail: losses, removals, and the index that it restores."""

import hashlib
import json
import os
import shutil
import signal
import subprocess

import pytest

from harness import wait_until
from harness.export_checks import (check_downloads, export_files, make_config, wait_for_eviction,
                                   write_files)
from harness.export_targets import DirectoryTarget
from harness.ingest_tier import IngestTier, list_uploads, read_status
from harness.s3_stub import S3Stub, make_error
from test_admin_api import send_request


def remove_file(server, files, *arguments):
    [(path, sha256)] = files.items()
    return server.run_admin("remove", "--truck", "truck-1", "--sha256", sha256, *arguments,
                            path.name)


def run_get(server, name):
    return server.run_admin("get", "--truck", "truck-1", name)


@pytest.mark.parametrize("server_count", [1, 3])
def test_takes_the_bytes_again_if_the_archive_has_lost_them(testbed, target, server_count):
    tier = IngestTier(testbed, make_config(target), server_count)
    files = export_files(tier, {"clip": 100_000})
    [key] = target.list_keys()
    for damage_object in (lambda: target.delete_object(key),
                          lambda: target.replace_object(key, bytes(100_000))):
        damage_object()
        tier.send_files(files)
        check_downloads(tier.servers[0], files)
        wait_for_eviction(tier)
        assert [target.fetch_sha256(key)] == list(files.values())


@pytest.mark.parametrize("server_count", [1, 3])
def test_the_scrub_reports_a_loss_until_the_object_is_restored(testbed, target, server_count):
    tier = IngestTier(testbed, make_config(target, 'scrub_interval = "1s"'), server_count)
    files = export_files(tier, {"clip": 1000})
    [key], [path] = target.list_keys(), files
    target.delete_object(key)
    tier.wait_for_metric("archive_lost_uploads", server_count)
    tier.restart_with_config(make_config(target))
    assert tier.sum_metric("archive_lost_uploads") == server_count
    result = run_get(tier.servers[0], "clip")
    assert result.returncode == 1 and key in result.stderr
    target.replace_object(key, path.read_bytes())
    check_downloads(tier.servers[0], files)
    tier.wait_for_metric("archive_lost_uploads", 0)


@pytest.mark.parametrize("server_count", [1, 3])
def test_the_scrub_replaces_lost_manifests_before_a_rebuild(testbed, target, server_count):
    tier = IngestTier(testbed, make_config(target, 'scrub_interval = "1s"'), server_count)
    files = export_files(tier, {"clip": 1000})
    target.delete_manifests()
    wait_until(lambda: tier.sum_metric("archive_lost_manifests_total"), "the loss to be found")
    checked_count = tier.sum_metric("archive_scrubbed_objects_total")
    wait_until(lambda: tier.sum_metric("archive_scrubbed_objects_total") > checked_count,
               "the next pass")
    tier.kill()
    for server in tier.servers:
        shutil.rmtree(server.data_directory)
    tier.start()
    check_downloads(tier.servers[0], files)


@pytest.mark.parametrize("target", ["directory"], indirect=True)
@pytest.mark.parametrize("size", [100_000, 9_000_000])
def test_a_range_of_a_silently_corrupted_file_is_refused(testbed, target, size):
    tier = IngestTier(testbed, make_config(target))
    [path] = export_files(tier, {"clip": size})

    def read_range():
        return send_request(tier.servers[0], "/v1/upload/content",
                            {"truck": "truck-1", "name": "clip"}, headers={"Range": "bytes=-90"})

    assert read_range()[1] == path.read_bytes()[-90:]
    object_path = target.directory / target.list_keys()[0]
    status = object_path.stat()
    with object_path.open("r+b") as file:
        file.seek(size - 50)
        file.write(b"XXXX")
    os.utime(object_path, ns=(status.st_atime_ns, status.st_mtime_ns))
    assert read_range()[0].status == 500
    assert tier.sum_metric("archive_lost_uploads") == 1


def test_a_prefix_with_every_byte_gets_the_documented_key_when_it_is_sealed(testbed, s3):
    tier = IngestTier(testbed, make_config(s3, 'partial_idle_time = "1s"', export_delay="1s"), 3)
    client = testbed.start_haul(
        "send", "-", "--name", "clip.bin", "--json", "--network", "udp",
        "--server", ",".join(server.address for server in tier.servers),
        "--credentials", testbed.get_credentials("truck"), stdin=subprocess.PIPE, bufsize=0)
    client.popen.stdin.write(bytes(1000))
    client.wait_for_event("committed", lambda event: event["committed_offset"] == 1000)
    client.popen.send_signal(signal.SIGSTOP)
    tier.kill()
    tier.start()
    wait_for_eviction(tier)
    assert not list_uploads(tier.servers[0])[0]["complete"]
    client.popen.stdin.close()
    client.popen.send_signal(signal.SIGCONT)
    assert client.wait() == 0
    key = f"truck-1/clip@{hashlib.sha256(bytes(1000)).hexdigest()}.bin"
    wait_until(lambda: list_uploads(tier.servers[0])[0]["export_key"] == key, "the documented key")
    assert key in s3.list_keys()


def test_the_last_replica_with_a_copy_rewrites_an_altered_object(testbed, target):
    tier = IngestTier(testbed, "", 3)
    files = write_files(testbed, {"clip": 6_000_000})
    tier.send_files(files)
    tier.wait_for_metric("stored_bytes", 18_000_000)
    tier.config_path.write_text(make_config(target, export_delay="1s"))
    for server in tier.servers:
        if server is tier.servers[-1]:
            tier.wait_for_metric("stored_bytes", 6_000_000)
            key = target.list_keys()[0]
            target.replace_object(key, bytes(6_000_000))
        server.process.kill()
        server.start()
        wait_until(lambda: read_status(server)["ready"], "the restarted server")
    wait_for_eviction(tier)
    assert [target.fetch_sha256(key)] == list(files.values())


def test_replicas_repair_from_each_other_while_the_directory_is_not_mounted(testbed):
    target = DirectoryTarget(testbed, testbed.directory)
    tier = IngestTier(testbed, make_config(target), 3)
    files = write_files(testbed, {"clip": 1000})
    tier.send_files(files)
    tier.wait_for_metric("exported_uploads", 3)
    shutil.rmtree(target.directory / "truck-1")
    for server in tier.servers:
        server.process.kill()
        shutil.rmtree(server.data_directory)
        server.start()
        wait_until(lambda: read_status(server)["ready"], "the replaced server")
        tier.wait_for_metric("stored_bytes", 3000)
    check_downloads(tier.servers[0], files)


def test_hosts_with_unmounted_export_directories_are_replaced_without_loss(testbed):
    tier = IngestTier(testbed, "", 3)
    mount_point = testbed.make_path("mount-point")
    (mount_point / ".haul").mkdir(parents=True)
    tier.restart_with_config(f'[export]\ndirectory = "{mount_point}"\n')
    files = write_files(testbed, {"clip": 1000})
    tier.send_files(files)
    tier.wait_for_metric("exported_uploads", 3)
    tier.wait_for_metric("stored_bytes", 3000)
    for has_archive_marker in (False, True):
        for server in tier.servers:
            server.process.kill()
            shutil.rmtree(server.data_directory)
            shutil.rmtree(mount_point)
            (mount_point / ".haul" if has_archive_marker else mount_point).mkdir(parents=True)
            server.start()
            wait_until(lambda: read_status(server)["ready"], "the replaced server")
            tier.wait_for_metric("stored_bytes", 3000)
        check_downloads(tier.servers[0], files)


@pytest.mark.parametrize("server_count", [1, 4])
def test_remove_deletes_every_version_of_an_object_unless_it_is_kept(testbed, target, server_count):
    tier = IngestTier(testbed, make_config(target), server_count)
    kept_files = export_files(tier, {"kept": 1000})
    [kept_key] = target.list_keys()
    result = remove_file(tier.servers[0], kept_files, "--keep-exported")
    assert result.returncode == 0 and kept_key in result.stdout + result.stderr
    for server in tier.servers:
        files = export_files(tier, {"clip": 1000})
        check_downloads(server, files)
        assert remove_file(server, files).returncode == 0
        assert target.list_keys() == [kept_key]


def test_remove_fails_while_the_archive_is_down_and_the_server_finishes_it(testbed):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_config(stub))
    files = export_files(tier, {"clip": 1000})
    stub.intercept_request = lambda request: make_error(503, "SlowDown")
    assert remove_file(tier.servers[0], files).returncode == 75
    assert remove_file(tier.servers[0], files).returncode == 75
    stub.intercept_request = lambda request: None
    wait_until(lambda: not stub.list_keys(), "the deletion")


def test_a_returning_replica_does_not_export_a_removed_file(testbed):
    stub, written_keys = S3Stub(testbed), []
    tier = IngestTier(testbed, make_config(stub, export_delay="0s"), 3)
    stub.intercept_request = lambda request: (
        make_error(403, "AccessDenied") if request.method == "PUT" and "@" in request.key else None)
    files = write_files(testbed, {"clip": 1000})
    tier.send_files(files)
    tier.wait_for_metric("stored_bytes", 3000)
    tier.servers[0].process.kill()
    assert remove_file(tier.servers[1], files).returncode == 0
    stub.intercept_request = lambda request: (
        written_keys.append(request.key) if request.method == "PUT" else None)
    tier.servers[0].start()
    export_files(tier, {"later": 1000})
    assert not [key for key in written_keys if "clip@" in key]


def test_a_server_with_an_empty_disk_denies_no_exported_file(testbed):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_config(stub))
    [server] = tier.servers
    for index in range(5):
        export_files(tier, {str(index): 1000})
    expected_uploads = list_uploads(server)
    tier.kill()
    shutil.rmtree(server.data_directory)
    stub.intercept_request = lambda request: make_error(503, "SlowDown")
    server.start()
    tier.wait_for_warning("SlowDown")
    assert run_get(server, "0").returncode == 75
    stub.intercept_request = lambda request: None
    wait_until(lambda: read_status(server)["ready"], "the rebuild")
    assert list_uploads(server) == expected_uploads


@pytest.mark.parametrize("has_backup", [False, True])
def test_uploads_after_the_loss_of_a_disk_survive_a_rebuild(testbed, has_backup):
    target, backup = DirectoryTarget(testbed), testbed.make_path("backup")
    tier = IngestTier(testbed, make_config(target))
    [server] = tier.servers
    export_files(tier, {"log": 1000}, seed=1)
    tier.kill()
    shutil.copytree(server.data_directory, backup)
    tier.start()
    for seed in (2, 3):
        export_files(tier, {"log": 1000}, seed)
    assert remove_file(server, export_files(tier, {"resent": 1000})).returncode == 0
    tier.kill()
    shutil.rmtree(server.data_directory)
    if has_backup:
        backup.rename(server.data_directory)
    tier.start()
    files = export_files(tier, {"resent": 1000, "log": 2000})
    tier.restart_with_config(make_config(target, "rebuild_index = true"))
    check_downloads(server, files)


def test_two_clusters_in_one_archive_share_no_object_or_record(testbed, target):
    production = IngestTier(testbed, make_config(target), 3)
    files = export_files(production, {"clip": 1000})
    staging = IngestTier(testbed, make_config(target), 3)
    assert list_uploads(staging.servers[0]) == []
    export_files(staging, {"clip": 1000, "staging-only": 1000})
    staging.wait_for_warning("another cluster")
    assert remove_file(staging.servers[0], files).returncode == 0
    production.kill()
    production.config_path.write_text(make_config(target, "rebuild_index = true"))
    production.start()
    assert [upload["name"] for upload in list_uploads(production.servers[0])] == ["clip"]
    check_downloads(production.servers[0], files)


def check_send_without_bytes(tier, files):
    """Each file must exceed the 16 MiB that a truck sends before the server's answer."""
    client = tier.start_send(files)
    assert client.wait() == 0, client.describe()
    events = [json.loads(line) for line in client.read_stdout().splitlines()]
    assert all(event["committed_offset"] == event["size"] for event in events), events


def test_a_repeated_send_waits_for_a_slow_block_from_s3(testbed):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_config(stub))
    files = export_files(tier, {"clip": 20_000_000})

    def limit_first_block(request):
        is_first_block = request.headers.get("range", "").startswith("bytes=0-")
        stub.response_bytes_per_second = 220_000 if is_first_block else None
    stub.intercept_request = limit_first_block
    check_send_without_bytes(tier, files)


@pytest.mark.parametrize("server_count", [1, 3])
def test_a_repeated_send_waits_for_a_slow_directory(testbed, server_count):
    target = DirectoryTarget(testbed)
    tier = IngestTier(testbed, make_config(target), server_count)
    files = export_files(tier, {"clip": 20_000_000})
    [key] = target.list_keys()
    for server in tier.servers:
        tracer = testbed.start_process("strace", [
            "strace", "-f", "-p", server.process.pid, "-P", target.directory / key,
            "-e", "trace=fadvise64", "-e", "inject=fadvise64:delay_enter=8000000"])
        wait_until(lambda tracer=tracer: "attached" in tracer.read_stderr(), "strace to attach")
    check_send_without_bytes(tier, files)
