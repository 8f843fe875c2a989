"""P9, docs/export.md: a stalled truck "delays no other, unless `concurrency` is 1".

Steps: `concurrency` is 3. A proxy in front of MinIO never answers a PUT below truck-1/. That truck
sends six files of 13.5 MiB, and truck-2 then sends one of 50 MiB.
Expected: the file of truck-2 is exported within 45 s. Actual: it waits for the memory
of truck-1's requests.
Control: `concurrency` is 4.
"""
import threading
import time

import harness

TIMEOUT_S = 45


def handle_request(request):
    if request.command == "PUT" and "/truck-1/" in request.path:
        request.body = None
        threading.Event().wait()
    return harness.forward_request(request)


def main(is_control):
    harness.run_command("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
    minio, url = harness.Minio(), harness.start_http_server(handle_request)
    config = minio.get_config(f"concurrency = {4 if is_control else 3}", url=url)
    server = harness.Server().start(config).require_readiness()
    content = harness.make_content(1, 27 << 19)
    server.send_files({f"clip-{index}.mp4": content for index in range(6)})
    server.send_files({"clip.mp4": harness.make_content(2, 50 << 20)}, truck="truck-2")
    start_time = time.monotonic()
    if not harness.wait_until(
        lambda: any(key.startswith("truck-2/") for key in minio.list_keys()), TIMEOUT_S
    ):
        raise harness.Violation(f"the file of truck-2 is not exported after {TIMEOUT_S} s")
    return f"the file of truck-2 is exported after {time.monotonic() - start_time:.1f} s"


harness.run_script(main)
