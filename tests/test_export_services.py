"""S3 and webhook receivers as they really behave: slow, failing, locked, with expiring keys."""

import datetime
import hashlib
import itertools
import json
import os
from pathlib import Path

import boto3
import pytest

from harness import wait_until
from harness.export_checks import (check_downloads, check_target, export_files, make_config,
                                   wait_for_eviction, write_files)
from harness.export_targets import (ACCESS_KEY_ID, BUCKET, PREFIX, SECRET_ACCESS_KEY,
                                    WebhookReceiver)
from harness.files import compute_sha256
from harness.ingest_tier import IngestTier
from harness.released_data import write_source_file
from harness.released_rollback import FILE_SIZES
from harness.releases import extract_archive
from harness.s3_stub import WEBHOOK_PATH, Response, S3Stub, StoredObject, make_error
from test_archive import remove_file
from test_archive_identity import wait_for_archive_check

SIZES = {"log.txt": 1000, "front.mp4": 11_000_000}


@pytest.fixture
def stub(testbed):
    return S3Stub(testbed)


def require_token(stub, token):
    stub.intercept_request = lambda request: (
        None if request.headers.get("x-amz-security-token") == token
        else make_error(400, "ExpiredToken"))


def format_credentials_file(key_id, secret, token):
    return (f"[default]\naws_access_key_id = {key_id}\naws_secret_access_key = {secret}\n"
            f"aws_session_token = {token}\n")


def format_process_output(key_id, secret, token, expiration=None):
    return json.dumps({"Version": 1, "AccessKeyId": key_id, "SecretAccessKey": secret,
                       "SessionToken": token, "Expiration": expiration})


@pytest.mark.parametrize("echoes_checksums", [True, False])
def test_reads_an_object_back_unless_the_target_echoes_its_checksum(testbed, echoes_checksums):
    stub = S3Stub(testbed, echoes_checksums)
    tier = IngestTier(testbed, make_config(stub))
    check_target(stub, tier.servers[0], export_files(tier, SIZES))
    assert round(stub.sent_bytes / sum(SIZES.values()), 2) == (0 if echoes_checksums else 1)


@pytest.mark.threaded
def test_repeats_a_failed_request_and_not_the_object(testbed, stub):
    tier = IngestTier(testbed, make_config(stub))
    part_errors = {"3": make_error(503, "SlowDown"), "7": make_error(400, "RequestTimeout")}
    completion_errors = [make_error(200, "InternalError"), Response(200, b" " * 100)]

    def inject_error(request):
        if request.method == "POST" and "uploadId" in request.query and completion_errors:
            return completion_errors.pop()
        return part_errors.pop(request.query.get("partNumber"), None)

    stub.intercept_request = inject_error
    check_target(stub, tier.servers[0], export_files(tier, {"video": 10 * 5 * 2**20}))
    assert not part_errors and not completion_errors
    assert stub.received_bytes // (5 * 2**20) == 12


def test_waits_for_a_completion_beyond_the_deadline_of_other_requests(testbed, stub):
    log_delays_s = iter([3600])  # The first request for the log ends only by its deadline.

    def get_delay_s(request):
        if request.key.endswith(".txt"):
            return next(log_delays_s, 0)
        return 35 if request.method == "POST" and "uploadId" in request.query else 0

    stub.get_delay_s = get_delay_s
    tier = IngestTier(testbed, make_config(stub))
    export_files(tier, SIZES)
    assert stub.request_counts["POST"] == 2


@pytest.mark.parametrize("status, code, exit_code", [
    (403, "InvalidObjectState", 1), (403, "AccessDenied", 1), (404, "NoSuchBucket", 1),
    (503, "SlowDown", 75)])
def test_get_tells_permanent_errors_from_temporary_ones(testbed, stub, status, code, exit_code):
    tier = IngestTier(testbed, make_config(stub))
    files = export_files(tier, {"log": 1000})
    stub.intercept_request = lambda request: make_error(status, code)
    result = tier.servers[0].run_admin("get", "--truck", "truck-1", "log")
    assert result.returncode == exit_code and code in result.stderr
    assert tier.sum_metric("archive_lost_uploads") == 0
    responses = itertools.cycle([make_error(500, "InternalError"), None])
    stub.intercept_request = lambda request: next(responses)
    check_downloads(tier.servers[0], files)


def test_get_takes_an_invalid_range_for_a_truncated_object(testbed, s3):
    tier = IngestTier(testbed, make_config(s3))
    export_files(tier, {"log": 1000})
    [key] = s3.list_keys()
    s3.replace_object(key, b"")
    result = tier.servers[0].run_admin("get", "--truck", "truck-1", "log")
    assert result.returncode == 1 and "has 0 bytes, expected 1000" in result.stderr


