"""P4, L1: an upload resumes at its committed offset, and a temporary fault is not a permanent one.

Steps: `send -` commits 3 MB and idles until its prefix is exported and evicted (this takes 70 s,
with partial_idle_time = "2s"). S3 answers 503 for 3 s, during which the input continues.
Expected: `send` waits for S3, and saves the stream.
Actual: it exits 1 within a second, and the rest of the stream is lost.
Control: S3 works.
"""
import subprocess
import threading
import time

import harness


def main(is_control):
    outage = threading.Event()

    def handle_request(request):
        if outage.is_set():
            return harness.make_s3_error(503, "SlowDown")
        return harness.forward_request(request)

    minio = harness.Minio()
    url = harness.start_http_server(handle_request)
    server = harness.Server().start(minio.get_config('partial_idle_time = "2s"', url=url))
    server.require_readiness()
    content = harness.make_content(1, 5_000_000)
    sender = subprocess.Popen([harness.HAUL, "send", "--name", "stream", "-",
                               *server.get_truck_arguments()],
                              stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    sender.stdin.write(content[:3_000_000])
    sender.stdin.flush()
    harness.require_condition(
        lambda: minio.list_keys() and server.get_metric("stored_bytes") == 0, "the eviction", 100)
    if not is_control:
        outage.set()
        threading.Timer(3, outage.clear).start()
    start_time = time.monotonic()
    message = sender.communicate(content[3_000_000:], timeout=70)[1].decode()
    result = f"send exits {sender.returncode} after {time.monotonic() - start_time:.1f} s {message}"
    outage.clear()
    if sender.returncode != 0 or server.get_file("stream").stdout != content:
        raise harness.Violation(result)
    return result


harness.run_script(main)
