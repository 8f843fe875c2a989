"""An S3 endpoint that checks each exported object against the SHA-256 in its key.

It keeps an object only until the exporter has had time to read it back, so it needs no disk. It
checks no signature, and answers the one-byte read before an eviction for any key, because another
sink may have received that object.
"""

import collections
import contextlib
import hashlib
import http.client
import http.server
import itertools
import json
import re
import threading
import urllib.parse
from typing import Any

MAX_KEPT_BYTES = 2 << 30


class Sink(http.server.ThreadingHTTPServer):
    """Prints one JSON line per object.

    Never discards one whose key contains `kept_text`, and asks the `peers` for such an object.
    """

    request_queue_size = 1024

    def __init__(self, address: tuple[str, int], kept_text: str, peers: list[str]) -> None:
        super().__init__(address, SinkHandler)
        self.objects: dict[str, bytes] = {}
        self.parts: dict[str, list[bytes]] = collections.defaultdict(list)
        self.upload_ids = itertools.count()
        self._kept_text = kept_text
        self._peers = peers
        self._discard_queue: collections.deque[tuple[str, int]] = collections.deque()
        self._queued_bytes = 0
        self._lock = threading.Lock()

    def fetch_kept_object(self, key: str) -> bytes | None:
        for peer in self._peers if self._kept_text in key else []:
            with contextlib.closing(http.client.HTTPConnection(peer)) as connection:
                connection.request("GET", urllib.parse.quote(key), headers={"Via": "sink"})
                if (response := connection.getresponse()).status == 200:
                    return response.read()
        return None

    def store_object(self, key: str, content: bytes) -> None:
        expected = re.search(r"@([0-9a-f]{64})", key)
        if not expected:  # A manifest.
            return
        is_intact = hashlib.sha256(content).hexdigest() == expected[1]
        with self._lock:
            print(json.dumps({"event": "object", "key": key, "size": len(content),
                              "is_intact": is_intact}), flush=True)
            self.objects[key] = content
            if self._kept_text not in key:
                self._discard_queue.append((key, len(content)))
                self._queued_bytes += len(content)
            while self._queued_bytes > MAX_KEPT_BYTES:
                oldest_key, size = self._discard_queue.popleft()
                self.objects.pop(oldest_key, None)
                self._queued_bytes -= size


class SinkHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: Sink

    def do_PUT(self) -> None:
        key, upload_id, body = self._read_request()
        if upload_id:
            self.server.parts[upload_id].append(body)
        else:
            self.server.store_object(key, body)
        self._send_response(200)

    def do_POST(self) -> None:
        key, upload_id, _ = self._read_request()
        if upload_id:
            self.server.store_object(key, b"".join(self.server.parts.pop(upload_id)))
        self._send_response(
            200, b"<Result><UploadId>%d</UploadId></Result>" % next(self.server.upload_ids))

    def do_DELETE(self) -> None:
        self.server.parts.pop(self._read_request()[1], None)
        self._send_response(200)

    def do_GET(self) -> None:
        key = self._read_request()[0]
        content = self.server.objects.get(key)
        if content is None and "Via" not in self.headers:
            content = self.server.fetch_kept_object(key)
        byte_range = re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", ""))
        if content is not None and byte_range:
            self._send_response(206, content[int(byte_range[1]):int(byte_range[2]) + 1])
        elif content is not None:
            self._send_response(200, content)
        elif byte_range and byte_range[1] == byte_range[2]:
            self._send_response(206, b"\0")
        else:
            self._send_response(503)

    def log_request(self, *arguments: Any) -> None:
        """Logs nothing."""

    def _read_request(self) -> tuple[str, str, bytes]:
        """Returns the key, the upload id and the body."""
        url = urllib.parse.urlsplit(self.path)
        expected_size = int(self.headers.get("Content-Length", 0))
        body = self.rfile.read(expected_size)
        if len(body) < expected_size:  # S3 stores nothing of an interrupted request either.
            raise ConnectionError(f"the body ended after {len(body)} of {expected_size} bytes")
        return urllib.parse.unquote(url.path), url.query.partition("uploadId=")[2], body

    def _send_response(self, status: int, body: bytes = b"") -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("ETag", '"0"')
        self.end_headers()
        self.wfile.write(body)
