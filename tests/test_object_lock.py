"""`remove` and `erase` with a real bucket that has S3 Object Lock."""

import datetime
import threading

import pytest

from harness import wait_until
from harness.admin_api import call_api
from harness.erasure import list_names, run_erase
from harness.export_checks import check_downloads, export_files, wait_for_eviction, write_files
from harness.export_targets import PREFIX
from harness.ingest_tier import IngestTier, list_uploads
from harness.s3_proxy import S3Proxy


class LockedTier:
    def __init__(self, testbed, s3, server_count=1, default_retention=None):
        self.client = s3.client
        self.client.create_bucket(Bucket="locked", ObjectLockEnabledForBucket=True)
        if default_retention:
            self.client.put_object_lock_configuration(Bucket="locked", ObjectLockConfiguration={
                "ObjectLockEnabled": "Enabled", "Rule": {"DefaultRetention": default_retention}})
        self.proxy = S3Proxy(s3)
        config = s3.get_config(bucket="locked").replace(s3.url, self.proxy.url)
        self.tier = IngestTier(testbed, '[export]\npart_size = "5MiB"\n' + config, server_count)
        self.server = self.tier.servers[0]

    def export_files(self, sizes):
        self.files = export_files(self.tier, sizes)
        return list_uploads(self.server)

    def get_version(self, upload):
        version = {"Bucket": "locked", "Key": PREFIX + upload["export_key"]}
        return version | {"VersionId": self.client.head_object(**version)["VersionId"]}

    def set_hold(self, upload, status):
        self.client.put_object_legal_hold(**self.get_version(upload), LegalHold={"Status": status})

    def remove_upload(self, upload, *options):
        return self.server.run_admin("remove", "--truck", "truck-1", "--sha256", upload["sha256"],
                                     *options, upload["name"])

    def get_exit_code(self, upload):
        return self.tier.servers[-1].run_admin("get", "--truck", "truck-1",
                                               upload["name"]).returncode

    def check_remaining(self, *uploads):
        """Exactly these are listed and readable, in haul and in the bucket."""
        assert list_uploads(self.tier.servers[-1]) == list(uploads)
        names = {upload["name"] for upload in uploads}
        check_downloads(self.tier.servers[-1],
                        {path: sha256 for path, sha256 in self.files.items() if path.name in names})
        self.check_bucket(*uploads)

    def check_bucket(self, *uploads):
        page = self.client.list_object_versions(Bucket="locked", Prefix=PREFIX + "truck")
        assert "DeleteMarkers" not in page
        assert ({version["Key"] for version in page.get("Versions", [])}
                == {PREFIX + upload["export_key"] for upload in uploads})


def reads_lock(method, path):
    return any(f"?{resource}=" in path for resource in ("object-lock", "retention", "legal-hold"))


def deletes_object(method, path):
    return method == "DELETE" and "versionId=" in path


@pytest.mark.parametrize("may_read_locks", [True, False])
@pytest.mark.parametrize("server_count", [1, 3])
def test_erases_only_unlocked_versions(testbed, s3, server_count, may_read_locks):
    locked = LockedTier(testbed, s3, server_count)
    held, plain, retained = locked.export_files({"held": 10, "plain": 20, "retained": 30})
    locked.set_hold(held, "ON")
    locked.client.put_object_retention(**locked.get_version(retained), Retention={
        "Mode": "GOVERNANCE",
        "RetainUntilDate": datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=1)})
    if not may_read_locks:
        locked.proxy.is_denied = reads_lock
    lines, summary = run_erase(locked.server, "--truck", "truck-1", "--dry-run")
    text = locked.server.run_admin("erase", "--truck", "truck-1", "--dry-run").stdout
    counts = [summary[f"{name}_count"] for name in ("version", "locked", "unknown_lock")]
    if may_read_locks:
        assert [line["event"] for line in lines] == ["locked", "selected", "locked"]
        assert lines[0]["locked_export_keys"] == [held["export_key"]]
        assert counts == [1, 2, 0] and retained["export_key"] in text
    else:
        assert all(line["lock_unknown"] for line in lines)
        assert counts == [3, 0, 3] and "unknown whether" in text
    locked.check_remaining(held, plain, retained)

    lines, summary = run_erase(locked.server, "--truck", "truck-1", "--yes", expected_exit_code=1)
    refusal = "locked" if may_read_locks else "failed"
    assert [line["event"] for line in lines] == [refusal, "erased", refusal]
    assert summary["locked_count" if may_read_locks else "failure_count"] == 2
    assert "again" not in locked.server.run_admin("erase", "--truck", "truck-1", "--yes").stderr
    result = locked.remove_upload(held)
    assert result.returncode == 1 and held["export_key"] in result.stderr
    locked.check_remaining(held, retained)
    assert locked.get_exit_code(plain) == 3

    locked.set_hold(held, "OFF")
    assert locked.remove_upload(held).returncode == 0
    locked.check_remaining(retained)


