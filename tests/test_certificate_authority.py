"""Revocation, renewal and rotation in combination, and which certificates a host trusts."""

import os
import shutil

import pytest

from harness import wait_until
from harness.agents import Agent
from harness.etcd import Etcd
from harness.export_targets import S3Target
from harness.fault_cluster import FAKETIME_LIBRARY
from harness.monitoring import MonitoredServer
from harness.namespaces import run_checked
from harness.uploads import Route

NEEDS_PRELOAD = pytest.mark.skipif("HAUL_BINARY" in os.environ,
                                   reason="sanitizers allow no preloaded library")
FAST_CLOCK = ["env", f"LD_PRELOAD={FAKETIME_LIBRARY}", "FAKETIME=+10d",
              "FAKETIME_DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1"]


def run_credentials(testbed, command, *arguments, directory=None):
    return testbed.run_haul("credentials", command, "--dir",
                            directory or testbed.authority_directory, *arguments)


def write_truck_certificate(testbed, command, output_directory, *arguments, name="truck-1",
                            directory=None):
    return run_credentials(testbed, command, "--role", "truck", "--name", name,
                           "--output", output_directory, *arguments, directory=directory)


def read_certificate_field(credentials, option):
    return run_checked(["openssl", "x509", "-noout", option, "-in",
                        credentials / "certificate.pem"]).strip().removeprefix("serial=")


def revoke_truck(testbed, server, directory, name="truck-1"):
    assert run_credentials(testbed, "revoke", "--name", name, directory=directory).returncode == 0
    shutil.copy(directory / "crl.pem", testbed.get_credentials("server"))
    assert server.reload()


def write_postdated_certificate(testbed, command):
    assert testbed.run_haul(
        "credentials", command, "--dir", testbed.authority_directory, "--role", "truck", "--name",
        "truck-1", "--output", testbed.make_path("postdated"), wrapper=FAST_CLOCK).returncode == 0


def start_rotation(testbed):
    successor = testbed.make_path("successor")
    result = run_credentials(testbed, "init", "--previous", testbed.authority_directory,
                             directory=successor)
    assert result.returncode == 0, result.stderr
    return successor


@pytest.mark.parametrize("name", ["truck-1", "renamed"])
def test_revoked_key_is_not_enrolled_again(testbed, name):
    truck = testbed.get_credentials("truck")
    assert run_credentials(testbed, "revoke", "--name", "truck-1").returncode == 0
    request_path, signed = testbed.make_path("request.csr"), testbed.make_path("signed")

    def enrol_truck():
        request_path.write_text(
            testbed.run_haul("enrol", "--credentials", truck, "--name", name).stdout)
        return write_truck_certificate(testbed, "sign", signed, request_path, name=name)

    result = enrol_truck()
    assert result.returncode == 1 and "is revoked" in result.stderr and not signed.exists()
    (truck / "key.pem").unlink()
    assert enrol_truck().returncode == 0


def test_revocation_covers_the_key_under_its_other_names(testbed):
    server = MonitoredServer(testbed)
    truck, request_path = testbed.get_credentials("truck"), testbed.make_path("request.csr")
    request_path.write_text(
        testbed.run_haul("enrol", "--credentials", truck, "--name", "renamed").stdout)
    assert write_truck_certificate(testbed, "sign", testbed.make_path("signed"), request_path,
                                   name="renamed").returncode == 0
    revoke_truck(testbed, server, testbed.authority_directory, "renamed")
    assert server.send_file().wait() == 1
    assert write_truck_certificate(testbed, "renew", testbed.make_path("renewal")).returncode == 1


def test_replaced_authority_changes_nothing_that_its_successor_would_miss(testbed):
    server = MonitoredServer(testbed)
    truck = testbed.get_credentials("truck")
    testbed.get_credentials("operator")
    request_path = testbed.make_path("request.csr")
    request_path.write_text(
        testbed.run_haul("enrol", "--credentials", truck, "--name", "truck-1").stdout)
    successor = start_rotation(testbed)
    certificates = run_credentials(testbed, "list").stdout
    for result in (
            write_truck_certificate(testbed, "issue", testbed.make_path("new")),
            write_truck_certificate(testbed, "renew", truck),
            write_truck_certificate(testbed, "sign", truck, request_path),
            server.run_admin("fleet renew", "--dir", testbed.authority_directory,
                             "--within-days", 1000),
            run_credentials(testbed, "revoke", "--name", "truck-1"),
            run_credentials(testbed, "init", "--previous", testbed.authority_directory,
                            directory=testbed.make_path("fork"))):
        assert result.returncode == 1 and str(successor) in result.stderr, result
    assert "truck-1" in certificates and run_credentials(testbed, "list").stdout == certificates


