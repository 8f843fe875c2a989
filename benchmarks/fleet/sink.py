"""An S3 endpoint that checks each exported object against the SHA-256 in its key.

It remembers every object's size and ETag, but the content of few, so it needs no disk. Several
sinks form one bucket: each asks the others about a key that it lacks. It checks no signature.
"""

import base64
import contextlib
import dataclasses
import hashlib
import http.client
import http.server
import itertools
import json
import re
import threading
import urllib.parse
from collections.abc import Iterator
from typing import Any
from xml.sax.saxutils import escape, unescape


@dataclasses.dataclass
class StoredObject:
    size: int
    etag: str
    content: bytes | None


@dataclasses.dataclass
class Response:
    status: int
    body: bytes = b""
    headers: dict[str, str] = dataclasses.field(default_factory=dict)


def format_xml(root: str, **fields: object) -> bytes:
    children = "".join(f"<{name}>{value}</{name}>" for name, value in fields.items())
    return f"<{root}>{children}</{root}>".encode()


def find_content_hash(key: str) -> str | None:
    """None for the keys of manifests and of partial uploads."""
    match = re.search(r"@([0-9a-f]{64})", key)
    return match[1] if match and ".partial" not in key else None


class Sink(http.server.ThreadingHTTPServer):
    """Prints one JSON line per file. Keeps the content of those with `kept_text` in their key."""

    request_queue_size = 1024

    def __init__(self, address: tuple[str, int], kept_text: str, peers: list[str]) -> None:
        super().__init__(address, SinkHandler)
        self.objects: dict[str, StoredObject] = {}
        self.parts: dict[str, dict[int, bytes]] = {}
        self.upload_ids = itertools.count()
        self.peers = [peer for peer in peers if peer != f"{address[0]}:{address[1]}"]
        self._kept_text = kept_text
        self._lock = threading.Lock()

    def store_object(self, key: str, content: bytes, may_replace: bool) -> bytes | None:
        """Returns the content's SHA-256, or None if the key exists and `may_replace` is false."""
        digest = hashlib.sha256(content).digest()
        expected_hash = find_content_hash(key)
        is_kept = expected_hash is None or self._kept_text in key
        with self._lock:
            if key in self.objects and not may_replace:
                return None
            self.objects[key] = StoredObject(len(content), f'"{digest.hex()[:32]}"',
                                             content if is_kept else None)
            if expected_hash:
                print(json.dumps({"event": "object", "key": key, "size": len(content),
                                  "is_intact": digest.hex() == expected_hash}), flush=True)
        return digest


class SinkHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: Sink

    def do_PUT(self) -> None:
        key, query, body = self._read_request()
        if "uploadId" in query:
            self.server.parts[query["uploadId"]][int(query["partNumber"])] = body
            digest: bytes | None = hashlib.sha256(body).digest()
        else:
            digest = self.server.store_object(key, body, "If-None-Match" not in self.headers)
        self._send_response(Response(412) if digest is None else Response(200, headers={
            "ETag": f'"{digest.hex()[:32]}"',
            "x-amz-checksum-sha256": base64.b64encode(digest).decode()}))

    def do_POST(self) -> None:
        key, query, _ = self._read_request()
        if "uploadId" not in query:
            upload_id = str(next(self.server.upload_ids))
            self.server.parts[upload_id] = {}
            return self._send_response(Response(200, format_xml("Result", UploadId=upload_id)))
        parts = [part for _, part in sorted(self.server.parts.pop(query["uploadId"]).items())]
        if not self.server.store_object(key, b"".join(parts), "If-None-Match" not in self.headers):
            return self._send_response(Response(412))
        composite = hashlib.sha256(b"".join(hashlib.sha256(part).digest() for part in parts))
        self._send_response(Response(200, format_xml(
            "Result", ETag=self.server.objects[key].etag,
            ChecksumSHA256=base64.b64encode(composite.digest()).decode())))

    def do_DELETE(self) -> None:
        key, query, _ = self._read_request()
        if "uploadId" in query:
            self.server.parts.pop(query["uploadId"], None)
        else:
            self.server.objects.pop(key, None)
            list(self._forward_to_peers())
        self._send_response(Response(204))

    def do_GET(self) -> None:
        key, query, _ = self._read_request()
        if "versions" in query:
            return self._send_response(Response(501, format_xml("Error", Code="NotImplemented")))
        self._send_response(self._read_object(key) if key else self._list_objects(query))

    do_HEAD = do_GET

    def log_request(self, *arguments: Any) -> None:
        """Logs nothing."""

    def _read_object(self, key: str) -> Response:
        stored = self.server.objects.get(key)
        if stored is None:
            return next((reply for reply in self._forward_to_peers() if reply.status != 404),
                        Response(404, format_xml("Error", Code="NoSuchKey")))
        headers = {"ETag": stored.etag}
        if self.command == "HEAD":
            return Response(200, headers=headers | {"Content-Length": str(stored.size)})
        if stored.content is None:
            return Response(403, format_xml("Error", Code="InvalidObjectState"))
        byte_range = re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", ""))
        if not byte_range:
            return Response(200, stored.content, headers)
        first, last = int(byte_range[1]), min(int(byte_range[2]), stored.size - 1)
        return Response(206, stored.content[first:last + 1],
                        headers | {"Content-Range": f"bytes {first}-{last}/{stored.size}"})

    def _list_objects(self, query: dict[str, str]) -> Response:
        keys = {key for key in list(self.server.objects)
                if key.startswith(query.get("prefix", "")) and key > query.get("start-after", "")}
        for reply in self._forward_to_peers():
            keys.update(map(unescape, re.findall("<Key>(.*?)</Key>", reply.body.decode())))
        entries = b"".join(format_xml("Contents", Key=escape(key)) for key in sorted(keys))
        return Response(200, b"<ListBucketResult>%s</ListBucketResult>" % entries)

    def _forward_to_peers(self) -> Iterator[Response]:
        headers = {"Via": "sink", "Range": self.headers.get("Range", "")}
        for peer in [] if "Via" in self.headers else self.server.peers:
            with contextlib.closing(http.client.HTTPConnection(peer)) as connection:
                connection.request(self.command, self.path, headers=headers)
                reply = connection.getresponse()
                yield Response(reply.status, reply.read(), dict(reply.getheaders()))

    def _read_request(self) -> tuple[str, dict[str, str], bytes]:
        """Returns the key without the bucket, the query and the body."""
        url = urllib.parse.urlsplit(self.path)
        expected_size = int(self.headers.get("Content-Length", 0))
        body = self.rfile.read(expected_size)
        if len(body) < expected_size:  # S3 stores nothing of an interrupted request either.
            raise ConnectionError(f"the body ended after {len(body)} of {expected_size} bytes")
        return (urllib.parse.unquote(url.path[1:].partition("/")[2]),
                dict(urllib.parse.parse_qsl(url.query, keep_blank_values=True)), body)

    def _send_response(self, response: Response) -> None:
        self.send_response_only(response.status)
        for name, value in ({"Content-Length": str(len(response.body))} | response.headers).items():
            self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(response.body)
