"""X7, X8: manifests restore undelivered events. Requires OLD_HAUL (release 0.1.1).

Steps: the webhook answers 503. Release 0.1.1 exports clip, and the server is upgraded and retries
the event. Its disk is then replaced, and the webhook recovers.
Expected: the event is delivered. Actual: it is never posted again.
Control: this release exports clip.
"""
import json
import os
import sys
import time

import harness

# The harness passes only PATH, HAUL and MINIO into the namespaces.
if os.getpid() != 1:
    if "OLD_HAUL" not in os.environ:
        print("OLD_HAUL is not set")
        sys.exit(2)
    os.environ["PATH"] += os.pathsep + os.path.abspath(os.environ["OLD_HAUL"])


def main(is_control):
    status, names = 503, []

    def handle_request(request):
        names.append(json.loads(request.body)["name"])
        return status, {}, b""

    harness.run_command("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
    url = harness.start_http_server(handle_request)
    config = harness.Minio().get_config() + f'[export.webhook]\nurl = "{url}"\n'
    current_binary = harness.HAUL
    if not is_control:
        harness.HAUL = os.environ["PATH"].split(os.pathsep)[-1]
    server = harness.Server().start(config).require_readiness()
    server.export_files({"clip": harness.make_content(1)})
    server.stop()
    names.clear()
    harness.HAUL = current_binary
    server.start(config).require_readiness()
    harness.require_condition(lambda: names, "a retry after the upgrade")
    time.sleep(10)
    server.wipe_disks()
    names.clear()
    status = 200
    server.start(config).require_readiness()
    if not harness.wait_until(lambda: names, 45):
        raise harness.Violation("the undelivered event of clip is not posted after the rebuild")
    return "the event is posted after the rebuild"


harness.run_script(main)
