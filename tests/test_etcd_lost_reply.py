"""A change of the map whose reply from etcd is lost."""

import contextlib
import http.client
import http.server
import threading

import pytest

from harness.etcd import Etcd
from harness.local_cluster import LocalCluster
from test_cluster_membership import change_map, read_states
from test_expected_failures import check_promise


def start_etcd_proxy(etcd, drops_transaction_replies):
    """Returns its URL."""
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            address = etcd.url.removeprefix("http://")
            with contextlib.closing(http.client.HTTPConnection(address)) as connection:
                connection.request("POST", self.path, body)
                response = connection.getresponse()
                content = response.read()
            if drops_transaction_replies and self.path.endswith("/txn"):
                return
            self.send_response(response.status)
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)

        def log_message(self, *arguments):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
    etcd.testbed.callback(server.server_close)
    etcd.testbed.callback(server.shutdown)
    return f"http://127.0.0.1:{server.server_port}"


@pytest.mark.parametrize("has_trigger", [False, True])
def test_removal_succeeds_through_the_next_endpoint(testbed, has_trigger):
    """C5, L1: the first endpoint applies the transaction, and closes the connection."""
    etcd = Etcd(testbed)
    LocalCluster(testbed, 4, "--etcd", etcd.url)
    assert change_map(etcd, "drain", "server-4").returncode == 0
    endpoints = f"{start_etcd_proxy(etcd, has_trigger)},{etcd.url}"
    result = testbed.run_haul("cluster", "remove", "server-4", "--etcd", endpoints)
    assert "server-4" not in read_states(etcd), result.stderr
    check_promise(result.returncode == 0, f"{result.returncode=}: {result.stderr}")
