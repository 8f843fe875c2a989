"""A revocation or a suspension that one server is given applies at all of them."""

import os
import shutil
import signal

import pytest

from harness import wait_until, write_random_file
from harness.etcd import Etcd
from harness.local_cluster import LocalCluster
from harness.monitoring import MonitoredServer, start_monitored_cluster


def revoke_holder(testbed, name):
    """Returns the new revocation list."""
    directory = testbed.authority_directory
    result = testbed.run_haul("credentials", "revoke", "--dir", directory, "--name", name)
    assert result.returncode == 0, result.stderr
    return (directory / "crl.pem").read_bytes()


def install_list(server, revocation_list):
    """`server` has the name server-1."""
    (server.testbed.get_credentials("server") / "crl.pem").write_bytes(revocation_list)
    assert server.reload()


def is_refused(server, truck):
    client = server.send_file(credentials=server.testbed.get_credentials("truck", truck))
    return client.wait() == 1 and "revoked" in client.read_stderr()


def test_older_or_empty_list_undoes_no_revocation(testbed):
    server = MonitoredServer(testbed)
    for truck in ("first", "second"):
        testbed.get_credentials("truck", truck)
    older_list = revoke_holder(testbed, "first")
    install_list(server, revoke_holder(testbed, "second"))
    for revocation_list in (older_list, b""):
        install_list(server, revocation_list)
        assert is_refused(server, "second")
    assert server.process.stop() == 0
    server.start()
    assert is_refused(server, "first") and is_refused(server, "second")
    server.save_file()


def test_revocation_reaches_running_stopped_and_wiped_servers(testbed):
    informed, running, stopped = start_monitored_cluster(testbed, is_routable=False)
    client = running.start_slow_send()
    testbed.get_credentials("operator")
    stopped.process.kill()
    revoke_holder(testbed, "operator-1")
    install_list(informed, revoke_holder(testbed, "truck-1"))
    wait_until(lambda: "is revoked" in running.process.read_stderr()
               and running.fetch_metrics()["connections"] == 0, "the end of the session")
    client.kill()
    assert not client.read_events("completed")
    running.wait_for_metric("revoked_certificates", 2)
    assert "revoked" in running.run_admin("list").stderr
    informed.process.kill()
    stopped.start()
    assert is_refused(stopped, "truck-1")
    stopped.process.kill()
    shutil.rmtree(stopped.data_directory)
    stopped.start()
    assert is_refused(stopped, "truck-1")


def test_revocation_reaches_a_server_that_is_added_later(testbed):
    etcd = Etcd(testbed)
    cluster = LocalCluster(testbed, 3, "--etcd", etcd.url, "--spare", 1)
    informed, [added] = cluster.servers[0], cluster.spares
    cluster.kill_server(added)
    shutil.rmtree(added["data_dir"])
    (cluster.directory / informed["name"] / "credentials/crl.pem").write_bytes(
        revoke_holder(testbed, "truck-1"))
    os.kill(informed["pid"], signal.SIGHUP)
    wait_until(lambda: cluster.read_metric(informed, "revoked_certificates"), "the reload")
    cluster.restart_server(added)
    wait_until(lambda: etcd.has_key(f"/haul/servers/{added['name']}/alive"), "the lease")
    assert testbed.run_haul("cluster", "add", added["name"], "--listen", added["listen"],
                            "--peer", added["peer"], "--etcd", etcd.url).returncode == 0
    path = testbed.make_path("file")
    write_random_file(path, 10)
    result = testbed.run_haul("send", path, "--network", "udp", "--server", added["listen"],
                              "--credentials", cluster.directory / "truck")
    assert result.returncode == 1 and "revoked" in result.stderr


def test_suspension_applies_everywhere_until_its_server_ends_it(testbed):
    informed, other, _ = start_monitored_cluster(testbed)
    assert informed.reload('[access]\nrevoked_trucks = ["truck-1"]')
    other.wait_for_metric("suspended_trucks")
    assert other.reload("")
    assert is_refused(other, "truck-1")
    assert informed.reload("")
    wait_until(lambda: other.fetch_metrics()["suspended_trucks"] == 0, "the suspension to end")
    other.save_file()


@pytest.mark.parametrize("is_signed", [True, False])
def test_a_server_key_alone_revokes_nothing_at_other_servers(testbed, is_signed):
    *others, forger = start_monitored_cluster(testbed, is_routable=False)
    testbed.get_credentials("truck")
    other_authority = testbed.make_path("other-authority")
    testbed.run_haul("credentials", "init", "--dir", other_authority).check_returncode()
    shutil.copytree(testbed.authority_directory / "issued", other_authority / "issued",
                    dirs_exist_ok=True)
    testbed.run_haul("credentials", "revoke", "--dir", other_authority,
                     "--name", "truck-1").check_returncode()
    credentials = testbed.get_credentials("server", "server-3")
    authorities = (credentials / "ca.pem").read_text()
    assert forger.process.stop() == 0
    (credentials / "ca.pem").write_text(authorities + (other_authority / "ca.pem").read_text())
    shutil.copy(other_authority / "crl.pem", credentials)
    forger.start()
    forger.wait_for_metric("ready")
    if not is_signed:
        (credentials / "ca.pem").write_text(authorities)
        (credentials / "crl.pem").unlink()
        assert forger.reload()
        assert forger.fetch_status()["unsigned_revocations"]
    assert is_refused(forger, "truck-1")
    for server in others:
        assert server.process.stop() == 0
        shutil.rmtree(server.data_directory)
        server.start()
        server.process.wait_for_log("no authority in ca.pem has signed")
        server.wait_for_metric("ready")
    for server in others:
        server.save_file()
        assert server.fetch_metrics()["revoked_certificates"] == 0
