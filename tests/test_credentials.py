"""`haul credentials`, and the procedures of docs/security.md on a running server."""

import shutil
import signal
import stat

import pytest

from harness import wait_until, write_random_file
from harness.monitoring import MonitoredServer
from harness.namespaces import run_checked


@pytest.fixture
def server(testbed):
    return MonitoredServer(testbed)


def run_credentials(testbed, command, *arguments, directory=None):
    return testbed.run_haul("credentials", command, "--dir",
                            directory or testbed.authority_directory, *arguments)


def renew(testbed, role, *arguments, directory=None, output=None):
    return run_credentials(testbed, "renew", "--role", role, "--name", f"{role}-1", "--output",
                           output or testbed.get_credentials(role), *arguments, directory=directory)


def test_keys_are_private_and_nothing_is_overwritten(testbed):
    truck = testbed.get_credentials("truck")
    for key in (truck / "key.pem", testbed.authority_directory / "ca-key.pem"):
        assert stat.S_IMODE(key.stat().st_mode) == 0o600
    run_checked(["openssl", "verify", "-CAfile", truck / "ca.pem", truck / "certificate.pem"])
    assert run_credentials(testbed, "init").returncode == 2
    for name, output in (("other", truck), ("other", testbed.authority_directory),
                         ("a\nb", testbed.make_path("new")), ("a" * 65, testbed.make_path("new"))):
        result = run_credentials(testbed, "issue", "--role", "truck", "--name", name,
                                 "--output", output)
        assert result.returncode == 2
    assert run_credentials(testbed, "revoke", "--name", "other").returncode == 3
    assert renew(testbed, "server", output=testbed.make_path("new")).returncode == 3
    assert run_credentials(testbed, "list", directory=truck).returncode == 2


def test_server_certificate_is_renewed_without_a_reconnect(server):
    testbed = server.testbed
    client = server.start_slow_send()
    expiry = server.fetch_metrics()["certificate_expiry_timestamp_seconds"]
    assert renew(testbed, "server", "--days", 2000).returncode == 0
    assert server.reload()
    assert server.fetch_metrics()["certificate_expiry_timestamp_seconds"] > expiry + 1000 * 86400
    offset = client.read_events("committed")[-1]["committed_offset"]
    client.wait_for_event("committed", lambda event: event["committed_offset"] > offset + 200_000)
    assert len(client.read_events("opened")) == 1
    digest = server.save_file()
    assert server.fetch_sha256("file.bin") == digest


def test_unusable_credentials_leave_the_previous_ones_in_use(server):
    testbed = server.testbed
    directory = testbed.get_credentials("server")
    other = testbed.get_credentials("server", "server-2")
    shutil.copy(other / "certificate.pem", directory)
    assert not server.reload()
    shutil.copy(other / "key.pem", directory)
    assert not server.reload()
    server.process.wait_for_log('the name "server-2", expected "server-1"')
    server.save_file()


def test_revocation_list_ends_running_sessions(server):
    testbed = server.testbed
    client = server.start_slow_send()
    assert server.run_admin("list").returncode == 0
    for name in ("truck-1", "operator-1"):
        assert run_credentials(testbed, "revoke", "--name", name).returncode == 0
    shutil.copy(testbed.authority_directory / "crl.pem", testbed.get_credentials("server"))
    assert server.reload()
    assert client.wait() == 1 and "revoked" in client.read_stderr()
    assert server.send_file().wait() == 1
    result = server.run_admin("list")
    assert result.returncode == 1 and "revoked" in result.stderr
    assert renew(testbed, "truck").returncode == 1
    assert run_credentials(testbed, "issue", "--role", "truck", "--name", "truck-1",
                           "--output", testbed.get_credentials("truck")).returncode == 0
    server.save_file()


def test_revoking_a_serial_covers_the_renewals_of_its_key(testbed):
    testbed.get_credentials("truck")
    serial = run_credentials(testbed, "list").stdout.split()[-2]
    assert renew(testbed, "truck").returncode == 0
    run_credentials(testbed, "issue", "--role", "truck", "--name", "truck-1",
                    "--output", testbed.make_path("replacement"))
    assert run_credentials(testbed, "revoke", "--serial", serial.lower()).returncode == 0
    rows = run_credentials(testbed, "list").stdout.splitlines()[1:]
    assert [row.split()[1] for row in rows] == ["revoked", "revoked", "valid"]