def test_renewal_names_a_truck_that_lacks_the_new_authority(testbed):
    server = MonitoredServer(testbed)
    server.save_file()
    testbed.get_credentials("operator")
    result = server.run_admin("fleet renew", "--dir", start_rotation(testbed))
    assert result.returncode == 1 and "'truck-1': it needs the ca.pem" in result.stdout


def test_renewal_names_a_forgotten_truck_that_may_lack_the_new_authority(testbed):
    server = MonitoredServer(testbed)
    testbed.get_credentials("truck")
    testbed.get_credentials("operator")
    successor = start_rotation(testbed)
    shutil.copy(successor / "ca.pem", testbed.get_credentials("server"))
    assert server.reload()
    renewal = testbed.make_path("renewal")
    assert write_truck_certificate(testbed, "renew", renewal, directory=successor).returncode == 0
    result = server.run_admin("fleet renew", "--dir", successor)
    assert result.returncode == 1 and "'truck-1': no server remembers it" in result.stdout
    assert "; 0 wait for their trucks" in result.stdout


def test_old_copy_of_the_authority_does_not_undo_a_rotation(testbed):
    server = MonitoredServer(testbed)
    truck = testbed.get_credentials("truck")
    testbed.get_credentials("operator")
    old_copy = shutil.copytree(testbed.authority_directory, testbed.make_path("copy"))
    successor = start_rotation(testbed)
    shutil.copy(successor / "ca.pem", testbed.get_credentials("server"))
    assert server.reload()
    assert write_truck_certificate(testbed, "renew", truck, directory=successor).returncode == 0
    server.save_file()
    result = server.run_admin("fleet renew", "--dir", old_copy, "--within-days", 1000)
    assert result.returncode == 1 and "renewed 0 certificates; 0 wait" in result.stdout
    assert "skipped 'truck-1'" in result.stdout


def test_restored_authority_revokes_the_renewals_that_it_lacks(testbed):
    server = MonitoredServer(testbed)
    truck = testbed.get_credentials("truck")
    backups = [shutil.copytree(testbed.authority_directory, testbed.make_path("backup"))
               for _ in range(2)]
    assert write_truck_certificate(testbed, "renew", truck).returncode == 0
    assert run_credentials(testbed, "revoke", "--serial", read_certificate_field(truck, "-serial"),
                           directory=backups[0]).returncode == 0
    revoke_truck(testbed, server, backups[1])
    assert server.send_file().wait() == 1


@pytest.mark.parametrize("name", ["truck-1", "absent-from-backup"])
def test_restored_authority_revokes_the_key_that_a_truck_presented(testbed, name):
    server = MonitoredServer(testbed)
    truck = testbed.get_credentials("truck")
    backup = shutil.copytree(testbed.authority_directory, testbed.make_path("backup"))
    shutil.rmtree(truck)
    assert write_truck_certificate(testbed, "issue", truck, name=name).returncode == 0
    assert server.send_file().wait() == 0
    result = server.run_admin("credentials revoke", "--dir", backup, "--name", name)
    assert result.returncode == 0, result.stderr
    assert read_certificate_field(truck, "-serial") in result.stdout
    shutil.copy(backup / "crl.pem", testbed.get_credentials("server"))
    assert server.reload()
    assert server.send_file().wait() == 1
    assert write_truck_certificate(testbed, "renew", truck, name=name).returncode == 0
    assert server.send_file().wait() == 1

    request_path = testbed.make_path("request.csr")
    request_path.write_text(
        testbed.run_haul("enrol", "--credentials", truck, "--name", name).stdout)
    result = write_truck_certificate(testbed, "sign", truck, request_path, name=name,
                                     directory=backup)
    assert result.returncode == 1 and "is revoked" in result.stderr
    assert write_truck_certificate(testbed, "issue", truck, name=name,
                                   directory=backup).returncode == 0
    assert server.send_file().wait() == 0


