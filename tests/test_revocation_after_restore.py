"""A server that starts from a backup which precedes a revocation in its archive."""

import shutil

import pytest

from harness import wait_until
from harness.local_cluster import find_restart_evidence
from harness.monitoring import MonitoredServer, start_monitored_cluster
from test_revocation import install_list, revoke_holder

OPERATOR = "former-operator"


@pytest.mark.parametrize("has_trigger", [False, True])
def test_restored_server_takes_no_order_from_a_revoked_operator(testbed, has_trigger):
    """The trigger is that the archive is unavailable at the start."""
    archive = testbed.make_path("archive")
    (archive / ".haul").mkdir(parents=True)
    server = MonitoredServer(testbed, f'[export]\ndirectory = "{archive}"\n')
    server.wait_for_metric("ready")
    credentials = testbed.get_credentials("operator", OPERATOR)
    assert server.process.stop() == 0
    backup = shutil.copytree(server.data_directory, testbed.make_path("backup"))
    server.start()
    install_list(server, revoke_holder(testbed, OPERATOR))
    wait_until(lambda: list(archive.glob(".haul/revocations/" + "?" * 64)), "the archived list")

    assert server.process.stop() == 0
    (testbed.get_credentials("server") / "crl.pem").unlink()
    shutil.rmtree(server.data_directory)
    shutil.copytree(backup, server.data_directory)
    if has_trigger:
        archive.rename(testbed.make_path("unmounted-archive"))
    server.start()
    if not has_trigger:
        server.wait_for_metric("ready")

    path = testbed.make_path("fleet.toml")
    path.write_text('rule = [{pattern = "*", expendable = true, max_age = "1s"}]\n')
    result = testbed.run_haul("fleet", "configure", "--admin", server.admin_address,
                              "--credentials", credentials, path)
    assert result.returncode != 0, f"the revoked operator's order is {result.stdout}"


def test_restored_servers_beside_a_dead_one_show_no_truck_to_a_revoked_operator(testbed):
    """They never catch up, and so start no rebuild."""
    archive = testbed.make_path("archive")
    (archive / ".haul").mkdir(parents=True)
    servers = start_monitored_cluster(testbed, f'[export]\ndirectory = "{archive}"\n')
    credentials = testbed.get_credentials("operator", OPERATOR)
    backups = []
    for server in servers:
        assert server.process.stop() == 0
    for server in servers:
        backups.append(shutil.copytree(server.data_directory, testbed.make_path("backup")))
        server.start()
    install_list(servers[0], revoke_holder(testbed, OPERATOR))
    wait_until(lambda: list(archive.glob(".haul/revocations/" + "?" * 64)), "the archived list")

    for server in servers:
        evidence_path = find_restart_evidence(server.process.pid)
        assert server.process.stop() == 0
        evidence_path.unlink()
    (testbed.get_credentials("server") / "crl.pem").unlink()
    archive.rename(testbed.make_path("unmounted-archive"))
    for server, backup in zip(servers[:2], backups):
        shutil.rmtree(server.data_directory)
        shutil.copytree(backup, server.data_directory)
        server.start()

    def is_refused_for_the_archive():
        result = testbed.run_haul("fleet", "status", "--admin", servers[0].admin_address,
                                  "--credentials", credentials)
        assert result.returncode != 0, f"the revoked operator reads {result.stdout}"
        return "revocation lists" in result.stderr

    wait_until(is_refused_for_the_archive, "the refusal")
