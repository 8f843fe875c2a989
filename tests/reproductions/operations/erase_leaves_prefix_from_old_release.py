"""O4, X6: after the upgrade, `erase` neither deletes nor lists a prefix that 0.1.1 exported.

Steps: under 0.1.1 an upload with a Cyrillic name stops, its idle prefix is exported, and the truck
returns and completes it. Upgrade, and run `erase --truck truck-1 --yes`.
Expected: each object with the file's bytes is deleted or listed.
Actual: exit code 0, and the prefix stays in the archive without being named.
--control: the name is ASCII.
"""
import os
import signal
from pathlib import Path

from harness import (HAUL, IS_CONTROL, TRUCK, Process, Server, create_archive, describe_result,
                     require, require_condition, run_command, run_isolated, wait_until)

NAME = "front-camera.mp4" if IS_CONTROL else "передняя-камера-происшествие.mp4"
MARKER = os.urandom(32)


def list_objects_with_content():
    return [str(path.relative_to("archive")) for path in Path("archive").rglob("*")
            if path.is_file() and MARKER in path.read_bytes()]


def check():
    server = Server(1, create_archive() + 'partial_idle_time = "1s"\n')
    server.binary = os.environ["OLD_HAUL"]
    server.start().wait_until_ready()
    Path(NAME).write_bytes(MARKER + os.urandom(8 << 20))
    command = [server.binary, "send", NAME, *server.get_truck_options()]
    run_command(*"tc qdisc add dev lo root tbf rate 8mbit burst 128k latency 100ms".split())
    sender = Process("send", command).start()
    require_condition(server.list_versions, 30, "a committed prefix")
    sender.stop(signal.SIGKILL)
    run_command(*"tc qdisc del dev lo root".split())
    server.stop()  # Closes the killed sender's upload.
    server.start().wait_until_ready()
    server.wait_for_export(1)
    require(not server.list_versions()[0]["complete"], "the upload is incomplete")
    run_command(*command)
    require_condition(lambda: not (server.list_versions()[0]["export_key"] or ".").startswith("."),
                      60, "the export of the complete file")
    server.stop()
    server.binary = HAUL
    server.start().wait_until_ready()
    erasure = server.run_admin("erase", "--truck", TRUCK, "--yes")
    require(erasure.returncode == 0, describe_result(erasure))
    wait_until(lambda: not list_objects_with_content(), 15)
    keys = [key for key in list_objects_with_content() if key not in erasure.stdout.decode()]
    return bool(keys), f"erase printed {erasure.stdout.decode()!r}; unlisted objects: {keys}"


run_isolated(check)
