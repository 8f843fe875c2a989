"""The admin API from Python and curl, checked against docs/openapi.yaml."""

import hashlib
import json
import random
import socket
import ssl
import subprocess

import pytest

from harness.admin_api import SPECIFICATION, call_api, send_request
from harness.monitoring import MonitoredServer, start_monitored_cluster

NAME = "a b&c=%2F+ü.bin"
FILE = {"truck": "truck-1", "name": NAME}


@pytest.fixture
def server(testbed):
    return MonitoredServer(testbed)


def save_content(server, size):
    content = random.Random(size).randbytes(size)
    path = server.testbed.directory / NAME
    path.write_bytes(content)
    assert server.start_send(path).wait() == 0
    return content


def test_responses_of_a_cluster_match_the_specification(testbed):
    entry, server, stopped = start_monitored_cluster(testbed)
    content = save_content(entry, 1000)
    upload = call_api(server, "/v1/upload", FILE)
    assert upload["sha256"] == hashlib.sha256(content).hexdigest() and upload["complete"]
    assert call_api(server, "/v1/uploads")["uploads"] == [upload]
    assert [truck["name"] for truck in call_api(server, "/v1/trucks")["trucks"]] == ["truck-1"]
    stopped.process.kill()
    assert [member["reachable"] for member in call_api(server, "/v1/status")["servers"]] == [
        True, True, False]
    assert call_api(server, "/v1/trucks")["unreachable_servers"] == ["server-3"]
    call_api(server, "/v1/upload", FILE, "DELETE", 400)
    call_api(server, "/v1/upload", FILE | {"upload_id": upload["upload_id"]}, "DELETE")
    assert call_api(server, "/v1/upload/content", FILE, "GET", 404)["cause"] == "not_found"
    entry.process.kill()
    assert call_api(server, "/v1/upload", FILE, "GET", 503)["cause"] == "unavailable"


def test_cursor_visits_each_version_once(server):
    expected_hashes = {server.save_file(seed=seed) for seed in range(5)}
    parameters, hashes = {"limit": 2}, []
    while parameters.get("cursor", "") is not None:
        page = call_api(server, "/v1/uploads", parameters)
        assert len(page["uploads"]) <= 2
        hashes += [upload["sha256"] for upload in page["uploads"]]
        parameters["cursor"] = page["next_cursor"]
    assert sorted(hashes) == sorted(expected_hashes)


def test_ranges(server):
    content = save_content(server, 9_000_001)

    def fetch_content(headers):
        return send_request(server, "/v1/upload/content", FILE, headers=headers)
    for text, begin, end in [("0-0", 0, 1), ("4097-8500000", 4097, 8_500_001),
                             ("-5", 8_999_996, 9_000_001), ("9000000-", 9_000_000, 9_000_001)]:
        response, body = fetch_content({"Range": f"bytes={text}"})
        assert (response.status, body) == (206, content[begin:end])
        assert response.headers["Content-Range"] == f"bytes {begin}-{end - 1}/{len(content)}"
    assert fetch_content({"Range": "bytes=9000001-"})[0].status == 416
    response, body = send_request(server, "/v1/upload/content", FILE, "HEAD")
    assert (response.headers["Content-Length"], body) == (str(len(content)), b"")
    assert response.headers["Haul-Sha256"] == hashlib.sha256(content).hexdigest()
    resumption = {"Range": "bytes=9000000-", "If-Range": response.headers["ETag"]}
    assert fetch_content(resumption)[1] == content[-1:]
    for size in (10, 0):
        newer_content = save_content(server, size)
        response, body = fetch_content(resumption)
        assert (response.status, body) == (200, newer_content)


def test_curl_downloads_and_resumes(server):
    content = save_content(server, 9_000_000)
    credentials = server.testbed.get_credentials("operator")
    output_path = server.testbed.make_path("download")
    for initial_size in (0, 1_234_567):
        output_path.write_bytes(content[:initial_size])
        subprocess.run([
            "curl", "--fail", "--noproxy", "*", "--cacert", credentials / "ca.pem",
            "--cert", credentials / "certificate.pem", "--key", credentials / "key.pem",
            "--connect-to", f"::{server.admin_address}", "https://haul-server/v1/upload/content",
            "--url-query", "truck=truck-1", "--url-query", f"name={NAME}",
            "--continue-at", "-", "--output", output_path], check=True, timeout=60)
        assert output_path.read_bytes() == content


def test_invalid_requests_are_refused(server):
    for parameters in ({"trcuk": "a"}, {"limit": 0}, {"cursor": "!"}, {"since": "14:02"}):
        error = call_api(server, "/v1/uploads", parameters, "GET", 400)
        assert next(iter(parameters)) in error["message"]
    response, body = send_request(server, "/v1/unknown")
    assert response.status == 404 and json.loads(body)["cause"] != "not_found"
    response, _ = send_request(server, "/v1/upload", method="POST")
    assert (response.status, response.headers["Allow"]) == (405, "GET, DELETE")


def test_only_operators_are_admitted(server):
    for role in ("truck", "server", None):
        with pytest.raises(ssl.SSLError, match="ALERT"):
            send_request(server, "/v1/status", role=role)
    assert {server.fetch_path(path)[0] for path in SPECIFICATION["paths"]} == {404}


def test_idle_connections_block_no_request(server):
    for port in (server.admin_port, int(server.metrics_address.split(":")[1])):
        for _ in range(300):
            server.testbed.enter_context(socket.create_connection(("127.0.0.1", port)))
    assert server.fetch_path("/healthz") == (200, "ok\n")
    assert server.fetch_status()["ready"]
