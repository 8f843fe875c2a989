"""P9: with `concurrency = 2`, one truck whose PUTs stall still delays every other truck.

Steps: a proxy in front of MinIO never answers a PUT below truck-1/. That truck sends four files
of 16 MiB, truck-2 one, and then truck-3 a file of 10 kB.
Expected: both other trucks are exported within 30 s (docs/export.md: it "delays no other").
Actual: neither is; they wait for the 60 s timeout of truck-1's request.
Control: the default concurrency.
"""
import threading
import time

from harness import (Minio, Server, Violation, forward_request, make_content, run_script,
                     start_http_server, wait_until)

TIMEOUT_S = 30


def main(is_control):
    def handle_request(request):
        if request.command == "PUT" and "/truck-1/" in request.path:
            request.body = None
            threading.Event().wait()
        return forward_request(request)

    def list_exported_trucks():
        return sorted({key.split("/")[0] for key in minio.list_keys()})

    minio, content = Minio(), make_content("clip", 16 << 20)
    server = Server().start(minio.get_config("" if is_control else "concurrency = 2",
                                             url=start_http_server(handle_request)))
    server.require_readiness().send_files({f"clip-{index}.mp4": content for index in range(4)})
    server.send_files({"clip.mp4": content}, truck="truck-2")
    time.sleep(1)
    server.send_files({"engine.log": make_content("log")}, truck="truck-3")
    if not wait_until(lambda: len(list_exported_trucks()) == 2, TIMEOUT_S):
        raise Violation(f"after {TIMEOUT_S} s, exported_trucks={list_exported_trucks()}")
    return "truck-2 and truck-3 are exported"


run_script(main)