def test_objects_and_events_carry_the_recording_time(testbed, s3):
    webhook = WebhookReceiver(testbed)
    tier = IngestTier(testbed, make_config(s3, webhook=webhook))
    files = write_files(testbed, SIZES)
    for path in files:
        os.utime(path, (0, 1_700_000_000))
    tier.send_files(files)
    tier.wait_for_metric("webhook_events_total", 2)
    content_types = {}
    for event in webhook.accepted_events:
        header = s3.client.head_object(Bucket=BUCKET, Key=PREFIX + event["export_key"])
        content_types[event["name"]] = header["ContentType"]
        assert event["modification_time"] == "2023-11-14T22:13:20Z"
        assert {name.lower(): value for name, value in header["Metadata"].items()} == {
            "upload-id": event["upload_id"], "modification-time": event["modification_time"],
            "completion-time": event["completion_time"]}
    assert content_types == {"log.txt": "text/plain", "front.mp4": "video/mp4"}


def test_signs_with_temporary_credentials_from_the_environment(testbed, s3, monkeypatch):
    credentials = boto3.Session().client(
        "sts", endpoint_url=s3.url, region_name="us-east-1", aws_access_key_id=ACCESS_KEY_ID,
        aws_secret_access_key=SECRET_ACCESS_KEY,
    ).assume_role(RoleArn="arn:minio:iam:::role/haul", RoleSessionName="haul")["Credentials"]
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", credentials["AccessKeyId"])
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", credentials["SecretAccessKey"])
    monkeypatch.setenv("AWS_SESSION_TOKEN", credentials["SessionToken"])
    tier = IngestTier(testbed, s3.get_config(credentials="# From the environment."))
    check_target(s3, tier.servers[0], export_files(tier, SIZES))


@pytest.mark.threaded
@pytest.mark.parametrize("setting, format_credentials", [
    ('credentials_file = "{}"', format_credentials_file),
    ("credential_process = \"cat '{}'\"", format_process_output)], ids=["file", "process"])
def test_loads_new_credentials_when_the_old_ones_expire(testbed, stub, setting, format_credentials):
    path = testbed.make_path("keys")
    path.write_text(format_credentials("id", "hunter2", "first"))
    require_token(stub, "first")
    tier = IngestTier(testbed, stub.get_config(setting.format(path)))
    export_files(tier, {"first": 1000})
    require_token(stub, "second")
    tier.send_files(write_files(testbed, {"second": 1000}))
    tier.wait_for_warning("ExpiredToken")
    path.write_text(format_credentials("id", "hunter2", "second"))
    wait_for_eviction(tier)
    assert "hunter2" not in tier.servers[0].process.read_stderr()


def test_runs_the_credential_process_again_before_its_credentials_expire(testbed, stub):
    path, tokens = testbed.make_path("keys"), set()
    expiration = datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=4)
    path.write_text(format_process_output("id", "secret", "first", expiration.isoformat()))
    stub.intercept_request = lambda request: tokens.add(request.headers["x-amz-security-token"])
    tier = IngestTier(testbed, stub.get_config(f"credential_process = \"cat '{path}'\""))
    export_files(tier, {"log": 1000})
    path.write_text(format_process_output("id", "secret", "second"))
    wait_until(lambda: tier.servers[0].fetch_sha256("log") and "second" in tokens, "the new token")


def test_a_hanging_webhook_delays_no_export_and_reaches_its_deadline(testbed, stub):
    stub.get_delay_s = lambda request: 3600 if request.key == WEBHOOK_PATH else 0
    tier = IngestTier(testbed, make_config(stub) + stub.get_webhook_config() + 'timeout = "2s"')
    export_files(tier, {str(index): 1000 for index in range(100)})
    tier.wait_for_warning("webhook: ")
    assert tier.sum_metric("undelivered_event_age_seconds") >= 1


def test_an_event_counts_as_delivered_even_if_the_response_never_ends(testbed, stub):
    stub.intercept_request = lambda request: Response(headers={"Content-Length": "1000"})
    tier = IngestTier(testbed, stub.get_webhook_config() + 'timeout = "2s"')
    tier.send_files(write_files(testbed, {"log": 1000}))
    tier.wait_for_metric("webhook_events_total", 1)


def test_the_removal_of_a_migrated_version_lists_no_whole_page_of_manifests(testbed, stub):
    sample = extract_archive(testbed, "0.1.1-rollback", "backup") / "backup"
    for path in filter(Path.is_file, (sample / "export").rglob("*")):
        stub.objects[str(path.relative_to(sample / "export"))] = StoredObject(
            path.read_bytes(), hashlib.sha256(path.read_bytes()).digest())
    path = write_source_file(testbed, "before-backup", FILE_SIZES["before-backup"])
    files = {path: compute_sha256(path)}
    tier = IngestTier(testbed, make_config(stub), data_directories=[sample / "data"])
    wait_for_archive_check(tier)
    queries = []
    stub.intercept_request = lambda request: queries.append(request.query)
    assert remove_file(tier.servers[0], files).returncode == 0
    assert not stub.list_keys()
    assert {query.get("max-keys") for query in queries if query.get("prefix") == ".haul/index/"
            and "continuation-token" not in query} == {"1"}
