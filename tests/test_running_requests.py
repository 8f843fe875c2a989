"""Requests of operators that something overtakes: a revocation, a newer version, or a pause."""

import http.client
import shutil
import signal
import ssl
from pathlib import Path

import pytest

from harness import wait_until
from harness.agents import Agent
from harness.ingest_tier import list_uploads
from harness.monitoring import MonitoredServer
from harness.uploads import Route


def connect_operator(server):
    credentials = server.testbed.get_credentials("operator")
    context = ssl.create_default_context(cafile=credentials / "ca.pem")
    context.load_cert_chain(credentials / "certificate.pem", credentials / "key.pem")
    context.check_hostname = False
    connection = http.client.HTTPSConnection(server.admin_address, context=context, timeout=60)
    server.testbed.callback(connection.close)
    return connection


def test_revocation_ends_a_running_download(testbed):
    server = MonitoredServer(testbed)
    server.save_file(size=100_000_000)
    connection = connect_operator(server)
    connection.request("GET", "/v1/upload/content?truck=truck-1&name=file.bin")
    with connection.getresponse() as response:
        assert len(response.read(1000)) == 1000
        testbed.run_haul("credentials", "revoke", "--dir", testbed.authority_directory,
                         "--name", "operator-1")
        shutil.copy(testbed.authority_directory / "crl.pem", testbed.get_credentials("server"))
        assert server.reload()
        with pytest.raises(http.client.IncompleteRead):
            response.read()


def test_paused_server_does_not_execute_a_removal_that_its_client_gave_up(testbed):
    server = MonitoredServer(testbed)
    digest = server.save_file()
    connection = connect_operator(server)
    connection.request("GET", "/v1/status")
    connection.getresponse().read()
    server.process.send_signal(signal.SIGSTOP)
    wait_until(lambda: all(path.read_text().rsplit(")", 1)[1].split()[0] == "T" for path in
                           Path(f"/proc/{server.process.pid}/task").glob("*/stat")), "the pause")
    connection.request("DELETE", f"/v1/upload?truck=truck-1&name=file.bin&sha256={digest}")
    connection.close()
    server.process.send_signal(signal.SIGCONT)
    for _ in range(3):  # Each passes the access log behind the removal.
        assert server.fetch_sha256("file.bin") == digest


@pytest.mark.parametrize("has_upload_id", [False, True])
def test_follow_fails_once_any_newer_version_is_complete(testbed, has_upload_id):
    server = MonitoredServer(testbed)
    agent = Agent(Route(testbed, server, ["--network", "udp", "--server", server.address]),
                  # Without a capture, a truncation leaves the version partial.
                  'rule = [{pattern = "*.log", follow = true, capture = false}]\n')
    server.save_file("engine.log", size=0)  # An older complete version ends no wait.
    agent.start()
    path = agent.spool / "engine.log"

    def commit_line(log, line):
        log.write(line.encode())
        wait_until(lambda: line == server.run_admin("get", "--truck", "truck-1", "--partial",
                                                    path.name).stdout, f"the commit of {line!r}")

    with open(path, "ab", buffering=0) as log:
        commit_line(log, "version 1, before the truncation\n")
        [upload_id] = [entry["upload_id"] for entry in list_uploads(server)
                       if not entry["complete"]]
        follower = testbed.start_haul(
            "get", *server.get_admin_arguments(), "--follow", "--truck", "truck-1", path.name,
            *(["--upload-id", upload_id] if has_upload_id else []))
        follower.wait_while_running(follower.read_stdout, "the first line")
        log.truncate(0)
        commit_line(log, "version 2\n")
        path.rename(agent.spool / "engine.log.1")
        commit_line(testbed.enter_context(open(path, "ab", buffering=0)), "version 3\n")
    assert follower.wait(40) == 1 and "is complete" in follower.read_stderr()
