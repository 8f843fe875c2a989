"""S3 Object Lock behind a reverse proxy that answers one request itself."""

import http.server
import threading

import pytest

from test_object_lock import LockedTier


def start_gateway(testbed, status_code):
    """Answers every GET as a reverse proxy without a backend does. Returns its address."""
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            body = b"no backend\n"
            self.send_response(status_code)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *arguments):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
    testbed.callback(server.server_close)
    testbed.callback(server.shutdown)
    return f"127.0.0.1:{server.server_port}"


@pytest.mark.parametrize("has_trigger", [False, True])
def test_locked_version_stays_after_a_gateway_error(testbed, s3, has_trigger):
    """X15: a response without an S3 error code does not show that the bucket has no locks."""
    locked = LockedTier(testbed, s3)
    [upload] = locked.export_files({"clip": 10})
    locked.set_hold(upload, "ON")
    store_address = s3.address
    gateway_addresses = [start_gateway(testbed, 404 if has_trigger else 503)]

    def route_request(method, path):
        has_fault = "?object-lock=" in path and gateway_addresses
        s3.address = gateway_addresses.pop() if has_fault else store_address
        return False

    locked.proxy.is_denied = route_request
    result = locked.remove_upload(upload)
    assert result.returncode != 0 and not gateway_addresses, result.stderr
    assert locked.get_exit_code(upload) != 3, result.stderr
