"""A bucket and a webhook receiver in this process, whose requests can be delayed and refused."""

import asyncio
import base64
import collections
import hashlib
import itertools
import json
import threading
import urllib.parse
from collections.abc import Callable
from dataclasses import dataclass, field
from xml.sax.saxutils import escape

from harness.processes import Event
from harness.testbed import Testbed

BUCKET_PATH = "/uploads/"
WEBHOOK_PATH = "/events"
STATIC_CREDENTIALS = 'access_key_id = "stub"\nsecret_access_key = "stub-secret"\n'
BUFFER_SIZE = 1 << 20


@dataclass
class Request:
    method: str
    key: str  # WEBHOOK_PATH for an event.
    query: dict[str, str]
    headers: dict[str, str]  # By lowercase name.
    body: bytes


@dataclass
class Response:
    status: int = 200
    body: bytes | memoryview = b""
    headers: dict[str, str] = field(default_factory=dict)


@dataclass
class StoredObject:
    content: bytes
    digest: bytes  # As in S3: of the parts' digests, for a multipart upload.

    def get_etag(self) -> str:
        return f'"{self.digest.hex()[:32]}"'


def make_error(status: int, code: str) -> Response:
    return Response(status, f"<Error><Code>{code}</Code></Error>".encode())


class S3Stub:
    """Checks checksums and conditions as S3 does, but no signature.

    `intercept_request` may return a response that replaces the normal one. With
    `discards_content`, it keeps only the digest of a truck's object that one PUT has written.
    """

    def __init__(self, testbed: Testbed, echoes_checksums: bool = True) -> None:
        self.objects: dict[str, StoredObject] = {}
        self.events: list[Event] = []
        self.request_counts: collections.Counter[str] = collections.Counter()
        self.received_bytes = self.sent_bytes = 0
        self.intercept_request: Callable[[Request], Response | None] = lambda request: None
        self.get_delay_s: Callable[[Request], float] = lambda request: 0
        self.response_bytes_per_second: int | None = None  # Of each later response.
        self.discards_content = False
        self._echoes_checksums = echoes_checksums
        self._uploads: dict[str, dict[int, StoredObject]] = {}
        self._upload_ids = itertools.count()
        self._loop = asyncio.new_event_loop()
        self._server = self._loop.run_until_complete(asyncio.start_server(
            self._serve_connection, "127.0.0.1", 0, backlog=2048, limit=BUFFER_SIZE))
        self.url = f"http://127.0.0.1:{self._server.sockets[0].getsockname()[1]}"
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()
        testbed.callback(self._stop_server)

    def get_config(self, credentials: str = STATIC_CREDENTIALS) -> str:
        return f'[export.s3]\nendpoint = "{self.url}"\nbucket = "uploads"\n{credentials}'

    def get_webhook_config(self) -> str:
        return f'[export.webhook]\nurl = "{self.url}{WEBHOOK_PATH}"\n'

    def list_keys(self) -> list[str]:
        """Sorted, and without the manifests."""
        return sorted(key for key in list(self.objects) if not key.startswith(".haul/"))

    def fetch_sha256(self, key: str) -> str:
        stored = self.objects[key]
        return hashlib.sha256(stored.content).hexdigest() if stored.content else stored.digest.hex()

    def _stop_server(self) -> None:
        async def cancel_connections() -> None:
            self._server.close()
            tasks = asyncio.all_tasks() - {asyncio.current_task()}
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
        asyncio.run_coroutine_threadsafe(cancel_connections(), self._loop).result()
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    async def _serve_connection(self, reader: asyncio.StreamReader,
                                writer: asyncio.StreamWriter) -> None:
        try:
            while True:
                request = await self._read_request(reader, writer)
                self.request_counts[request.method] += 1
                self.received_bytes += len(request.body)
                await asyncio.sleep(self.get_delay_s(request))
                response = self.intercept_request(request)
                if response is None and ("uploadId" in request.query
                                         or len(request.body) > BUFFER_SIZE):
                    response = await asyncio.to_thread(self._answer_request, request)
                await self._send_response(writer, request,
                                          response or self._answer_request(request))
        except (asyncio.IncompleteReadError, ConnectionError):
            pass
        finally:
            writer.close()

    async def _read_request(self, reader: asyncio.StreamReader,
                            writer: asyncio.StreamWriter) -> Request:
        first_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().rstrip().split("\r\n")
        method, target, _ = first_line.split()
        path, _, query = target.partition("?")
        headers = {name.lower(): value for name, value in (line.split(": ", 1) for line in lines)}
        if "expect" in headers:
            writer.write(b"HTTP/1.1 100 Continue\r\n\r\n")
        chunks, unread_size = [], int(headers.get("content-length", 0))
        while unread_size > 0:
            chunks.append(await reader.readexactly(min(unread_size, BUFFER_SIZE)))
            unread_size -= len(chunks[-1])
        return Request(method, urllib.parse.unquote(path).removeprefix(BUCKET_PATH),
                       dict(urllib.parse.parse_qsl(query, keep_blank_values=True)), headers,
                       b"".join(chunks))

    async def _send_response(self, writer: asyncio.StreamWriter, request: Request,
                             response: Response) -> None:
        headers = {"Content-Length": str(len(response.body))} | response.headers
        lines = [f"HTTP/1.1 {response.status} Status", *map(": ".join, headers.items()), "\r\n"]
        writer.write("\r\n".join(lines).encode())
        body = memoryview(b"" if request.method == "HEAD" else response.body)
        self.sent_bytes += len(body)
        rate = self.response_bytes_per_second
        chunk_size = rate or BUFFER_SIZE
        for offset in range(0, len(body), chunk_size):
            if offset > 0 and rate:
                await asyncio.sleep(1)
            writer.write(body[offset:offset + chunk_size])
            await writer.drain()

    def _answer_request(self, request: Request) -> Response:
        if request.key == WEBHOOK_PATH:
            self.events.append(json.loads(request.body))
            return Response()
        if not request.key and "uploads" in request.query:
            return Response(body=b"<ListMultipartUploadsResult/>")
        if not request.key and "versions" in request.query:
            return Response(body=b"<ListVersionsResult/>")
        if not request.key and "object-lock" in request.query:
            return make_error(404, "ObjectLockConfigurationNotFoundError")
        if not request.key:
            return self._list_objects(request.query)
        if "uploads" in request.query:
            upload_id = str(next(self._upload_ids))
            self._uploads[upload_id] = {}
            return Response(body=f"<Result><UploadId>{upload_id}</UploadId></Result>".encode())
        if "uploadId" in request.query and request.query["uploadId"] not in self._uploads:
            return make_error(404, "NoSuchUpload")
        if request.method != "DELETE":
            is_read = request.method in ("GET", "HEAD")
            return self._read_object(request) if is_read else self._write_object(request)
        if "uploadId" in request.query:
            del self._uploads[request.query["uploadId"]]
        else:
            self.objects.pop(request.key, None)
        return Response(204)

    def _list_objects(self, query: dict[str, str]) -> Response:
        keys = sorted(key for key in list(self.objects)
                      if key.startswith(query["prefix"]) and key > query.get("start-after", ""))
        # S3 may send fewer keys than were requested, or none: every other page is empty.
        page = keys[:max(2, len(keys) // 8)] if "continuation-token" in query else []
        contents = "".join(f"<Contents><Key>{escape(key)}</Key></Contents>" for key in page)
        return Response(body=(
            f"<ListBucketResult><IsTruncated>{json.dumps(page != keys)}</IsTruncated>{contents}"
            "<NextContinuationToken>next</NextContinuationToken></ListBucketResult>").encode())

    def _write_object(self, request: Request) -> Response:
        existing = self.objects.get(request.key)
        etag = existing.get_etag() if existing else None
        if (request.headers.get("if-match", etag) != etag
                or (existing and "if-none-match" in request.headers)):
            return make_error(412, "PreconditionFailed")
        if request.method == "POST":
            return self._complete_upload(request)
        stored = StoredObject(request.body, hashlib.sha256(request.body).digest())
        if request.headers["x-amz-content-sha256"] != stored.digest.hex():
            return make_error(400, "XAmzContentSHA256Mismatch")
        if "partNumber" in request.query:
            self._uploads[request.query["uploadId"]][int(request.query["partNumber"])] = stored
        elif self.discards_content and not request.key.startswith("."):
            self.objects[request.key] = StoredObject(b"", stored.digest)
        else:
            self.objects[request.key] = stored
        return Response(headers={"ETag": stored.get_etag(),
                                 "x-amz-checksum-sha256": self._format_checksum(stored)})

    def _complete_upload(self, request: Request) -> Response:
        parts = [part for _, part in sorted(self._uploads.pop(request.query["uploadId"]).items())]
        stored = self.objects[request.key] = StoredObject(
            b"".join(part.content for part in parts),
            hashlib.sha256(b"".join(part.digest for part in parts)).digest())
        checksum = f"<ChecksumSHA256>{self._format_checksum(stored)}</ChecksumSHA256>"
        return Response(200, f"<R><ETag>{stored.get_etag()}</ETag>{checksum}</R>".encode())

    def _format_checksum(self, stored: StoredObject) -> str:
        return base64.b64encode(stored.digest).decode() if self._echoes_checksums else ""

    def _read_object(self, request: Request) -> Response:
        stored = self.objects.get(request.key)
        if stored is None:
            return make_error(404, "NoSuchKey")
        headers, size = {"ETag": stored.get_etag()}, len(stored.content)
        if "range" not in request.headers:
            return Response(200, stored.content, headers)
        first, last = map(int, request.headers["range"].removeprefix("bytes=").split("-"))
        if first >= size:
            return make_error(416, "InvalidRange")
        headers["Content-Range"] = f"bytes {first}-{min(last, size - 1)}/{size}"
        return Response(206, memoryview(stored.content)[first:last + 1], headers)
