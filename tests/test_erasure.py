"""`haul erase`: what it selects, and that no byte of it stays on a disk or in the archive."""

import hashlib
import os
import shutil
import subprocess
import time

import pytest

from harness import wait_until
from harness.admin_api import call_api
from harness.erasure import list_names, run_erase
from harness.export_checks import export_files, make_config, write_files
from harness.export_targets import BUCKET, PREFIX, DirectoryTarget
from harness.ingest_tier import IngestTier, list_uploads, read_status
from harness.namespaces import run_checked
from harness.s3_stub import S3Stub, make_error

MARKER = b"erase-me"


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
    condition = {field: first_save[field] for field in (
        "truck", "name", "upload_id", "completion_sequence")}
    call_api(server, "/v1/upload", condition | {"trust_dates": "true"}, "DELETE", 404)
    assert run_erase(server, "--older-than", "1d", "--yes")[0] == []
    run_erase(server, "--before", boundary, "--yes")
    assert list_names(server) == [("truck-1", "new")]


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


def test_fails_until_the_archive_has_deleted_the_objects(testbed):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_config(stub))
    [path] = write_files(testbed, {"clip": 10})
    os.utime(path, (0, 86_400))
    tier.send_files([path])
    tier.wait_for_metric("exported_uploads", 1)
    boundary = int(time.time()) + 2
    wait_until(lambda: time.time() > boundary, "the boundary")
    stub.intercept_request = lambda request: make_error(503, "SlowDown")
    for selection in (["--before", boundary], ["--before", boundary], ["--truck", "truck-1"]):
        run_erase(tier.servers[0], *selection, "--yes", expected_exit_code=75)
    stub.intercept_request = lambda request: None
    wait_until(lambda: tier.servers[0].run_admin("erase", "--prefix", "c", "--yes").returncode == 0,
               "the erasure")
    assert not stub.list_keys()


@pytest.mark.parametrize("failing_method", [None, "DELETE"])
def test_remove_during_an_archive_outage_says_what_became_of_the_file(testbed, failing_method):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_config(stub))
    server = tier.servers[0]
    tier.send_files(list(write_files(testbed, {"clip": 10})))
    tier.wait_for_metric("exported_uploads", 1)
    [upload] = list_uploads(server)
    stub.intercept_request = lambda request: (
        make_error(503, "ServiceUnavailable") if failing_method in (None, request.method) else None)
    for _ in range(2):
        result = server.run_admin("remove", "--truck=truck-1", "--sha256", upload["sha256"], "clip")
        assert result.returncode == 75 and "upload 'clip'" in result.stderr
        assert "keep trying" in result.stderr and "ServiceUnavailable" in result.stderr
        assert ("stays listed" in result.stderr) == bool(list_names(server))
    stub.intercept_request = lambda request: None
    wait_until(lambda: not stub.list_keys() and not list_names(server), "the deletion", 120)


def test_failures_of_exported_versions_do_not_stop_the_erasure_of_local_bytes(testbed):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_config(stub))
    file_count = 1050  # More than the first page, whose removals all run at once.
    tier.send_files(write_files(testbed, {f"clip-{index}": 10 for index in range(file_count)}))
    tier.wait_for_metric("exported_uploads", file_count)
    leave_marked_prefix(tier)
    stub.intercept_request = lambda request: (
        make_error(503, "SlowDown") if request.method in ("DELETE", "POST") else None)
    run_erase(tier.servers[0], "--truck", "truck-1", "--yes", expected_exit_code=75)
    names = list_names(tier.servers[0])
    assert names and ("truck-1", "engine.log") not in names


@pytest.mark.parametrize("arguments", [
    ["--yes"], ["--truck", "t"], ["--truck", "t", "--yes", "--dry-run"], ["--prefix", "", "--yes"],
    ["--truck", "", "--prefix", "a", "--yes"], ["--truck", "t", "--prefix", "", "--yes"],
    ["--truck", "t", "--older-than", "", "--yes"], ["--older-than", "90", "--yes"],
    ["--older-than", "6M", "--yes"], ["--older-than", "0", "--yes"], ["--older-than=-1h", "--yes"],
    ["--truck", "t", "--trust-dates", "--yes"],
    ["--older-than", "6m", "--yes"], ["--before", "2200-01-01", "--yes"]], ids=" ".join)
def test_refuses_a_selection_that_may_be_a_mistake(testbed, arguments):
    [server] = IngestTier(testbed, "").servers
    assert server.run_admin("erase", *arguments).returncode == 2


def test_batch_answers_for_each_version_and_refuses_unequal_lists(testbed):
    tier = IngestTier(testbed, "")
    server = tier.servers[0]
    tier.send_files(write_files(testbed, {"a": 10, "b": 10, "c": 10}))
    ids = {upload["name"]: upload["upload_id"] for upload in list_uploads(server)}
    parameters = [("truck", "truck-1")]
    for name, upload_id in (("c", ids["c"]), ("absent", ids["b"]), ("a", ids["a"])):
        parameters += [("name", name), ("upload_id", upload_id)]
    assert "as often" in call_api(server, "/v1/uploads", parameters[:-1], "DELETE", 400)["message"]
    results = call_api(server, "/v1/uploads", parameters, "DELETE")["results"]
    assert [result.get("cause") for result in results] == [None, "not_found", None]
    assert list_names(server) == [("truck-1", "b")]
