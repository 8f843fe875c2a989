"""C12: a full disk still evicts and removes.

Steps: save 3,000 files and a clip while the webhook answers 500, let another program fill the
disks, let the webhook answer 204, and remove the clip to make room.
Expected: `remove` exits 0. Control: the webhook keeps answering 500.
Actual: the records of the delivered events exhaust the reserve. The servers become unready and
read-only, and `remove` exits 75, also after a restart.
"""
import http.server
import os
import subprocess
import threading
import time

from harness import (
    IS_CONTROL,
    MIB,
    Cluster,
    describe_result,
    mount_ext4,
    mount_tmpfs,
    parse_json_lines,
    require_condition,
    require_success,
    run_isolated,
    wait_until,
)


class WebhookHandler(http.server.BaseHTTPRequestHandler):
    status = 500

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_response_only(self.status)
        self.end_headers()


def fill_disk(server):
    path = server.disk_directory / f"filler-{time.monotonic_ns()}"
    subprocess.run(["fallocate", "-l", "1G", path], capture_output=True)
    subprocess.run(["dd", "if=/dev/zero", f"of={path}.tail", "bs=4k"], capture_output=True)


def run_scenario(directory):
    mount_tmpfs(directory, "2g")
    webhook = http.server.ThreadingHTTPServer(("127.0.0.1", 7390), WebhookHandler)
    webhook.socket.listen(128)
    threading.Thread(target=webhook.serve_forever, daemon=True).start()
    cluster = Cluster(directory, 3, '[export.webhook]\nurl = "http://127.0.0.1:7390/"\n')
    for server in cluster.servers:
        mount_ext4(server.disk_directory, "700M")
    cluster.start()
    agent = cluster.create_agent('spool.settle_time = "100ms"\n')
    for index in range(3000):
        (agent.spool_directory / f"log-{index}").write_bytes(os.urandom(30000))
    agent.start()
    require_condition(lambda: not any(agent.spool_directory.glob("log-*")), 90, "an empty spool")
    agent.stop()
    result = require_success(cluster.send_file("clip", os.urandom(32 * MIB)))
    sha256 = parse_json_lines(result.stdout)[-1]["sha256"]
    time.sleep(13)  # A server frees its preallocated space after 10 s.
    for server in cluster.servers:
        fill_disk(server)
    if not IS_CONTROL:
        WebhookHandler.status = 204
    wait_until(lambda: not any(server.is_ready() for server in cluster.servers), 60, 1)
    for _ in range(2):
        readiness = [server.is_ready() for server in cluster.servers]
        removal = cluster.run_admin_command("remove", "--sha256", sha256, "clip", timeout_s=30)
        if removal.returncode == 0:
            break
        for server in cluster.servers:
            server.stop()
            server.start()
        time.sleep(10)
    return removal.returncode != 0, f"readiness={readiness} remove: {describe_result(removal)}"


run_isolated(run_scenario)
