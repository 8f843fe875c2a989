"""X7, O8, O13: the upgrade from 0.1.1 marks undelivered webhook events as delivered.

Steps: a 0.1.1 server saves and exports five files while its webhook answers 503. Stop it, let the
webhook answer 200, and start the new release. Send one more file, whose event shows that the
webhook works. SERVER_COUNT=3 runs a cluster.
Expected: all six events are posted. Actual: the five earlier ones never are, without a warning.
--control: 0.1.1 is started again instead of the new release.
"""
import http.server
import json
import os
import threading

from harness import (HAUL, IS_CONTROL, Cluster, Server, create_archive, require_condition,
                     run_isolated, wait_until)

FILE_COUNT = 5
SERVER_COUNT = int(os.environ.get("SERVER_COUNT", "1"))


class Webhook(http.server.BaseHTTPRequestHandler):
    status = 503
    names_by_status = {200: set(), 503: set()}

    def do_POST(self):
        event = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        status = Webhook.status
        self.names_by_status[status].add(event["name"])
        self.send_response_only(status)
        self.send_header("Content-Length", "0")
        self.end_headers()


def start_servers(servers, binary):
    for server in servers:
        server.binary = binary
        server.start()
    for server in servers:
        server.wait_until_ready()


def check():
    webhook = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Webhook)
    threading.Thread(target=webhook.serve_forever, daemon=True).start()
    tables = (create_archive()
              + f'[export.webhook]\nurl = "http://127.0.0.1:{webhook.server_port}/"\n')
    if SERVER_COUNT == 1:
        servers = [Server(1, tables)]
    else:
        cluster = Cluster(SERVER_COUNT, tables)
        cluster.write_map()
        servers = cluster.servers
    start_servers(servers, os.environ["OLD_HAUL"])
    for index in range(FILE_COUNT):
        servers[0].send_file(f"clip-{index}.mp4", os.urandom(1000))
    servers[0].wait_for_export(FILE_COUNT)
    require_condition(lambda: Webhook.names_by_status[503], 20, "a refused event")
    for server in servers:
        server.stop()
    Webhook.status = 200
    start_servers(servers, os.environ["OLD_HAUL"] if IS_CONTROL else HAUL)
    servers[0].send_file("later.mp4", os.urandom(1000))
    delivered_names = Webhook.names_by_status[200]
    require_condition(lambda: "later.mp4" in delivered_names, 20, "the event of later.mp4")
    is_complete = wait_until(lambda: len(delivered_names) == FILE_COUNT + 1, 40)
    return not is_complete, f"delivered_names={sorted(delivered_names)}"


run_isolated(check)
