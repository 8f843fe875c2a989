"""A server that starts from a backup which precedes a revocation in its archive."""

import shutil

import pytest

from harness import wait_until
from harness.monitoring import MonitoredServer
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