def test_list_aligns_the_longest_role(testbed):
    testbed.get_credentials("dispatcher")
    testbed.get_credentials("truck")
    header, *rows = run_credentials(testbed, "list").stdout.splitlines()
    assert {row.index(" valid") for row in rows} == {header.index(" STATE")}


def test_expired_truck_is_enrolled_again_and_resumes(server):
    testbed = server.testbed
    truck = testbed.get_credentials("truck")
    client = server.start_slow_send(size=3_000_000)
    client.kill()
    path = client.command[-3]
    request = testbed.make_path("request.pem")
    run_checked(["openssl", "req", "-new", "-key", truck / "key.pem", "-out", request,
                 "-subj", "/OU=truck/CN=truck-1"])
    expired = run_checked(["openssl", "x509", "-req", "-in", request, "-days", -1,
                           "-CA", testbed.authority_directory / "ca.pem",
                           "-CAkey", testbed.authority_directory / "ca-key.pem"])
    (truck / "certificate.pem").write_text(expired)
    refused = server.start_send(path)
    assert refused.wait() == 1 and "expired" in refused.read_stderr()
    wait_until(lambda: "truck 'truck-1' expired at" in server.process.read_stderr(), "the log line")

    delivery = testbed.make_path("delivery")
    assert renew(testbed, "truck", output=delivery).returncode == 0
    assert not (delivery / "key.pem").exists()
    shutil.copytree(delivery, truck, dirs_exist_ok=True)
    resumed = server.start_send(path)
    assert resumed.wait() == 0
    assert resumed.wait_for_event("opened")["committed_offset"] > 0


def test_authority_is_rotated_without_an_interruption(server):
    testbed = server.testbed
    server_directory = testbed.get_credentials("server")
    testbed.get_credentials("operator")
    old_truck = shutil.copytree(testbed.get_credentials("truck"), testbed.make_path("old"))
    stolen = testbed.get_credentials("truck", "stolen")
    run_credentials(testbed, "revoke", "--name", "stolen")
    old_client = server.start_slow_send(credentials=old_truck)

    def check_service():
        assert server.reload()
        digest = server.save_file()
        assert server.fetch_sha256("file.bin") == digest
        assert server.send_file(credentials=stolen).wait() == 1

    successor = testbed.make_path("successor")
    assert run_credentials(testbed, "init", "--previous", testbed.authority_directory,
                           directory=successor).returncode == 0
    for name in ("ca.pem", "crl.pem"):
        shutil.copy(successor / name, server_directory)
    check_service()
    for role in ("truck", "operator", "server"):
        result = run_credentials(testbed, "retire", directory=successor)
        assert result.returncode == 1 and "renew or revoke" in result.stderr
        assert renew(testbed, role, directory=successor).returncode == 0
        check_service()
    assert len(old_client.read_events("opened")) == 1 and old_client.is_running()

    assert run_credentials(testbed, "retire", directory=successor).returncode == 0
    shutil.copy(successor / "ca.pem", server_directory)
    check_service()
    assert old_client.wait() == 1 and "not in ca.pem" in old_client.read_stderr()


def test_refused_agent_keeps_its_files_until_a_reload_with_new_credentials(server):
    testbed = server.testbed
    truck = testbed.get_credentials("truck")
    run_credentials(testbed, "revoke", "--name", "truck-1")
    shutil.copy(testbed.authority_directory / "crl.pem", testbed.get_credentials("server"))
    assert server.reload()
    path = testbed.make_path("spool") / "file.bin"
    digest = write_random_file(path, 1000)
    agent = testbed.start_haul("agent", "--network", "udp", "--server", server.address,
                               "--spool-dir", path.parent, "--credentials", truck,
                               "--state-dir", testbed.make_path("state"))
    agent.wait_for_log("revoked")
    assert path.exists()
    run_credentials(testbed, "issue", "--role", "truck", "--name", "truck-1", "--output", truck)
    agent.send_signal(signal.SIGHUP)
    agent.wait_while_running(lambda: not path.exists(), "the upload")
    assert server.fetch_sha256("file.bin") == digest
