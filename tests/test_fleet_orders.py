"""Orders to trucks and reports from them, at the servers. No agent runs."""

import json
import shutil

import pytest

from harness import wait_until
from harness.admin_api import call_api, send_request
from harness.export_checks import write_files
from harness.ingest_tier import IngestTier
from harness.monitoring import MonitoredServer

TRUCK = {"truck": "truck-1"}


def read_objects(server, command, *arguments):
    result = server.run_admin(command, "--json", *arguments)
    assert result.returncode == 0, result.stderr
    return [json.loads(line) for line in result.stdout.splitlines()]


def write_text(testbed, text):
    path = testbed.make_path("fleet.toml")
    path.write_bytes(text.encode())
    return path


def run_credentials(testbed, command, name, output_directory, *arguments):
    return testbed.run_haul("credentials", command, "--dir", testbed.authority_directory, "--role",
                            "truck", "--name", name, "--output", output_directory, *arguments)


@pytest.fixture
def server(testbed):
    return testbed.start_server()


@pytest.mark.threaded
def test_orders_and_reports_outlive_the_server_that_took_them(testbed):
    tier = IngestTier(testbed, "", 3)
    tier.send_files(write_files(testbed, {"log": 10}))
    [request] = read_objects(tier.servers[0], "request", "--truck", "truck-1", "*.mp4",
                             "--since", "2027-01-08T15:02+01:00")
    assert (request["state"], request["since"]) == ("pending", "2027-01-08T14:02:00Z")
    assert request.pop("blocked_by") is None  # The command adds it to the API's object.
    text = '[[rule]]\npattern = "*.mp4"\npriority = 3\n'
    assert tier.servers[0].run_admin("fleet configure", write_text(testbed, text)).returncode == 0
    for server in tier.servers:
        tier.wait_for_metric("trucks", 3)
        server.process.kill()
        shutil.rmtree(server.data_directory)
        server.start()
        wait_until(lambda: call_api(server, "/v1/status")["ready"], "the replacement")
    tier.wait_for_metric("trucks", 3)
    [truck] = call_api(server, "/v1/trucks", TRUCK)["trucks"]
    assert truck["documents"]["fleet_configuration"]["state"] == "pending" and truck["certificate"]
    tier.kill()
    tier.start()
    assert call_api(server, "/v1/requests")["requests"] == [request]
    assert server.run_admin("fleet configuration").stdout == text


def test_a_minority_takes_no_order_and_denies_none(testbed):
    first, *others = IngestTier(testbed, "", 3).servers
    for server in others:
        server.process.kill()
    for command, *arguments in (["request", "*"], ["fleet cancel", "0" * 16], ["fleet requests"],
                                ["list", "--on-truck"]):
        assert first.run_admin(command, "--truck", "truck-1", *arguments).returncode == 75


def test_a_request_is_listed_and_cancelled(server):
    request = call_api(server, "/v1/requests", TRUCK | {"pattern": "a\nb*"}, "POST")
    assert call_api(server, "/v1/request", TRUCK | {"id": request["id"]}) == request
    assert server.run_admin("fleet cancel", "--truck", "truck-2", request["id"]).returncode == 3
    for _ in range(2):
        assert server.run_admin("fleet cancel", "--truck", "truck-1", request["id"]).returncode == 0
    _, row = server.run_admin("fleet requests").stdout.splitlines()
    assert row.split()[:3] == ["truck-1", request["id"], "cancelled"]
    assert read_objects(server, "fleet requests", "--truck", "truck-2") == []
    assert server.run_admin("list", "--on-truck", "--truck", "truck-1").returncode == 3


def test_a_single_server_denies_no_order_of_a_damaged_file(testbed):
    server = MonitoredServer(testbed)
    text = 'spool.settle_time = "4s"'
    assert server.run_admin("fleet configure", write_text(testbed, text)).returncode == 0
    [request] = read_objects(server, "request", "--truck", "truck-1", "*.mp4")
    assert server.process.stop() == 0
    contents = {path: path.read_bytes() for path in (server.data_directory / "documents").iterdir()}
    for path, content in contents.items():
        path.write_bytes(bytes([content[0] ^ 1]) + content[1:])
    for _ in range(2):  # A write must not hide the damage from the next start.
        server.start()
        for arguments in (("fleet configuration",), ("fleet requests",),
                          ("fleet cancel", "--truck", "truck-1", request["id"]),
                          ("fleet configure", write_text(testbed, ""))):
            assert server.run_admin(*arguments).returncode == 75, arguments
        status = server.fetch_status()
        assert status["ready"] and "fails its checksum" in str(status["warnings"])
        server.save_file()
        assert server.process.stop() == 0

    for path, content in contents.items():
        path.write_bytes(content)
    server.start()
    assert server.run_admin("fleet configuration").stdout == text
    assert server.process.stop() == 0
    next(iter(contents)).write_bytes(b"damaged")
    server.start()
    testbed.get_credentials("truck")
    assert testbed.run_haul("credentials", "revoke", "--dir", testbed.authority_directory,
                            "--name", "truck-1").returncode == 0
    shutil.copy(testbed.authority_directory / "crl.pem", testbed.get_credentials("server"))
    assert server.reload() and server.send_file().wait() == 1
    assert server.process.stop() == 0
    next(iter(contents)).unlink()
    server.start()
    assert server.run_admin("fleet configure", write_text(testbed, text)).returncode == 0


