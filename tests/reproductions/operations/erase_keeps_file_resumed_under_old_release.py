"""X6, O4, O13: `erase` and `remove` can never delete a file that 0.1.1 resumed after an export.

Steps: under 0.1.1 an upload stops, its idle prefix is exported and evicted, and the truck returns
and completes it. Nothing is removed. Upgrade, and run `erase --truck truck-1 --yes`.
Expected: its objects are deleted, like those of every other migrated version.
Actual: exit code 0; the complete file stays in the archive, "kept by an earlier removal".
--control: the upload is not interrupted.
"""
import os
import signal
from pathlib import Path

from harness import (HAUL, IS_CONTROL, TRUCK, Process, Server, create_archive, describe_result,
                     require, require_condition, run_command, run_isolated, wait_until)

CONTENT = os.urandom(8 << 20)


def list_complete_objects():
    return [str(path.relative_to("archive")) for path in Path("archive").rglob("*")
            if path.is_file() and path.read_bytes() == CONTENT]


def check():
    server = Server(1, create_archive() + 'partial_idle_time = "1s"\n')
    server.binary = os.environ["OLD_HAUL"]
    server.start().wait_until_ready()
    Path("clip.mp4").write_bytes(CONTENT)
    command = [server.binary, "send", "clip.mp4", *server.get_truck_options()]
    if not IS_CONTROL:
        run_command(*"tc qdisc add dev lo root tbf rate 8mbit burst 128k latency 100ms".split())
        sender = Process("send", command).start()
        require_condition(server.list_versions, 30, "a committed prefix")
        sender.stop(signal.SIGKILL)
        run_command(*"tc qdisc del dev lo root".split())
        server.stop()  # Closes the killed sender's upload.
        server.start().wait_until_ready()
        server.wait_for_export(1)
        require_condition(lambda: server.get_metrics()["haul_stored_bytes"] == 0, 30, "eviction")
    run_command(*command)
    require_condition(lambda: not (server.list_versions()[0]["export_key"] or ".").startswith("."),
                      60, "the export of the complete file")
    server.stop()
    server.binary = HAUL
    server.start().wait_until_ready()
    erasure = server.run_admin("erase", "--truck", TRUCK, "--yes")
    require(erasure.returncode == 0, describe_result(erasure))
    wait_until(lambda: not list_complete_objects(), 15)
    keys = list_complete_objects()
    return bool(keys), f"{erasure.stdout.decode().splitlines()[-1]!r}; remaining objects: {keys}"


run_isolated(check)