def test_keep_exported_removes_a_locked_version_and_erase_names_its_object(testbed, s3):
    locked = LockedTier(testbed, s3)
    [kept] = locked.export_files({"kept": 10})
    locked.set_hold(kept, "ON")
    assert locked.remove_upload(kept, "--keep-exported").returncode == 0
    [line], _ = run_erase(locked.server, "--truck", "truck-1", "--yes")
    assert line["kept_export_keys"] == [kept["export_key"]]
    [hidden] = call_api(locked.server, "/v1/uploads", {"hidden": "true"})["uploads"]
    assert hidden["removed"] and list_names(locked.server) == []
    locked.check_bucket(kept)


def test_exports_under_a_default_retention_and_keeps_every_version(testbed, s3):
    locked = LockedTier(testbed, s3, default_retention={"Mode": "COMPLIANCE", "Days": 1})
    uploads = locked.export_files({"empty": 0, "multipart": 11 << 20, "small": 1000})
    for upload in uploads:
        assert locked.client.head_object(**locked.get_version(upload),
                                         ChecksumMode="ENABLED")["ChecksumSHA256"]
        result = locked.remove_upload(upload)
        assert result.returncode == 1 and upload["export_key"] in result.stderr
    locked.check_remaining(*uploads)


@pytest.mark.parametrize("may_read_locks", [True, False])
def test_a_default_retention_keeps_a_version_whose_export_is_in_flight(testbed, s3, may_read_locks):
    locked = LockedTier(testbed, s3, default_retention={"Mode": "COMPLIANCE", "Days": 1})
    is_writing, may_write = threading.Event(), threading.Event()

    def delay_export(method, path):
        if method == "PUT" and "clip" in path:
            is_writing.set()
            may_write.wait(60)
        return not may_read_locks and reads_lock(method, path)

    locked.proxy.is_denied = delay_export
    locked.files = write_files(testbed, {"clip": 10})
    locked.tier.send_files(list(locked.files))
    assert is_writing.wait(60)
    result = locked.remove_upload(list_uploads(locked.server)[0])
    may_write.set()
    assert result.returncode == 1 and "lock" in result.stderr
    wait_for_eviction(locked.tier)
    [upload] = list_uploads(locked.server)
    locked.check_remaining(upload)


def test_a_deletion_that_outlasts_a_crash_and_a_hold_completes_the_removal(testbed, s3):
    locked = LockedTier(testbed, s3)
    [upload] = locked.export_files({"clip": 10})
    first_deletion, may_delete = threading.Lock(), threading.Event()

    def delay_first_deletion(method, path):
        if deletes_object(method, path) and first_deletion.acquire(blocking=False):
            locked.set_hold(upload, "ON")
            locked.server.process.kill()
            may_delete.wait(120)
        return False

    locked.proxy.is_denied = delay_first_deletion
    assert locked.remove_upload(upload).returncode == 75
    locked.server.start()
    wait_until(lambda: locked.get_exit_code(upload) == 0, "the cancellation")
    locked.set_hold(upload, "OFF")
    may_delete.set()
    wait_until(lambda: list_uploads(locked.server) == [], "the tombstone")
    assert locked.tier.sum_metric("archive_lost_uploads") == 0
    locked.check_remaining()


def test_a_locked_noncurrent_version_keeps_the_current_one(testbed, s3):
    locked = LockedTier(testbed, s3)
    [upload] = locked.export_files({"clip": 10})
    locked.set_hold(upload, "ON")
    [path] = locked.files
    locked.client.put_object(Bucket="locked", Key=PREFIX + upload["export_key"],
                             Body=path.read_bytes())
    current = locked.get_version(upload)
    locked.proxy.is_denied = reads_lock
    assert locked.remove_upload(upload).returncode == 1
    assert locked.get_version(upload) == current
    locked.check_remaining(upload)


@pytest.mark.parametrize("is_killed", [False, True])
def test_a_hold_that_is_set_during_the_removal_cancels_it(testbed, s3, is_killed):
    locked = LockedTier(testbed, s3)
    [upload] = locked.export_files({"clip": 10})
    observations = []
    first_deletion = threading.Lock()

    def set_hold_before_deletion(method, path):
        if deletes_object(method, path):
            with first_deletion:
                if not observations:
                    observations.extend([locked.get_exit_code(upload),
                                         list_uploads(locked.server)[0].get("removing")])
                    locked.set_hold(upload, "ON")
                    if is_killed:
                        locked.server.process.kill()
        return False

    locked.proxy.is_denied = set_hold_before_deletion
    assert locked.remove_upload(upload).returncode == (75 if is_killed else 1)
    assert observations == [75, True]
    if is_killed:
        locked.server.start()
        wait_until(lambda: locked.get_exit_code(upload) != 75, "the cancellation")
        locked.tier.wait_for_metric("export_failing", 0)
    locked.check_remaining(upload)


def test_the_server_completes_a_removal_that_its_crash_interrupted(testbed, s3):
    locked = LockedTier(testbed, s3)
    [upload] = locked.export_files({"clip": 10})

    def kill_after_deletion(method, path):
        if deletes_object(method, path):
            locked.proxy.before_response = lambda method, path: None
            locked.server.process.kill()

    locked.proxy.before_response = kill_after_deletion
    assert locked.remove_upload(upload).returncode == 75
    locked.server.start()
    wait_until(lambda: locked.get_exit_code(upload) != 75, "the tombstone")
    assert locked.get_exit_code(upload) == 3
    locked.check_remaining()
