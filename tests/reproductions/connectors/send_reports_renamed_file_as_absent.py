"""U4, CHANGELOG.md#021: `send` "exits with 1 for a file that is changed, renamed or deleted".

Steps: the server is paused as soon as `send` has opened the upload of a 200 MB file. The file is
renamed, and the server continues.
Expected: exit code 1. Actual: 3, which a script takes for "there was no file to send".
Control: one byte is appended instead.
"""
import os
import signal
import subprocess
from pathlib import Path

import harness


def main(is_control):
    harness.run_command("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
    server = harness.Server().start("").require_readiness()
    Path("clip").write_bytes(os.urandom(200_000_000))
    sender = subprocess.Popen(
        [harness.HAUL, "send", *server.get_truck_arguments(), "--json", "clip"],
        stdout=subprocess.PIPE,
    )
    sender.stdout.readline()
    server.process.send_signal(signal.SIGSTOP)
    if is_control:
        os.truncate("clip", 200_000_001)
    else:
        os.rename("clip", "clip.1")
    server.process.send_signal(signal.SIGCONT)
    sender.communicate(timeout=90)
    if sender.returncode != 1:
        raise harness.Violation(f"send exits {sender.returncode}, expected 1")
    return "send exits 1"


harness.run_script(main)
