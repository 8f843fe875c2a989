"""P9, X7 (RS28): a failing webhook does not stop uploads.

Steps: the webhook answers 503. Send one file 257 times.
Expected: every send exits 0. Actual: the 257th exits 75.
Control: the webhook answers 200.
"""
import http.server
import threading
from pathlib import Path

from harness import (HAUL, IS_CONTROL, Server, get_truck_options, run_command, run_haul,
                     run_isolated)

MAX_COMPLETION_COUNT = 256


class Webhook(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_response_only(200 if IS_CONTROL else 503)
        self.send_header("Content-Length", "0")
        self.end_headers()


def run_scenario():
    webhook = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Webhook)
    threading.Thread(target=webhook.serve_forever, daemon=True).start()
    server = Server(tables=f'[export.webhook]\nurl = "http://127.0.0.1:{webhook.server_port}/"\n')
    server.start().wait_until_ready()
    Path("status.txt").write_text("ok")
    arguments = ["send", "status.txt", *get_truck_options([server])]
    for _ in range(MAX_COMPLETION_COUNT):
        run_command(HAUL, *arguments)
    result = run_haul(*arguments)
    assert result.returncode == 0 or b"await the webhook" in result.stderr, f"{result=}"
    return result.returncode != 0, f"the last send: {result.returncode=} {result.stderr=}"


run_isolated(run_scenario)
