"""`haul erase`: what it selects, and that no byte of it stays on a disk or in the archive."""

import functools
import hashlib
import json
import os
import shutil
import subprocess
import time
from datetime import datetime

import pytest

from harness import wait_until
from harness.admin_api import call_api
from harness.export_checks import export_files, make_config, write_files
from harness.export_targets import BUCKET, PREFIX, DirectoryTarget
from harness.fault_cluster import FAKETIME_LIBRARY
from harness.ingest_tier import IngestTier, list_uploads, read_status
from harness.namespaces import run_checked
from harness.s3_stub import S3Stub, make_error

MARKER = b"erase-me"


def run_erase(server, *arguments, expected_exit_code=0):
    """Returns the lines of the versions, and the summary."""
    result = server.run_admin("erase", "--json", *arguments)
    assert result.returncode == expected_exit_code, result.stderr
    *lines, summary = map(json.loads, result.stdout.splitlines())
    return lines, summary


def list_names(server):
    return [(upload["truck"], upload["name"]) for upload in list_uploads(server)]


def find_marked_files(*directories):
    return subprocess.run(["grep", "-rlsF", MARKER, *directories], capture_output=True,
                          text=True).stdout.splitlines()


def send_marked_file(tier, name, size):
    path = tier.testbed.directory / name
    path.write_bytes(MARKER * (size // len(MARKER)))
    tier.send_files([path])


def leave_marked_prefix(tier):
    """Each commit ends inside a block of the SHA-256, whose state the index stores."""
    client = tier.testbed.start_haul(
        "send", "-", "--name", "engine.log", "--network", "udp",
        "--server", tier.servers[0].address, "--credentials", tier.testbed.get_credentials("truck"),
        stdin=subprocess.PIPE)
    for count in range(1, 4):
        os.write(client.popen.stdin.fileno(), MARKER * 125)
        wait_until(lambda: any(upload["committed_offset"] == 1000 * count
                               for upload in list_uploads(tier.servers[0])), "the commit")
    client.kill()
    client.popen.stdin.close()


def test_erased_truck_leaves_no_byte_even_after_an_old_disk_returns(testbed, s3):
    tier = IngestTier(testbed, make_config(s3, "evict = false"), 3)
    first, second, returning = tier.servers
    for name, size in {"small": 40, "large": 20_000_008, "parts": 8}.items():
        send_marked_file(tier, name, size)
    other_files = write_files(testbed, {"other": 100_000})
    tier.send_files(other_files, "truck-10")
    leave_marked_prefix(tier)
    tier.wait_for_metric("exported_uploads", 3 * 4)
    # As a server leaves it that is killed during an export.
    key = PREFIX + next(key for key in s3.list_keys() if "parts@" in key)
    upload_id = s3.client.create_multipart_upload(Bucket=BUCKET, Key=key)["UploadId"]
    s3.client.upload_part(Bucket=BUCKET, Key=key, UploadId=upload_id, PartNumber=1, Body=MARKER)
    returning.process.kill()
    old_disk = testbed.make_path("old-disk")
    run_checked(["cp", "-a", returning.data_directory, old_disk])
    directories = [server.data_directory for server in tier.servers]
    assert all(any(kind in path for path in find_marked_files(directory))
               for directory in directories for kind in ("/data-", "/index-"))

    # The killed server may hold uploads that the others do not know.
    summary = run_erase(first, "--truck", "truck-1", "--yes", expected_exit_code=75)[1]
    assert (summary["version_count"], summary["failure_count"]) == (4, 0)
    for _ in range(2):
        returning.start()
        wait_until(lambda: read_status(returning)["ready"], "the returning server")
        assert list_names(returning) == [("truck-10", "other")]
        run_erase(returning, "--truck", "truck-1", "--dry-run")
        wait_until(lambda: not find_marked_files(*directories), "the disks to hold no erased byte")
        returning.process.kill()
        shutil.rmtree(returning.data_directory)
        run_checked(["cp", "-a", old_disk, returning.data_directory])
    assert [key.partition("@")[0] for key in s3.list_keys()] == ["truck-10/other"]
    assert not find_marked_files(s3.data_directory / BUCKET)
    assert "Uploads" not in s3.client.list_multipart_uploads(Bucket=BUCKET, Prefix=key)
    assert [second.fetch_sha256("other", truck="truck-10")] == list(other_files.values())


def test_unfinished_write_to_a_directory_is_erased(testbed):
    target = DirectoryTarget(testbed)
    tier = IngestTier(testbed, make_config(target))
    export_files(tier, {"clip": 1000})
    key_hash = hashlib.sha256(target.list_keys()[0].encode()).hexdigest()
    (target.directory / ".haul/tmp" / f"{key_hash}ABCDEF").write_bytes(MARKER)
    run_erase(tier.servers[0], "--truck", "truck-1", "--yes")
    assert not target.list_keys() and not find_marked_files(target.directory)


def test_selects_by_truck_and_prefix_across_pages_and_a_dry_run_changes_nothing(testbed):
    tier = IngestTier(testbed, "")
    [server] = tier.servers
    names = [f"video-{index}" for index in range(1050)] + [os.fsdecode(b"video-\xff"), "log"]
    paths = list(write_files(testbed, dict.fromkeys(names, 10)))
    tier.send_files(paths)
    tier.send_files(paths[:1], "truck-10")
    selected, summary = run_erase(server, "--prefix", "video-", "--dry-run")
    assert (len(selected), summary["byte_count"]) == (1052, 10_520)
    assert "nothing matches" in server.run_admin("erase", "--prefix", "video-*", "--yes").stdout
    assert len(list_uploads(server)) == 1053
    result = server.run_admin("erase", "--truck", "truck-1", "--prefix", "video-", "--yes")
    assert result.stdout.endswith("erased 1051 versions, 10.5 kB\n")
    assert list_names(server) == [("truck-1", "log"), ("truck-10", "video-0")]
    assert run_erase(server, "--truck", "truck-1", "--prefix", "video-", "--yes")[0] == []


def test_age_counts_from_the_completion_whatever_the_trucks_clock(testbed):
    tier = IngestTier(testbed, "")
    [server] = tier.servers
    old_path, new_path = write_files(testbed, {"old": 10, "new": 10})
    os.utime(new_path, (0, 86_400))
    tier.send_files([old_path, new_path])
    first_save = call_api(server, "/v1/upload", {"truck": "truck-1", "name": "new"})
    boundary = int(time.time()) + 2
    time.sleep(3)
    tier.send_files([new_path])
    call_api(server, "/v1/upload", {field: first_save[field] for field in (
        "truck", "name", "upload_id", "completion_sequence")}, "DELETE", 404)
    assert run_erase(server, "--older-than", "1d", "--yes")[0] == []
    run_erase(server, "--before", boundary, "--yes")
    assert list_names(server) == [("truck-1", "new")]


@pytest.mark.skipif(not FAKETIME_LIBRARY, reason="libfaketime is not installed")
@pytest.mark.parametrize("server_offset, operator_offset, expected_count", [
    ("+0", "+2d", 0), ("+2d", "+0", 0), ("+2d", "+2d", 1)])
def test_age_needs_both_clocks(testbed, monkeypatch, server_offset, operator_offset,
                               expected_count):
    tier = IngestTier(testbed, "")
    [server] = tier.servers
    tier.send_files(write_files(testbed, {"clip": 10}))
    monkeypatch.setenv("LD_PRELOAD", str(FAKETIME_LIBRARY))
    monkeypatch.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
    monkeypatch.setenv("FAKETIME", server_offset)
    server.process.kill()
    # As after a reboot, the server has no record of this boot, and so sees no step of its clock.
    shutil.rmtree(server.data_directory / "documents", ignore_errors=True)
    server.start()
    monkeypatch.setenv("FAKETIME", operator_offset)
    assert run_erase(server, "--older-than", "1d", "--yes")[1]["version_count"] == expected_count
    if (server_offset, operator_offset) == ("+0", "+2d"):
        result = server.run_admin("erase", "--before", int(time.time()) + 86_400, "--yes")
        assert result.returncode == 75, result.stderr
    assert len(list_names(server)) == 1 - expected_count


@pytest.mark.skipif(not FAKETIME_LIBRARY, reason="libfaketime is not installed")
@pytest.mark.parametrize("server_count, is_restarted, step_count, backdated_count", [
    (1, False, 1, 1), (1, True, 1, 1), (3, False, 3, 1), (3, True, 3, 1), (3, False, 1, 0)])
def test_a_forward_step_of_the_clocks_adds_no_age(testbed, monkeypatch, server_count, is_restarted,
                                                  step_count, backdated_count):
    tier = IngestTier(testbed, "", server_count)
    tier.kill()
    monkeypatch.setenv("LD_PRELOAD", str(FAKETIME_LIBRARY))
    monkeypatch.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
    monkeypatch.setenv("FAKETIME_FORCE_MONOTONIC_FIX", "0")
    monkeypatch.setenv("FAKETIME_NO_CACHE", "1")
    offset_paths = [testbed.make_path("clock-offset") for _ in tier.servers]
    for server, path in zip(tier.servers, offset_paths, strict=True):
        path.write_text("+0\n")
        monkeypatch.setenv("FAKETIME_TIMESTAMP_FILE", str(path))
        server.start()
    # Later processes have the clock of the last server.
    tier.send_files(write_files(testbed, {"clip": 10}))

    def erase_by_age():
        return all(member.run_admin("erase", "--older-than", "1d", "--yes").returncode == 0
                   for member in tier.servers)

    wait_until(erase_by_age, "the answers of all peers")
    if is_restarted:
        assert [server.process.stop() for server in tier.servers] == [0] * server_count
    for path in offset_paths[-step_count:]:
        path.with_suffix(".new").write_text("+25h\n")
        path.with_suffix(".new").replace(path)
    if is_restarted:
        tier.start()
    wait_until(erase_by_age, "a complete erasure")
    assert list_names(server) == [("truck-1", "clip")]
    wait_until(lambda: run_erase(server, "--older-than", "1d", "--yes")[1]["backdated_count"]
               == backdated_count, "the peers' new clocks")
    assert bool(call_api(server, "/v1/clock")["steps"]) == bool(backdated_count)


@pytest.mark.privileged
@pytest.mark.skipif(not FAKETIME_LIBRARY, reason="libfaketime is not installed")
@pytest.mark.parametrize("server_count", [1, 3])
def test_a_forward_step_adds_no_age_to_an_earlier_boot(testbed, monkeypatch, server_count):
    tier = IngestTier(testbed, "", server_count)
    tier.send_files(write_files(testbed, {"clip": 10}))
    offset_path, boot_id_path = testbed.make_path("clock-offset"), testbed.make_path("boot_id")
    monkeypatch.setattr(testbed, "start_haul", functools.partial(testbed.start_haul, wrapper=[
        "unshare", "--mount", "sh", "-c",
        'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"', boot_id_path,
        "env", f"LD_PRELOAD={FAKETIME_LIBRARY}", f"FAKETIME_TIMESTAMP_FILE={offset_path}",
        "FAKETIME_NO_CACHE=1", "FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_FORCE_MONOTONIC_FIX=0"]))

    def set_clock_offset(offset):
        offset_path.with_suffix(".new").write_text(f"{offset}\n")
        offset_path.with_suffix(".new").replace(offset_path)

    def erase_by_age():
        return all(server.run_admin("erase", "--older-than", "1d", "--yes").returncode == 0
                   for server in tier.servers)

    def reboot_servers(offset):
        assert [server.process.stop() for server in tier.servers] == [0] * server_count
        set_clock_offset(offset)
        boot_id_path.write_text(offset)
        tier.start()
        wait_until(erase_by_age, "the answers of all peers")

    def has_clock_offset(hour_count):
        return all(datetime.fromisoformat(call_api(server, "/v1/clock")["time"]).timestamp()
                   > time.time() + 3600 * hour_count - 60 for server in tier.servers)

    for boot_offset, hour_count in (("+1h", 26), ("+27h", 52)):
        reboot_servers(boot_offset)
        set_clock_offset(f"+{hour_count}h")
        wait_until(functools.partial(has_clock_offset, hour_count), "the peers' new clocks")
        wait_until(erase_by_age, "a complete erasure")
        assert list_names(tier.servers[0]) == [("truck-1", "clip")]
    reboot_servers("+76h")  # The three downtimes add up to 26 hours.
    assert list_names(tier.servers[0]) == []


@pytest.mark.privileged
@pytest.mark.skipif(not FAKETIME_LIBRARY, reason="libfaketime is not installed")
def test_one_slow_boot_in_a_cluster_postpones_no_erasure(testbed, monkeypatch):
    tier = IngestTier(testbed, "", 3)
    tier.send_files(write_files(testbed, {"clip": 10}))
    start_haul = testbed.start_haul

    def set_next_boot(offset):
        boot_id_path = testbed.make_path("boot_id")
        boot_id_path.write_text(offset)
        monkeypatch.setattr(testbed, "start_haul", functools.partial(start_haul, wrapper=[
            "unshare", "--mount", "sh", "-c",
            'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"', boot_id_path,
            "env", f"LD_PRELOAD={FAKETIME_LIBRARY}", f"FAKETIME={offset}",
            "FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_FORCE_MONOTONIC_FIX=0"]))

    assert [server.process.stop() for server in tier.servers] == [0] * 3
    set_next_boot("+12d")
    tier.start()
    server, _, slow_server = tier.servers
    assert slow_server.process.stop() == 0
    set_next_boot("+2d")
    slow_server.start()
    set_next_boot("+12d")  # For the commands.
    wait_until(lambda: server.run_admin("erase", "--older-than", "30d", "--yes").returncode == 0
               and call_api(server, "/v1/clock")["steps"], "the step of the slow server")
    assert run_erase(server, "--older-than", "7d", "--yes")[1]["version_count"] == 1


@pytest.mark.skipif(not FAKETIME_LIBRARY, reason="libfaketime is not installed")
@pytest.mark.parametrize("is_peer_down", [False, True])
def test_one_fast_host_of_a_cluster_ages_no_version(testbed, monkeypatch, is_peer_down):
    tier = IngestTier(testbed, "", 3)
    server, _, peer = tier.servers
    tier.send_files(write_files(testbed, {"clip": 10}))
    if is_peer_down:
        peer.process.kill()
    monkeypatch.setenv("LD_PRELOAD", str(FAKETIME_LIBRARY))
    monkeypatch.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
    monkeypatch.setenv("FAKETIME_FORCE_MONOTONIC_FIX", "0")
    monkeypatch.setenv("FAKETIME", "+2d")
    server.process.kill()
    server.start()
    arguments = ["erase", "--older-than", "1d", "--yes"]
    wait_until(lambda: server.run_admin(*arguments).returncode == (75 if is_peer_down else 0),
               "the erasure")
    if is_peer_down:
        peer.start()
    wait_until(lambda: server.run_admin("list").returncode == 0, "a majority")
    assert list_names(server) == [("truck-1", "clip")]


def test_age_of_an_incomplete_version_counts_from_its_last_append(testbed):
    tier = IngestTier(testbed, "", 3)
    server = tier.servers[0]
    start_time = int(time.time())
    leave_marked_prefix(tier)
    assert run_erase(server, "--before", start_time, "--yes")[0] == []
    boundary = int(time.time()) + 2
    wait_until(lambda: time.time() > boundary, "the boundary")
    assert run_erase(server, "--before", boundary, "--yes")[1]["version_count"] == 1
    assert list_names(server) == []


def test_lists_kept_and_locked_objects_and_finishes_after_the_lock_ends(testbed, s3):
    s3.client.create_bucket(Bucket="locked", ObjectLockEnabledForBucket=True)
    tier = IngestTier(testbed, "[export]\n" + s3.get_config(bucket="locked"))
    [server] = tier.servers
    export_files(tier, {"kept": 10, "locked": 10, "plain": 10})
    kept, locked, _ = list_uploads(server)
    version = {"Bucket": "locked", "Key": PREFIX + locked["export_key"]}
    version["VersionId"] = s3.client.head_object(**version)["VersionId"]
    s3.client.put_object_legal_hold(**version, LegalHold={"Status": "ON"})
    assert server.run_admin("remove", "--truck", "truck-1", "--sha256", kept["sha256"],
                            "--keep-exported", "kept").returncode == 0
    for expected_count in (3, 2):
        lines, _ = run_erase(server, "--truck", "truck-1", "--yes", expected_exit_code=1)
        assert len(lines) == expected_count
        assert lines[0]["kept_export_keys"] == [kept["export_key"]]
        assert locked["export_key"] in lines[1]["error"]
    hidden_uploads = call_api(server, "/v1/uploads", {"hidden": "true"})["uploads"]
    assert [upload["removed"] for upload in hidden_uploads] == [True, True]
    s3.client.put_object_legal_hold(**version, LegalHold={"Status": "OFF"})
    run_erase(server, "--truck", "truck-1", "--yes")
    versions = s3.client.list_object_versions(Bucket="locked", Prefix=PREFIX + "truck")["Versions"]
    assert [version["Key"] for version in versions] == [PREFIX + kept["export_key"]]


def test_fails_until_the_archive_has_deleted_the_objects(testbed):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_config(stub))
    [path] = write_files(testbed, {"clip": 10})
    os.utime(path, (0, 86_400))
    tier.send_files([path])
    tier.wait_for_metric("exported_uploads", 1)
    boundary = int(time.time()) + 1
    time.sleep(1)
    stub.intercept_request = lambda request: make_error(503, "SlowDown")
    for selection in (["--before", boundary], ["--before", boundary], ["--truck", "truck-1"]):
        run_erase(tier.servers[0], *selection, "--yes", expected_exit_code=75)
    stub.intercept_request = lambda request: None
    wait_until(lambda: tier.servers[0].run_admin("erase", "--prefix", "c", "--yes").returncode == 0,
               "the erasure")
    assert not stub.list_keys()


def test_failures_of_exported_versions_do_not_stop_the_erasure_of_local_bytes(testbed):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_config(stub))
    tier.send_files(write_files(testbed, {f"clip-{index}": 10 for index in range(100)}))
    tier.wait_for_metric("exported_uploads", 100)
    leave_marked_prefix(tier)
    stub.intercept_request = lambda request: (
        make_error(503, "SlowDown") if request.method == "DELETE" else None)
    run_erase(tier.servers[0], "--truck", "truck-1", "--yes", expected_exit_code=75)
    names = list_names(tier.servers[0])
    assert names and ("truck-1", "engine.log") not in names


@pytest.mark.parametrize("arguments", [
    ["--yes"], ["--truck", "t"], ["--truck", "t", "--yes", "--dry-run"], ["--prefix", "", "--yes"],
    ["--truck", "", "--prefix", "a", "--yes"], ["--truck", "t", "--prefix", "", "--yes"],
    ["--truck", "t", "--older-than", "", "--yes"], ["--older-than", "90", "--yes"],
    ["--older-than", "6M", "--yes"], ["--older-than", "0", "--yes"], ["--older-than=-1h", "--yes"],
    ["--older-than", "6m", "--yes"], ["--before", "2200-01-01", "--yes"]], ids=" ".join)
def test_refuses_a_selection_that_may_be_a_mistake(testbed, arguments):
    [server] = IngestTier(testbed, "").servers
    assert server.run_admin("erase", *arguments).returncode == 2
