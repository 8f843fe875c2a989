"""docs/export.md: a target whose loss the cluster has accepted is not refused for that loss.

Steps: three servers with a webhook lose their archive directory. Two refuse an empty directory, and
`cluster_id` accepts the loss. The third, which has exported "first", then starts with the same
table. After a further upload it is restarted.
Expected: it uses the target. Actual: it refuses it at every start; `remove` exits with 75.
Control: no webhook.
"""
import hashlib
import http.server
import threading
import time
from pathlib import Path

from harness import (
    IS_CONTROL, Cluster, describe_result, mount_tmpfs, require_condition, require_success,
    run_command, run_isolated, wait_until,
)

WEBHOOK_TABLE = "" if IS_CONTROL else '[export.webhook]\nurl = "http://127.0.0.1:9100/"\n'


class WebhookHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_response(200)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *arguments):
        pass


def list_metric(cluster, name):
    return [server.get_metrics().get(name, 0) for server in cluster.servers]


def make_export_table(directory, settings=""):
    # The first line continues the [cluster] table.
    return f'export_delay = "3s"\n[export]\ndirectory = "{directory}"\n{settings}\n{WEBHOOK_TABLE}'


def restart_servers(servers, export_table):
    for server in servers:
        server.stop()
        server.write_config(export_table)
        server.start().wait_for_readiness()
    time.sleep(4)


def run_scenario(directory):
    for path in (Path("/dev/shm"), directory / "old", directory / "new"):
        mount_tmpfs(path, "16m")
    receiver = http.server.ThreadingHTTPServer(("127.0.0.1", 9100), WebhookHandler)
    threading.Thread(target=receiver.serve_forever, daemon=True).start()
    settings = "trust_directory = true\n"
    cluster = Cluster(directory, 3, make_export_table(directory / "old", settings)).start()
    require_success(cluster.send_file("first", b"first"))
    require_condition(lambda: min(list_metric(cluster, "exported_uploads")), 60, "the export")
    time.sleep(2)
    server = cluster.servers[list_metric(cluster, "exported_objects_total").index(1)]
    peers = [peer for peer in cluster.servers if peer is not server]
    cluster_id = (directory / "old/.haul/cluster-id").read_text().strip()
    run_command("umount", "-l", directory / "old")
    restart_servers(peers, make_export_table(directory / "new", settings))
    export_table = make_export_table(directory / "new", f'{settings}cluster_id = "{cluster_id}"')
    restart_servers(peers, export_table)
    restart_servers([server], export_table)
    print(f"first start: export_failing={list_metric(cluster, 'export_failing')}")
    require_success(cluster.send_file("clip", b"clip"))
    require_condition(
        lambda: min(list_metric(cluster, "exported_uploads")) == 2, 60, "the peer's export"
    )
    restart_servers([server], export_table)
    wait_until(lambda: not any(list_metric(cluster, "export_failing")), 5)
    sha256 = hashlib.sha256(b"clip").hexdigest()
    removal = cluster.run_admin_command("remove", "clip", "--sha256", sha256, server=server)
    return removal.returncode != 0, (
        f"export_failing={list_metric(cluster, 'export_failing')}; "
        f"remove: {describe_result(removal)}"
    )


run_isolated(run_scenario)
