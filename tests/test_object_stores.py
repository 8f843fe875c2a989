"""Object stores and uplinks that differ from a nearby MinIO."""

import contextlib
import os
import socket
import socketserver
import threading
import time

import pytest

from harness import wait_until
from harness.agents import save_through_agent
from harness.erasure import run_erase
from harness.export_checks import (check_downloads, check_target, export_files, make_config,
                                   wait_for_eviction, write_files)
from harness.export_targets import BUCKET, PREFIX, SeaweedTarget, WebhookReceiver
from harness.ingest_tier import IngestTier, list_uploads
from harness.s3_stub import Response, S3Stub, StoredObject, make_error


@pytest.fixture
def stub(testbed):
    return S3Stub(testbed)


class SlowUplink(socketserver.ThreadingTCPServer):
    """A TCP relay whose connections share `bytes_per_second` towards `url`."""

    daemon_threads = True
    request_queue_size = 1024

    def __init__(self, testbed, url, bytes_per_second):
        super().__init__(("127.0.0.1", 0), None)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
        self.url = f"http://127.0.0.1:{self.server_address[1]}"
        self.target_port = int(url.rpartition(":")[2])
        self.bytes_per_second = bytes_per_second
        self.sent_size = 0
        self.idle_time = 0
        self.lock = threading.Lock()
        threading.Thread(target=self.serve_forever, args=[0.05], daemon=True).start()
        testbed.callback(self.server_close)
        testbed.callback(self.shutdown)

    def finish_request(self, client, address):
        with socket.create_connection(("127.0.0.1", self.target_port)) as target:
            threading.Thread(target=self.copy_bytes, args=[target, client, lambda size: None],
                             daemon=True).start()
            self.copy_bytes(client, target, self.wait_for_uplink)

    def copy_bytes(self, source, destination, delay_chunk):
        with contextlib.suppress(OSError):
            while chunk := source.recv(8192):
                delay_chunk(len(chunk))
                destination.sendall(chunk)

    def wait_for_uplink(self, size):
        with self.lock:
            now = time.monotonic()
            self.idle_time = max(self.idle_time, now) + size / self.bytes_per_second
            self.sent_size += size
            delay_s = self.idle_time - now
        time.sleep(delay_s)


def test_a_slow_uplink_completes_the_exports_of_a_backlog_in_turn(testbed, stub):
    uplink = SlowUplink(testbed, stub.url, 2_000_000)
    tier = IngestTier(testbed, stub.get_config().replace(stub.url, uplink.url))
    tier.send_files(write_files(testbed, {str(index): 1_000_000 for index in range(100)}))
    sent_size = uplink.sent_size
    wait_until(lambda: uplink.sent_size > sent_size + 40_000_000, "40 MB on the uplink")
    assert uplink.sent_size - len(stub.list_keys()) * 1_000_000 < 20_000_000


def test_serves_evicted_files_after_a_restart_on_seaweedfs(testbed):
    target = SeaweedTarget(testbed)
    tier = IngestTier(testbed, make_config(target))
    files = export_files(tier, {"first": 1000})
    for name in ("second", "third"):
        tier.restart_with_config(make_config(target))
        files |= export_files(tier, {name: 1000}, seed=len(files))
    check_downloads(tier.servers[0], files)


def test_erases_objects_that_seaweedfs_omits_from_its_listings(testbed):
    target = SeaweedTarget(testbed)
    tier = IngestTier(testbed, make_config(target))
    directory = testbed.directory / "tier-agent-state-spool" / "maps.versions"
    directory.mkdir(parents=True)
    for index in range(20):
        (directory / f"{index}.bin").write_text(str(index))
        os.utime(directory / f"{index}.bin", (time.time() - 60,) * 2)
    save_through_agent(tier, [])
    wait_for_eviction(tier)
    keys = [PREFIX + upload["export_key"] for upload in list_uploads(tier.servers[0])]
    assert len(keys) == 20 and "/maps.versions/" in keys[0]
    run_erase(tier.servers[0], "--truck", "truck-1", "--yes")
    for key in keys:
        with pytest.raises(target.client.exceptions.NoSuchKey):
            target.client.get_object(Bucket=BUCKET, Key=key)