def test_restored_authority_revokes_the_key_of_a_certificate_with_a_random_serial(testbed):
    """Release 0.2.0 issued such certificates."""
    server = MonitoredServer(testbed)
    authority = testbed.authority_directory
    backup = shutil.copytree(authority, testbed.make_path("backup"))
    truck = testbed.get_credentials("truck")
    request_path = testbed.make_path("request.csr")
    request_path.write_text(
        testbed.run_haul("enrol", "--credentials", truck, "--name", "truck-1").stdout)

    def replace_serial(serial):
        run_checked(["openssl", "x509", "-req", "-in", request_path, "-CA", authority / "ca.pem",
                     "-CAkey", authority / "ca-key.pem", "-set_serial", f"0x{serial}",
                     "-subj", "/OU=truck/CN=truck-1", "-out", truck / "certificate.pem"])

    replace_serial("41" * 16)
    assert server.send_file().wait() == 0
    result = server.run_admin("credentials revoke", "--dir", backup, "--name", "truck-1")
    assert result.returncode == 0 and "41" * 16 in result.stdout, result.stderr
    shutil.copy(backup / "crl.pem", testbed.get_credentials("server"))
    assert server.reload()
    assert server.send_file().wait() == 1
    replace_serial("42" * 16)
    client = server.send_file()
    assert client.wait() == 1 and "revoked" in client.read_stderr()
    result = write_truck_certificate(testbed, "sign", truck, request_path, directory=backup)
    assert result.returncode == 1 and "is revoked" in result.stderr


def test_revocation_states_what_it_may_omit(testbed):
    server = MonitoredServer(testbed)
    testbed.get_credentials("truck")
    arguments = ("credentials revoke", "--dir", testbed.authority_directory, "--name")
    assert server.run_admin(*arguments, "other").returncode == 3
    assert server.run_admin(*arguments, "truck-1", "--serial", "41").returncode == 2
    assert run_credentials(testbed, "revoke", "--name", "truck-1", "--admin",
                           "127.0.0.1:1").returncode == 2
    assert not (testbed.authority_directory / "crl.pem").exists()
    result = server.run_admin(*arguments, "truck-1")
    assert result.returncode == 0 and "no server remembers" in result.stdout
    for output in (result.stdout, run_credentials(testbed, "revoke", "--name", "truck-1").stdout):
        assert "may stay valid" in output


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="known issue")
def test_restored_authority_revokes_a_key_that_it_lacks(testbed):
    server = MonitoredServer(testbed)
    truck = testbed.get_credentials("truck")
    backup = shutil.copytree(testbed.authority_directory, testbed.make_path("backup"))
    assert write_truck_certificate(testbed, "issue", truck).returncode == 0
    revoke_truck(testbed, server, backup)
    if server.send_file().wait() == 0:
        pytest.fail("the revoked truck saved a file")


@pytest.mark.parametrize("has_revoked_key", [False, True])
def test_renewal_names_a_truck_that_was_enrolled_after_the_backup(testbed, has_revoked_key):
    server = MonitoredServer(testbed)
    if has_revoked_key:
        assert write_truck_certificate(testbed, "issue", testbed.make_path("old")).returncode == 0
        revoke_truck(testbed, server, testbed.authority_directory)
    backup = shutil.copytree(testbed.authority_directory, testbed.make_path("backup"))
    server.save_file()
    result = server.run_admin("fleet renew", "--dir", backup)
    assert result.returncode == 1 and "'truck-1': it uses a certificate that" in result.stdout
    assert server.run_admin("credentials revoke", "--dir", backup, "--name",
                            "truck-1").returncode == 0
    assert server.run_admin("fleet renew", "--dir", backup).returncode == 0


def test_renewal_names_an_authority_that_expires(testbed):
    assert run_credentials(testbed, "init", "--days", 60).returncode == 0
    server = MonitoredServer(testbed)
    server.save_file()
    result = server.run_admin("fleet renew", "--dir", testbed.authority_directory)
    assert result.returncode == 1 and "renewed 0 certificates; 0 wait" in result.stdout
    assert "'truck-1': the authority expires" in result.stdout


@NEEDS_PRELOAD
def test_postdated_certificate_does_not_block_a_renewal(testbed):
    server = MonitoredServer(testbed)
    server.save_file()
    write_postdated_certificate(testbed, "renew")
    for day_count, renewed_count in ((90, 0), (830, 1)):
        result = server.run_admin("fleet renew", "--dir", testbed.authority_directory,
                                  "--within-days", day_count)
        assert result.returncode == 0, result.stderr
        assert f"renewed {renewed_count} certificates; {renewed_count} wait" in result.stdout


