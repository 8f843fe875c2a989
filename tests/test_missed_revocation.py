"""A server that has missed a revocation does not act for its holder."""

import shutil
import signal
import time

import pytest

from harness import wait_until
from harness.admin_api import call_api, send_request
from harness.agents import Agent
from harness.monitoring import start_monitored_cluster
from harness.uploads import Route


def revoke_holder(testbed, name, informed, witness):
    """`informed` has the name server-1."""
    directory = testbed.authority_directory
    result = testbed.run_haul("credentials", "revoke", "--dir", directory, "--name", name)
    assert result.returncode == 0, result.stderr
    shutil.copy(directory / "crl.pem", testbed.get_credentials("server"))
    assert informed.reload()
    witness.wait_for_metric("revoked_certificates")


def test_starting_server_refuses_a_revoked_operator(testbed):
    first, second, late = start_monitored_cluster(testbed)
    digest = first.save_file()
    revoked = testbed.get_credentials("operator", "former")
    late.wait_for_metric("trucks")
    assert late.process.stop() == 0
    revoke_holder(testbed, "former", first, second)
    for server in (first, second):
        server.process.send_signal(signal.SIGSTOP)
    late.start()
    result = testbed.run_haul("fleet", "status", "--json", "--admin", late.admin_address,
                              "--credentials", revoked)
    assert (result.returncode, result.stdout) == (75, "")
    call_api(late, "/v1/trucks", expected_status=503)
    assert not late.fetch_status()["ready"]
    removal = testbed.start_haul("remove", "--admin", late.admin_address, "--credentials", revoked,
                                 "--truck", "truck-1", "--sha256", digest, "file.bin")
    wait_until((late.data_directory / "access.log").exists, "the request")
    for server in (first, second):
        server.process.send_signal(signal.SIGCONT)
    assert removal.wait() in (1, 75)
    late.wait_for_metric("ready")
    assert late.fetch_sha256("file.bin") == digest


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="known issue")
def test_isolated_server_shows_no_metrics_to_a_revoked_operator(testbed):
    first, second, isolated = start_monitored_cluster(testbed)
    first.save_file()
    revoked = testbed.get_credentials("operator", "former")
    isolated.wait_for_metric("trucks")
    wait_until(lambda: b"truck-1" in send_request(isolated, "/metrics")[1], "the truck's series")
    isolated.process.send_signal(signal.SIGSTOP)
    revoke_holder(testbed, "former", first, second)
    for server in (first, second):
        assert server.process.stop() == 0
    time.sleep(0.5)  # For so long, it may rely on its last comparison with a peer.
    isolated.process.send_signal(signal.SIGCONT)
    result = testbed.run_haul("status", "--json", "--admin", isolated.admin_address,
                              "--credentials", revoked)
    assert "truck-1" not in result.stdout
    metrics = send_request(isolated, "/metrics")[1]  # It cannot tell which holder is revoked.
    assert b"haul_ready" in metrics and b"truck-1" not in metrics
    if "stored_bytes" in result.stdout:
        pytest.fail("the status has the server's metrics")


def test_isolated_server_keeps_nothing_from_a_revoked_truck(testbed):
    servers = first, second, isolated = start_monitored_cluster(testbed, is_routable=False)
    agent = Agent(Route(testbed, isolated, ["--network", "udp", "--server", isolated.address]))
    agent.add_file("report", 1000)
    digest = agent.hashes["report"]
    agent.start()
    agent.wait_until_empty()
    isolated.process.send_signal(signal.SIGSTOP)
    revoke_holder(testbed, "truck-1", first, second)
    for server in (first, second):
        assert server.process.stop() == 0
    time.sleep(0.5)  # For so long, it may rely on its last comparison with a peer.
    isolated.process.send_signal(signal.SIGCONT)
    failures = 'uploads_total{event="failed"}'
    failure_count = isolated.fetch_metrics()[failures]
    agent.add_file("report", 2000)
    isolated.wait_for_metric(failures, failure_count + 1)
    agent.process.kill()
    assert isolated.fetch_metrics()["stored_bytes"] == 1000
    for server in (first, second):
        server.start()
    for server in servers:
        server.wait_for_metric("ready")
        assert server.fetch_sha256("report", "--partial") == digest
