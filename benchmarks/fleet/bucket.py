"""The objects that all sinks of a run share, in one Redis server."""

from typing import NamedTuple, cast

import redis  # type: ignore[import]

CONNECTION_COUNT = 16
PAGE_SIZE = 1000
# ARGV: the key, its fields, and the required ETag: "" for none, "*" for any state.
STORE_SCRIPT = """
local name = 'object:' .. ARGV[1]
if ARGV[6] ~= '*' and (redis.call('HGET', name, 'etag') or '') ~= ARGV[6] then return 0 end
redis.call('HSET', name, 'size', ARGV[2], 'etag', ARGV[3], 'content', ARGV[4], 'holder', ARGV[5])
redis.call('ZADD', 'keys', 0, ARGV[1])
return 1
"""
# ARGV: the bounds of the keys, and the largest number of rows.
LIST_SCRIPT = """
local rows = {}
local keys = redis.call('ZRANGEBYLEX', 'keys', ARGV[1], ARGV[2], 'LIMIT', 0, ARGV[3])
for index, key in ipairs(keys) do
  rows[index] = {key, unpack(redis.call('HMGET', 'object:' .. key, 'size', 'etag'))}
end
return rows
"""
ABSENT, ANY_STATE = "", "*"


class StoredObject(NamedTuple):
    size: int
    etag: str
    content: bytes  # Empty if there is a holder.
    holder: str  # The address of the sink that has the content in its memory, or empty.


class Bucket:
    def __init__(self, host: str, port: int) -> None:
        self._client = redis.Redis(connection_pool=redis.BlockingConnectionPool(
            host=host, port=port, max_connections=CONNECTION_COUNT, timeout=None))
        self._store_script = self._client.register_script(STORE_SCRIPT)
        self._list_script = self._client.register_script(LIST_SCRIPT)

    def store_object(self, key: str, stored: StoredObject, required_etag: str) -> bool:
        """Returns False unless the key has `required_etag`, which may be ABSENT or ANY_STATE."""
        return bool(self._store_script(args=[key, *stored, required_etag]))

    def find_object(self, key: str) -> StoredObject | None:
        size, etag, content, holder = cast(
            list[bytes], self._client.hmget(f"object:{key}", StoredObject._fields))
        return StoredObject(int(size), etag.decode(), content, holder.decode()) if etag else None

    def delete_object(self, key: str) -> None:
        self._client.pipeline().delete(f"object:{key}").zrem("keys", key).execute()

    def list_objects(self, prefix: str, start_after: str) -> list[tuple[str, int, str]]:
        """Returns the key, size and ETag of up to PAGE_SIZE objects, in order."""
        lower_bound = f"({start_after}" if start_after >= prefix else f"[{prefix}"
        rows = self._list_script(args=[lower_bound, b"(%s\xff" % prefix.encode(), PAGE_SIZE])
        return [(key.decode(), int(size), etag.decode()) for key, size, etag in rows]
