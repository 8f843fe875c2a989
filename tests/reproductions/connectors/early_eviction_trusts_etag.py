"""P8, X3 (RS3): a copy is evicted only on current evidence of an intact object.

Steps: a server with `evict = false` exports clip through a proxy in front of MinIO. The proxy then
emulates corruption under the same ETag: it flips a bit in each GET of that object until the object
is written again. The server restarts with `evict = true`, within 10 minutes of the completion.
Expected: it rewrites the object before the eviction. Actual: it evicts, and get of clip fails.
Control: the proxy flips no bit.
"""
import urllib.parse

from harness import (BUCKET, Minio, Server, Violation, forward_request, make_content,
                     require_condition, run_script, start_http_server)

corrupt_paths = set()


def handle_request(request):
    status, headers, body = forward_request(request)
    path = urllib.parse.unquote(request.path.split("?")[0])
    if status < 300 and path in corrupt_paths:
        if request.command == "PUT":
            corrupt_paths.discard(path)
        elif request.command == "GET":
            body = bytes([body[0] ^ 1]) + body[1:]
    return status, headers, body


def main(is_control):
    minio, url = Minio(), start_http_server(handle_request)
    server = Server().start(minio.get_config("evict = false", url=url)).require_readiness()
    content = make_content(1)
    server.send_files({"clip": content})
    require_condition(lambda: server.list_uploads()[0].get("export_key"), "the export")
    export_key = server.list_uploads()[0]["export_key"]
    server.stop()
    if not is_control:
        corrupt_paths.add(f"/{BUCKET}/{export_key}")
    server.start(minio.get_config("evict = true", url=url)).require_readiness()
    server.require_eviction()
    result = server.get_file("clip")
    if result.returncode != 0 or result.stdout != content:
        raise Violation(f"after the eviction, get exits {result.returncode}: {result.stderr}")
    return "get returns clip after the eviction"


run_script(main)
