"""Clients that read their downloads slowly share a server with other operators."""

import contextlib
import socket
import ssl

import pytest

from harness.export_checks import write_files
from harness.ingest_tier import IngestTier
from test_archive import run_get
from test_expected_failures import MEBIBYTE, check_promise

CLIENT_COUNT = 25


def start_download(testbed, server, name, operator="reader"):
    credentials = testbed.get_credentials("operator", operator)
    context = ssl.create_default_context(cafile=credentials / "ca.pem")
    context.load_cert_chain(credentials / "certificate.pem", credentials / "key.pem")
    context.check_hostname = False
    host, port = server.admin_address.rsplit(":", 1)
    connection = testbed.enter_context(
        context.wrap_socket(socket.create_connection((host, int(port)), timeout=60)))
    connection.sendall(f"GET /v1/upload/content?truck=truck-1&name={name} HTTP/1.1\r\n"
                       "Host: haul\r\nConnection: close\r\n\r\n".encode())
    return connection


@pytest.mark.parametrize("has_trigger", [False, True])
def test_stalled_downloads_do_not_fail_the_download_of_a_small_file(testbed, has_trigger):
    """Without the trigger, the clients read their responses."""
    tier = IngestTier(testbed, '[limits]\nmemory = "256MiB"\n')
    tier.send_files(list(write_files(testbed, {"clip.mp4": 16 * MEBIBYTE, "small": 1000})))
    server = tier.servers[0]
    connections = []
    for _ in range(CLIENT_COUNT):
        connections.append(start_download(testbed, server, "clip.mp4"))
        with contextlib.suppress(ssl.SSLEOFError):
            while not has_trigger and connections[-1].recv(MEBIBYTE):
                pass
    result = run_get(server, "small")
    check_promise(result.returncode == 0, f"get exits with {result.returncode}: {result.stderr}")


def test_stalled_downloads_do_not_fail_a_large_download_with_the_same_certificate(testbed):
    tier = IngestTier(testbed, '[limits]\nmemory = "256MiB"\n')
    [(path, sha256)] = write_files(testbed, {"clip.mp4": 40 * MEBIBYTE}).items()
    tier.send_files([path])
    for _ in range(CLIENT_COUNT):
        start_download(testbed, tier.servers[0], "clip.mp4", "operator-1")
    assert tier.servers[0].fetch_sha256("clip.mp4") == sha256
