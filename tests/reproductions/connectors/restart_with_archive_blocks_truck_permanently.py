"""P4, P9, X8: uploads that are refused during the start-up pass block their truck for good.

Steps: an agent runs against a single server that exports to S3. The server is stopped, 200 files
appear in the spool, and the server starts again while S3 needs 2 s per response, for 8 s.
Expected: once the server is ready, the agent saves its files.
Actual: the server is ready and has no warning, but commits nothing more of this truck, also not
from `haul send`, until its next restart. Another truck's `send` succeeds.
Control: only 20 files appear.
"""
import subprocess
import threading
import time
from pathlib import Path

from harness import (HAUL, Minio, Server, Violation, forward_request, make_content,
                     require_condition, run_command, run_script, start_http_server, start_process,
                     wait_until)

TIMEOUT_S = 40


def main(is_control):
    def handle_request(request):
        time.sleep(2 if slow_archive.is_set() else 0)
        return forward_request(request)

    def count_spool_files():
        return len(list(spool.glob("*.bin")))

    minio, slow_archive, spool = Minio(), threading.Event(), Path("spool")
    config = minio.get_config(url=start_http_server(handle_request))
    server = Server().start(config).require_readiness()
    spool.mkdir()
    (spool / "first.bin").write_bytes(make_content("first"))
    start_process("agent", HAUL, "agent", "--spool-dir", spool, "--state-dir", "agent-state",
                  *server.get_truck_arguments())
    require_condition(lambda: count_spool_files() == 0, "the first upload")
    server.require_eviction()
    server.stop()
    for index in range(20 if is_control else 200):
        (spool / f"clip-{index}.bin").write_bytes(make_content(index, 3000))
    time.sleep(1)
    slow_archive.set()
    server.start(config)
    time.sleep(8)
    slow_archive.clear()
    server.require_readiness()
    failure_count = server.get_metric('uploads_total{event="failed"}')
    assert failure_count > 0, "the agent did not reconnect during the start-up pass"
    if wait_until(lambda: count_spool_files() == 0, TIMEOUT_S):
        return f"all files are saved; failure_count={failure_count:.0f}"
    server.send_files({"other.bin": make_content("other")}, truck="truck-2")
    Path("later.bin").write_bytes(make_content("later"))
    try:
        run_command(HAUL, "send", *server.get_truck_arguments(), "later.bin", timeout_s=10)
        outcome = "succeeds"
    except subprocess.TimeoutExpired:
        outcome = "commits nothing in 10 s"
    raise Violation(f"{count_spool_files()} files are unsaved {TIMEOUT_S} s after readiness, and "
                    f"the truck's send {outcome}; failure_count={failure_count:.0f} "
                    f"is_ready={server.is_ready()} warnings={server.get_warnings()}")


run_script(main)