def test_invalid_orders_are_refused_and_not_stored(testbed, server):
    for arguments in (["../state/*"], ["/etc/passwd"], ["a/../../b"], [""], ["x" * 1025],
                      ["a/./b"], ["*.mp4,*.mkv"], ["*", "--since", "14:02"],
                      ["*", "--since", "2027-01-08", "--until", "2027-01-08"]):
        assert server.run_admin("request", "--truck", "truck-1", *arguments).returncode == 2
    assert server.run_admin("request", "--truck", "", "*").returncode == 2
    assert server.run_admin("fleet configure", "--truck", "",
                            write_text(testbed, "")).returncode == 2
    for text in ('\nspool_dir = "/etc"\n', "\nunknown = 1\n", "\n[[rule\n"):
        path = write_text(testbed, text)
        result = server.run_admin("fleet configure", path)
        assert result.returncode == 2 and f"{path}:2" in result.stderr
        call_api(server, "/v1/configuration", {}, "PUT", 400, text.encode())
    call_api(server, "/v1/configuration", {}, "PUT", 422, b"#" * 40_000)
    assert call_api(server, "/v1/configuration")["version"] == 0
    assert read_objects(server, "fleet requests") == []


def test_a_configuration_from_windows_is_accepted(testbed, server):
    path = write_text(testbed, '\ufeff[[rule]]  \r\npattern = "*"\r\n\r\npriority = 3\r\n')
    assert server.run_admin("fleet configure", "--truck", "truck-1", path).returncode == 0
    assert call_api(server, "/v1/configuration", TRUCK)["version"] > 0
    assert call_api(server, "/v1/configuration")["version"] == 0


def test_a_viewer_orders_nothing(testbed, server):
    request = call_api(server, "/v1/requests", TRUCK | {"pattern": "*"}, "POST")
    certificate = (testbed.get_credentials("truck") / "certificate.pem").read_bytes()

    def read_documents():
        return {path: path.read_bytes() for path in (server.data_directory / "documents").iterdir()}

    for method, path, parameters, body in (
            ("POST", "/v1/requests", TRUCK | {"pattern": "*"}, None),
            ("DELETE", "/v1/request", TRUCK | {"id": request["id"]}, None),
            ("POST", "/v1/spool/refresh", TRUCK, None), ("PUT", "/v1/configuration", {}, b""),
            ("POST", "/v1/certificates", {}, certificate)):
        documents = read_documents()
        response, _ = send_request(server, path, parameters, method, role="viewer", body=body)
        assert response.status == 403 and read_documents() == documents
        call_api(server, path, parameters, method, request_body=body)
        assert read_documents() != documents


def test_an_enrolled_key_stays_on_the_truck(testbed, server):
    on_truck, signed = testbed.make_path("credentials"), testbed.make_path("signed")
    enrol = ["enrol", "--credentials", on_truck, "--name", "truck-9"]
    request_path = write_text(testbed, testbed.run_haul(*enrol).stdout.replace("\n", "\r\n"))
    key = (on_truck / "key.pem").read_text()
    assert (on_truck / "key.pem").stat().st_mode & 0o077 == 0
    assert testbed.run_haul(*enrol).returncode == 0 and (on_truck / "key.pem").read_text() == key
    assert run_credentials(testbed, "sign", "truck-8", signed, request_path).returncode == 2
    for text in ("", key):
        result = run_credentials(testbed, "sign", "truck-9", signed, write_text(testbed, text))
        assert result.returncode == 2
    assert run_credentials(testbed, "sign", "truck-9", signed, request_path).returncode == 0
    assert not (signed / "key.pem").exists()
    shutil.copytree(signed, on_truck, dirs_exist_ok=True)
    assert testbed.run_haul("send", request_path, "--network", "udp", "--server", server.address,
                            "--credentials", on_truck).returncode == 0


def test_renewal_covers_the_trucks_that_expire_soon_and_can_be_repeated(testbed, server):
    for name, day_count in (("soon", 5), ("later", 200), ("stolen", 5), ("rekeyed", 5)):
        directory = testbed.make_path(name)
        run_credentials(testbed, "issue", name, directory, "--days", day_count)
    testbed.run_haul("send", write_text(testbed, ""), "--network", "udp",
                     "--server", server.address, "--credentials", directory)
    run_credentials(testbed, "issue", "rekeyed", testbed.make_path("new-key"), "--days", 5)
    testbed.run_haul("credentials", "revoke", "--dir", testbed.authority_directory,
                     "--name", "stolen")
    for renewed_count in (1, 0):
        result = server.run_admin("fleet renew", "--dir", testbed.authority_directory)
        assert result.returncode == 1 and "skipped 'rekeyed'" in result.stdout
        assert f"renewed {renewed_count} certificates; 1 wait" in result.stdout


def test_only_valid_truck_certificates_are_delivered(testbed, server):
    own_authority, foreign = testbed.authority_directory, testbed.make_path("foreign")
    testbed.authority_directory = testbed.make_path("other-authority")
    testbed.run_haul("credentials", "init", "--dir", testbed.authority_directory)
    run_credentials(testbed, "issue", "truck-1", foreign)
    testbed.authority_directory = own_authority
    for path in (foreign / "certificate.pem", foreign / "key.pem",
                 testbed.get_credentials("server") / "certificate.pem"):
        call_api(server, "/v1/certificates", {}, "POST", 400, path.read_bytes())


def test_a_suspended_truck_has_no_series_that_could_alert(testbed):
    server = MonitoredServer(testbed)
    server.save_file()
    assert "haul_truck_certificate_expiry_timestamp_seconds" in server.fetch_path("/metrics")[1]
    server.reload('[access]\nrevoked_trucks = ["truck-1"]\n')
    assert 'truck="truck-1"' not in server.fetch_path("/metrics")[1]
    assert call_api(server, "/v1/trucks")["trucks"][0]["revoked"]