@NEEDS_PRELOAD
def test_renewal_names_a_truck_with_only_a_postdated_certificate(testbed):
    server = MonitoredServer(testbed)
    write_postdated_certificate(testbed, "issue")
    result = server.run_admin("fleet renew", "--dir", testbed.authority_directory)
    assert result.returncode == 1 and "'truck-1': its certificate is not valid" in result.stdout


def test_refused_certificate_does_not_block_other_renewals(testbed):
    server = MonitoredServer(testbed)
    server.save_file()
    testbed.get_credentials("truck", "truck-2")
    backup = shutil.copytree(testbed.authority_directory, testbed.make_path("backup"))
    revoke_truck(testbed, server, testbed.authority_directory, "truck-2")
    result = server.run_admin("fleet renew", "--dir", backup, "--within-days", 1000)
    assert result.returncode == 1 and "; 1 wait for their trucks" in result.stdout
    assert "skipped 'truck-2'" in result.stdout


def test_revoked_spare_key_does_not_prevent_a_renewal(testbed):
    server = MonitoredServer(testbed)
    server.save_file()
    spare, renewal = testbed.make_path("spare"), testbed.make_path("renewal")
    assert write_truck_certificate(testbed, "issue", spare).returncode == 0
    assert run_credentials(testbed, "revoke", "--serial",
                           read_certificate_field(spare, "-serial")).returncode == 0
    result = server.run_admin("fleet renew", "--dir", testbed.authority_directory,
                              "--within-days", 1000)
    assert result.returncode == 0 and "renewed 1 certificates" in result.stdout
    assert write_truck_certificate(testbed, "renew", renewal).returncode == 0
    assert (read_certificate_field(renewal, "-pubkey")
            == read_certificate_field(testbed.get_credentials("truck"), "-pubkey"))
    assert write_truck_certificate(testbed, "renew", spare).returncode == 1


@NEEDS_PRELOAD
def test_agent_refuses_a_server_that_has_expired_by_its_own_clock(testbed):
    run_credentials(testbed, "issue", "--role", "server", "--name", "server-1", "--days", 5,
                    "--output", testbed.get_credentials("server"))
    server = testbed.start_server()
    agent = Agent(Route(testbed, server, ["--network", "udp", "--server", server.address]))
    agent.add_file("clip", 1000)
    agent.start("--once", wrapper=FAST_CLOCK)
    assert agent.process.wait() == 1 and "expired" in agent.process.read_stderr()
    assert agent.list_files() == {"clip"}


def make_system_trust_wrapper(testbed, certificate_path):
    """Runs a command in a mount namespace where the system trusts only `certificate_path`."""
    directory = testbed.make_path("system-certificates")
    directory.mkdir()
    shutil.copy(certificate_path, directory / "ca-certificates.crt")
    run_checked(["openssl", "rehash", directory])
    return ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/ssl/certs && exec "$@"',
            directory]


@pytest.mark.privileged
def test_etcd_ca_replaces_the_system_certificates(testbed):
    etcd = Etcd(testbed, has_tls=True)
    wrapper = make_system_trust_wrapper(testbed, etcd.certificate)
    command = ["cluster", "show", "--etcd", etcd.url, "--etcd-certificate", etcd.certificate,
               "--etcd-key", etcd.key]
    assert "SSL" not in testbed.run_haul(*command, wrapper=wrapper).stderr
    result = testbed.run_haul(*command, "--etcd-ca", testbed.get_credentials("truck") / "ca.pem",
                              wrapper=wrapper)
    assert result.returncode != 0 and "SSL certificate problem" in result.stderr


@pytest.mark.privileged
def test_ca_file_replaces_the_system_certificates(testbed):
    s3 = S3Target(testbed, uses_tls=True)
    server = MonitoredServer(testbed)
    assert server.process.stop() == 0
    server.config_path.write_text(
        s3.get_config() + f'ca_file = "{testbed.authority_directory / "ca.pem"}"\n')
    process = testbed.start_haul("serve", *server.arguments,
                                 wrapper=make_system_trust_wrapper(testbed, s3.certificate_path))
    wait_until(lambda: "certificate problem" in process.read_stderr()
               or server.fetch_path("/readyz")[0] == 200, "the first request")
    assert "certificate problem" in process.read_stderr()
