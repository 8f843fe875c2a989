"""Requests of operators that something overtakes: a revocation, a newer version, or a pause."""

import http.client
import shutil
import signal
import ssl
from pathlib import Path

import pytest

from harness import wait_until
from harness.monitoring import MonitoredServer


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
