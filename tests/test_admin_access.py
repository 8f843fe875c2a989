"""The read-only role, and the log of downloads and changes."""

import json
from urllib.parse import parse_qsl

from harness.admin_api import SPECIFICATION, call_api, send_request
from harness.export_checks import write_files
from harness.ingest_tier import IngestTier, list_uploads

FILE = {"truck": "truck-1", "name": 'a "b"\n.mp4'}
CHANGING_OPERATIONS = [(method.upper(), path) for path, operations in SPECIFICATION["paths"].items()
                       for method in operations if method not in ("get", "parameters")]


def start_server_with_file(testbed):
    tier = IngestTier(testbed, '[log]\nlevel = "error"\n')
    tier.send_files(write_files(testbed, {FILE["name"]: 1000}))
    [upload] = list_uploads(tier.servers[0])
    return tier.servers[0], upload


def run_as_viewer(server, command, *arguments):
    return server.testbed.run_haul(
        command, "--admin", server.admin_address,
        "--credentials", server.testbed.get_credentials("viewer", "bob"), *arguments)


def read_access_log(server):
    lines = (server.data_directory / "access.log").read_text().splitlines()
    return [json.loads(line) for line in lines]


def test_viewer_reads_everything_and_changes_nothing(testbed):
    server, upload = start_server_with_file(testbed)
    assert json.loads(run_as_viewer(server, "list", "--json").stdout) == upload
    assert run_as_viewer(server, "status").returncode == 0
    assert len(send_request(server, "/v1/upload/content", FILE, role="viewer")[1]) == 1000

    result = run_as_viewer(server, "remove", "--truck", "truck-1", "--sha256", upload["sha256"],
                           FILE["name"])
    assert result.returncode == 1 and "needs the role operator" in result.stderr
    assert ("DELETE", "/v1/upload") in CHANGING_OPERATIONS
    for path in SPECIFICATION["paths"]:
        for method in ("DELETE", "PATCH", "POST", "PUT", "delete"):
            response, _ = send_request(server, path, FILE | {"sha256": upload["sha256"]}, method,
                                       role="viewer")
            assert response.status == (403 if (method, path) in CHANGING_OPERATIONS else 405)
    result = testbed.run_haul("send", "--network", "udp", "--server", server.address, __file__,
                              "--credentials", testbed.get_credentials("viewer"))
    assert result.returncode == 2
    assert list_uploads(server) == [upload]


def test_dispatcher_reads_and_requests_and_changes_nothing_else(testbed):
    server, upload = start_server_with_file(testbed)
    arguments = ["--admin", server.admin_address, "--truck", "truck-1",
                 "--credentials", testbed.get_credentials("dispatcher")]
    assert json.loads(testbed.run_haul("list", "--json", *arguments).stdout) == upload
    assert testbed.run_haul("request", *arguments, "*.mp4").returncode == 0
    result = testbed.run_haul("erase", *arguments, "--yes")
    assert result.returncode == 1 and "needs the role operator" in result.stdout + result.stderr
    assert {(method, path) for method, path in CHANGING_OPERATIONS
            if send_request(server, path, method=method, role="dispatcher")[0].status != 403} == {
        ("POST", "/v1/requests"), ("DELETE", "/v1/request"), ("POST", "/v1/spool/refresh"),
        ("POST", "/v1/requests/batch"), ("POST", "/v1/holds")}
    assert list_uploads(server) == [upload]


def test_log_names_who_downloaded_removed_or_was_refused(testbed):
    server, upload = start_server_with_file(testbed)
    version = FILE | {"upload_id": upload["upload_id"]}
    send_request(server, "/v1/upload/content", version, headers={"Range": "bytes=0-9"},
                 role="viewer")
    send_request(server, "/v1/upload", version, "DELETE", role="viewer")
    call_api(server, "/v1/upload", version, "DELETE")
    server.process.kill()
    entries = read_access_log(server)
    assert [(entry["role"], entry["method"], entry["event"], entry.get("status"))
            for entry in entries] == [
        ("viewer", "GET", "requested", None), ("viewer", "DELETE", "requested", None),
        ("viewer", "DELETE", "failed", 403), ("operator", "DELETE", "requested", None)]
    assert all(dict(parse_qsl(entry["query"])) == version for entry in entries)
    assert (entries[0]["name"], entries[0]["range"]) == ("viewer-1", "bytes=0-9")

    server.start()
    for method, path in CHANGING_OPERATIONS:
        send_request(server, path, method=method)
    assert [(entry["method"], entry["path"]) for entry in read_access_log(server)[len(entries):]
            if entry["event"] == "requested"] == CHANGING_OPERATIONS


def test_unwritable_log_stops_no_removal_and_loses_no_entry(testbed):
    server, upload = start_server_with_file(testbed)
    (server.data_directory / "access.log").mkdir()
    call_api(server, "/v1/upload", FILE | {"upload_id": upload["upload_id"]}, "DELETE")
    assert server.process.stop() == 0
    assert upload["upload_id"] in server.process.read_stderr()
