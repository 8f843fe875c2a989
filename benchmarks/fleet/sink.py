"""An S3 endpoint that checks each exported object against the SHA-256 in its key.

Every object's size and ETag go to the bucket that all sinks share. A file's content stays in the
memory of the sink that received it, and the others fetch it from there.
It checks no signature.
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
import time
import urllib.parse
from typing import Any
from xml.sax.saxutils import escape

from fleet.bucket import ABSENT, ANY_STATE, PAGE_SIZE, Bucket, StoredObject


@dataclasses.dataclass
class Response:
    status: int
    body: bytes = b""
    headers: dict[str, str] = dataclasses.field(default_factory=dict)


def format_xml(root: str, **fields: object) -> bytes:
    children = "".join(f"<{name}>{value}</{name}>" for name, value in fields.items())
    return f"<{root}>{children}</{root}>".encode()


def format_etag(digest: bytes) -> str:
    return f'"{digest.hex()[:32]}"'


def find_content_hash(key: str) -> str | None:
    """None for the keys of manifests and of partial uploads."""
    match = re.search(r"@([0-9a-f]{64})", key)
    return match[1] if match and ".partial" not in key else None


class Sink(http.server.ThreadingHTTPServer):
    """Prints one JSON line per file. Files with `kept_text` in their key outlive the sink."""

    request_queue_size = 1024

    def __init__(self, host: str, port: int, kept_text: str, bucket: Bucket) -> None:
        super().__init__(("", port), SinkHandler)
        self.address = f"{host}:{port}"
        self.contents: dict[str, bytes] = {}  # By ETag.
        self.bucket = bucket
        self.parts: dict[str, dict[int, bytes]] = {}
        self.upload_ids = itertools.count()
        self._kept_text = kept_text
        self._output_lock = threading.Lock()

    def store_object(self, key: str, content: bytes, required_etag: str) -> bytes | None:
        """Returns the content's SHA-256, or None if the key lacks `required_etag`."""
        digest = hashlib.sha256(content).digest()
        expected_hash = find_content_hash(key)
        stored = StoredObject(len(content), format_etag(digest), content, "")
        if expected_hash and self._kept_text not in key:
            self.contents[stored.etag] = content
            stored = stored._replace(content=b"", holder=self.address)
        if not self.bucket.store_object(key, stored, required_etag):
            return None
        if expected_hash:
            with self._output_lock:
                print(json.dumps({"event": "object", "key": key, "size": len(content),
                                  "is_intact": digest.hex() == expected_hash,
                                  "unix_s": round(time.time(), 2)}), flush=True)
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
            digest = self.server.store_object(key, body, self._get_required_etag())
        self._send_response(Response(412) if digest is None else Response(200, headers={
            "ETag": format_etag(digest),
            "x-amz-checksum-sha256": base64.b64encode(digest).decode()}))

    def do_POST(self) -> None:
        key, query, _ = self._read_request()
        if "uploadId" not in query:
            upload_id = str(next(self.server.upload_ids))
            self.server.parts[upload_id] = {}
            return self._send_response(Response(200, format_xml("Result", UploadId=upload_id)))
        parts = [part for _, part in sorted(self.server.parts.pop(query["uploadId"]).items())]
        digest = self.server.store_object(key, b"".join(parts), self._get_required_etag())
        if digest is None:
            return self._send_response(Response(412))
        composite = hashlib.sha256(b"".join(hashlib.sha256(part).digest() for part in parts))
        self._send_response(Response(200, format_xml(
            "Result", ETag=format_etag(digest),
            ChecksumSHA256=base64.b64encode(composite.digest()).decode())))

    def do_DELETE(self) -> None:
        key, query, _ = self._read_request()
        if "uploadId" in query:
            self.server.parts.pop(query["uploadId"], None)
        else:
            self.server.bucket.delete_object(key)
        self._send_response(Response(204))

    def do_GET(self) -> None:
        key, query, _ = self._read_request()
        if "object-lock" in query:
            return self._send_response(Response(404, format_xml(
                "Error", Code="ObjectLockConfigurationNotFoundError")))
        if "versions" in query:
            return self._send_response(Response(501, format_xml("Error", Code="NotImplemented")))
        if "uploads" in query:
            return self._send_response(Response(200, format_xml("ListMultipartUploadsResult")))
        self._send_response(self._read_object(key) if key else self._list_objects(query))

    do_HEAD = do_GET

    def log_request(self, *arguments: Any) -> None:
        """Logs nothing."""

    def _get_required_etag(self) -> str:
        if "If-None-Match" in self.headers:
            return ABSENT
        return self.headers.get("If-Match", ANY_STATE)

    def _read_object(self, key: str) -> Response:
        stored = self.server.bucket.find_object(key)
        if stored is None:
            return Response(404, format_xml("Error", Code="NoSuchKey"))
        headers = {"ETag": stored.etag}
        if self.command == "HEAD":
            return Response(200, headers=headers | {"Content-Length": str(stored.size)})
        if stored.holder not in ("", self.server.address):
            return self._forward_request(stored.holder)
        content = self.server.contents[stored.etag] if stored.holder else stored.content
        byte_range = re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", ""))
        if not byte_range:
            return Response(200, content, headers)
        first, last = int(byte_range[1]), min(int(byte_range[2]), stored.size - 1)
        return Response(206, content[first:last + 1],
                        headers | {"Content-Range": f"bytes {first}-{last}/{stored.size}"})

    def _forward_request(self, address: str) -> Response:
        with contextlib.closing(http.client.HTTPConnection(address)) as connection:
            connection.request("GET", self.path, headers={"Range": self.headers.get("Range", "")})
            reply = connection.getresponse()
            return Response(reply.status, reply.read(), dict(reply.getheaders()))

    def _list_objects(self, query: dict[str, str]) -> Response:
        rows = self.server.bucket.list_objects(
            query.get("prefix", ""), query.get("continuation-token", query.get("start-after", "")))
        entries = "".join(format_xml("Contents", Key=escape(key), Size=size, ETag=etag).decode()
                          for key, size, etag in rows)
        if len(rows) == PAGE_SIZE:
            entries += ("<IsTruncated>true</IsTruncated>"
                        f"<NextContinuationToken>{escape(rows[-1][0])}</NextContinuationToken>")
        return Response(200, f"<ListBucketResult>{entries}</ListBucketResult>".encode())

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
