"""An HTTP proxy before a real S3 server, so that a test can act between two of its requests."""

import contextlib
import http.client
import http.server
import threading
from collections.abc import Callable
from typing import Any

from harness.export_targets import S3Target

ACCESS_DENIED = b"<Error><Code>AccessDenied</Code><Message>Access Denied</Message></Error>"


class S3Proxy:
    """The hooks receive the method and the path with its query.

    A request for which `is_denied` returns true gets status 403. `before_response` runs once the
    server has applied a request.
    """

    def __init__(self, target: S3Target) -> None:
        self.is_denied: Callable[[str, str], bool] = lambda method, path: False
        self.before_response: Callable[[str, str], None] = lambda method, path: None
        proxy = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def forward_request(self) -> None:
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                status, headers = 403, [("Content-Length", str(len(ACCESS_DENIED)))]
                content = ACCESS_DENIED
                if not proxy.is_denied(self.command, self.path):
                    connection = http.client.HTTPConnection(target.address)
                    # The server refuses a conditional PUT before it has read the body.
                    with contextlib.suppress(BrokenPipeError, ConnectionResetError):
                        connection.request(self.command, self.path, body, dict(self.headers))
                    response = connection.getresponse()
                    status, headers, content = (response.status, response.getheaders(),
                                                response.read())
                    connection.close()
                    proxy.before_response(self.command, self.path)
                self.send_response_only(status)
                for name, value in headers:
                    if name.lower() != "transfer-encoding":
                        self.send_header(name, value)
                self.send_header("Connection", "close")
                self.end_headers()
                self.wfile.write(b"" if self.command == "HEAD" else content)

            do_DELETE = do_GET = do_HEAD = do_POST = do_PUT = forward_request

            def log_message(self, *arguments: Any) -> None:
                pass

        class ProxyServer(http.server.ThreadingHTTPServer):
            request_queue_size = 1024

        server = ProxyServer(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        target.testbed.callback(server.server_close)
        target.testbed.callback(server.shutdown)
