"""O1, O8: after the upgrade, `get --partial` and `--follow` return an older complete version.

Steps: under 0.1.1, save clip.mp4, then interrupt the upload of new content under that name.
Upgrade the server, and run `get --partial`.
Expected: the committed prefix of the newest version (CHANGELOG.md: "even if an older one is
complete").
Actual: exit code 0 with the older content.
--control: both uploads run under 0.2.
"""
import os
import signal
from pathlib import Path

from harness import (HAUL, IS_CONTROL, Process, Server, require, require_condition, run_command,
                     run_isolated)


def check():
    server = Server(1)
    server.binary = HAUL if IS_CONTROL else os.environ["OLD_HAUL"]
    server.start().wait_until_ready()
    server.send_file("clip.mp4", b"older content")
    content = os.urandom(8 << 20)
    Path("clip.mp4").write_bytes(content)
    run_command(*"tc qdisc add dev lo root tbf rate 8mbit burst 128k latency 100ms".split())
    sender = Process("send", [server.binary, "send", "clip.mp4", *server.get_truck_options()])
    sender.start()
    require_condition(lambda: len(server.list_versions()) == 2, 30, "a committed prefix")
    sender.stop(signal.SIGKILL)
    run_command(*"tc qdisc del dev lo root".split())
    server.stop()
    server.binary = HAUL
    server.start().wait_until_ready()
    require(sum(row["complete"] for row in server.list_versions()) == 1, "one complete version")
    result = server.get_file("clip.mp4", "--partial")
    return not (result.stdout and content.startswith(result.stdout)), (
        f"exit_code={result.returncode} size={len(result.stdout)} start={result.stdout[:13]!r}")


run_isolated(check)
