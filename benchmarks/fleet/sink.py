"""An S3 endpoint that checks each exported object against the SHA-256 in its key.

It keeps only the size of most objects, so it needs no disk. It checks no signature or condition,
and lists no object.
"""

import base64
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

OWNER_KEY_SUFFIX = "/.haul/cluster-id"


def encode_checksum(content: bytes) -> bytes:
    return base64.b64encode(hashlib.sha256(content).digest())


class Sink(http.server.ThreadingHTTPServer):
    """Prints one JSON line per object.

    Keeps the content of those whose key contains `kept_text`, and asks the `peers` for an object
    that it has not received.
    """

    request_queue_size = 1024

    def __init__(self, address: tuple[str, int], kept_text: str, peers: list[str]) -> None:
        super().__init__(address, SinkHandler)
        self.objects: dict[str, bytes] = {}
        self.sizes: dict[str, int] = {}
        self.parts: dict[str, dict[int, bytes]] = collections.defaultdict(dict)
        self.upload_ids = itertools.count()
        self._kept_text = kept_text
        self._peers = peers
        self._lock = threading.Lock()

    def query_peers(self, method: str, key: str) -> tuple[int, bytes] | None:
        """Returns the object's size, and its content for a GET."""
        for peer in self._peers if method == "HEAD" or self._kept_text in key else []:
            with contextlib.closing(http.client.HTTPConnection(peer)) as connection:
                connection.request(method, urllib.parse.quote(key), headers={"Via": "sink"})
                if (response := connection.getresponse()).status == 200:
                    return int(response.headers["Content-Length"]), response.read()
        return None

    def store_object(self, key: str, content: bytes) -> None:
        if key.endswith(OWNER_KEY_SUFFIX) or self._kept_text in key:
            self.objects[key] = content
        expected = re.search(r"@([0-9a-f]{64})", key)
        if not expected:  # A manifest.
            return
        self.sizes[key] = len(content)
        is_intact = hashlib.sha256(content).hexdigest() == expected[1]
        with self._lock:
            print(json.dumps({"event": "object", "key": key, "size": len(content),
                              "is_intact": is_intact}), flush=True)


class SinkHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: Sink

    def do_PUT(self) -> None:
        key, query, body = self._read_request()
        if "uploadId" in query:
            self.server.parts[query["uploadId"]][int(query["partNumber"])] = body
        else:
            self.server.store_object(key, body)
        self._send_response(200, headers={"x-amz-checksum-sha256": encode_checksum(body).decode()})

    def do_POST(self) -> None:
        key, query, _ = self._read_request()
        if "uploadId" in query:
            parts = [part for _, part in sorted(self.server.parts.pop(query["uploadId"]).items())]
            self.server.store_object(key, b"".join(parts))
            checksum = encode_checksum(b"".join(hashlib.sha256(part).digest() for part in parts))
            result = b'<ETag>"0"</ETag><ChecksumSHA256>%s</ChecksumSHA256>' % checksum
        else:
            result = b"<UploadId>%d</UploadId>" % next(self.server.upload_ids)
        self._send_response(200, b"<Result>%s</Result>" % result)

    def do_DELETE(self) -> None:
        self.server.parts.pop(self._read_request()[1].get("uploadId", ""), None)
        self._send_response(200)

    def do_HEAD(self) -> None:
        key = self._read_request()[0]
        size = self.server.sizes.get(key)
        if size is None and (peer_object := self._query_peers(key)):
            size = peer_object[0]
        self._send_response(404 if size is None else 200, b"", {"Content-Length": str(size or 0)})

    def do_GET(self) -> None:
        key, query, _ = self._read_request()
        content = self.server.objects.get(key)
        if content is None and (peer_object := self._query_peers(key)):
            content = peer_object[1]
        byte_range = re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", ""))
        if "list-type" in query:
            self._send_response(200, b"<ListBucketResult/>")
        elif content is not None and byte_range:
            first, last = int(byte_range[1]), min(int(byte_range[2]), len(content) - 1)
            self._send_response(206, content[first:last + 1],
                                {"Content-Range": f"bytes {first}-{last}/{len(content)}"})
        elif content is not None:
            self._send_response(200, content)
        elif key in self.server.sizes:
            self._send_response(403, b"<Error><Code>InvalidObjectState</Code></Error>")
        else:
            self._send_response(404, b"<Error><Code>NoSuchKey</Code></Error>")

    def log_request(self, *arguments: Any) -> None:
        """Logs nothing."""

    def _query_peers(self, key: str) -> tuple[int, bytes] | None:
        return None if "Via" in self.headers else self.server.query_peers(self.command, key)

    def _read_request(self) -> tuple[str, dict[str, str], bytes]:
        """Returns the key, the query and the body."""
        url = urllib.parse.urlsplit(self.path)
        expected_size = int(self.headers.get("Content-Length", 0))
        body = self.rfile.read(expected_size)
        if len(body) < expected_size:  # S3 stores nothing of an interrupted request either.
            raise ConnectionError(f"the body ended after {len(body)} of {expected_size} bytes")
        return urllib.parse.unquote(url.path), dict(urllib.parse.parse_qsl(url.query)), body

    def _send_response(self, status: int, body: bytes = b"",
                       headers: dict[str, str] | None = None) -> None:
        self.send_response(status)
        default_headers = {"Content-Length": str(len(body)), "ETag": '"0"'}
        for name, value in (default_headers | (headers or {})).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)
