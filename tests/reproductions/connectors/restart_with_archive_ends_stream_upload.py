"""P4, U2: after a server's restart, a running upload resumes from its committed offset.

Steps: a single server exports to S3, whose responses take 150 ms. While `send -` runs, restart the
server (SIGTERM, 1 s).
Expected: `send` resumes and exits 0. Control: the server has no [export] table.
Actual: each start "rebuilds the index" until S3 has answered, and refuses the reopened upload.
`send` exits 75 at once, and the rest of the stream is never saved.
"""
import contextlib
import subprocess
import threading
import time

import harness

BLOCK_SIZE = 50_000


def delay_request(request):
    time.sleep(0.15)
    return harness.forward_request(request)


def write_slowly(file, content):
    with contextlib.suppress(BrokenPipeError):
        for offset in range(0, len(content), BLOCK_SIZE):
            file.write(content[offset:offset + BLOCK_SIZE])
            time.sleep(0.1)
        file.close()


def main(is_control):
    config = harness.Minio().get_config(url=harness.start_http_server(delay_request))
    config = "" if is_control else config
    server = harness.Server().start(config).require_readiness()
    content = harness.make_content(1, 100 * BLOCK_SIZE)
    sender = subprocess.Popen([harness.HAUL, "send", "--name", "stream", "-",
                               *server.get_truck_arguments()],
                              stdin=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
    threading.Thread(target=write_slowly, args=(sender.stdin, content), daemon=True).start()
    harness.require_condition(lambda: server.get_metric("stored_bytes") > 1e6, "a commit of 1 MB")
    server.stop()
    time.sleep(1)
    server.start(config).require_readiness()
    result = f"send exits {sender.wait(70)} {sender.stderr.read().decode()}"
    if sender.returncode != 0 or server.get_file("stream").stdout != content:
        raise harness.Violation(result)
    return result


harness.run_script(main)