def test_repairs_an_object_if_the_store_matches_only_unquoted_tags(testbed, stub):
    def match_unquoted_tag(request):
        if tag := request.headers.get("if-match"):
            request.headers["if-match"] = f'"{tag}"'

    stub.intercept_request = match_unquoted_tag
    tier = IngestTier(testbed, make_config(stub))
    files = export_files(tier, {"log": 1000})
    [key] = stub.list_keys()
    stub.objects[key] = StoredObject(bytes(1000), bytes(32))
    assert tier.servers[0].run_admin("get", "--truck", "truck-1", "log").returncode == 1
    tier.send_files(files)
    wait_until(lambda: stub.fetch_sha256(key) in files.values(), "the repaired object")


@pytest.mark.parametrize("status, code", [(503, "SlowDown"), (429, "TooManyRequests")])
def test_get_outlasts_three_seconds_of_throttling(testbed, stub, status, code):
    tier = IngestTier(testbed, make_config(stub))
    files = export_files(tier, {"log": 1000})
    end_time = time.monotonic() + 3
    stub.intercept_request = lambda request: (
        make_error(status, code) if time.monotonic() < end_time else None)
    check_downloads(tier.servers[0], files)


def test_an_error_names_the_region_of_the_bucket(testbed, stub):
    stub.intercept_request = lambda request: Response(
        301, b"<Error><Code>PermanentRedirect</Code><Endpoint>eu.example</Endpoint></Error>",
        {"x-amz-bucket-region": "eu-west-3"})
    tier = IngestTier(testbed, "")
    save_through_agent(tier, write_files(testbed, {"log": 1000}))
    tier.restart_with_config(stub.get_config())
    tier.wait_for_warning("region is 'eu-west-3'")
    tier.wait_for_warning("host is 'eu.example'")


def test_reads_rotated_secret_files_without_a_signal(testbed, stub):
    webhook = WebhookReceiver(testbed)
    path = testbed.make_path("token")
    path.write_text("first\n")
    tier = IngestTier(testbed, f'{stub.get_config()}session_token_file = "{path}"\n'
                      f'[export.webhook]\nurl = "{webhook.url}"\nbearer_token_file = "{path}"\n')
    export_files(tier, {"first": 1000})
    tier.wait_for_metric("webhook_events_total", 1)
    assert webhook.last_headers["Authorization"] == "Bearer first"
    path.write_text("second\r\n")
    webhook.status_code = 401
    stub.intercept_request = lambda request: (
        None if request.headers["x-amz-security-token"] == "second"
        else make_error(400, "ExpiredToken"))
    check_target(stub, tier.servers[0], write_files(testbed, {"first": 1000})
                 | export_files(tier, {"second": 1000}, seed=1))
    wait_until(lambda: webhook.last_headers["Authorization"] == "Bearer second", "the new token")


@pytest.mark.parametrize("old_text, new_text, expected_text", [
    ('"\nbucket', f'/{BUCKET}"\nbucket', "`endpoint` must not contain"),
    (f'"{BUCKET}"', '"absent"', "check `bucket`"),
    ('access_key_id = "', 'access_key_id = "x', "check `access_key_id`"),
    ('secret_access_key = "', 'secret_access_key = "x', "check `secret_access_key`")])
def test_an_error_names_the_setting_to_change(testbed, s3, old_text, new_text, expected_text):
    tier = IngestTier(testbed, "")
    save_through_agent(tier, write_files(testbed, {"log": 1000}))
    tier.restart_with_config(s3.get_config().replace(old_text, new_text, 1))
    tier.wait_for_warning(expected_text)
    tier.restart_with_config(s3.get_config())
    wait_for_eviction(tier)
