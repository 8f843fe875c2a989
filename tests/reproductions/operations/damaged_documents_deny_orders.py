"""F1, P7, L1: a single server with damaged order files is ready, and calls its orders absent.

One bit is flipped in each file of documents/ while the server is stopped. Exit code 75, or a
correct answer, is expected. With --control no file is damaged.
"""

import json
from pathlib import Path

import harness


def run_damage():
    server = harness.Server().start()
    server.wait_until_ready()
    server.set_configuration(harness.ON_REQUEST)
    [request] = server.read_objects("request", "--truck", harness.TRUCK, "incident.bin")
    server.stop()
    for path in () if harness.IS_CONTROL else Path("server-1-data/documents").iterdir():
        content = bytearray(path.read_bytes())
        content[len(content) // 2] ^= 1
        path.write_bytes(content)
    server.start()
    harness.poll_until(lambda: server.run_admin("list", check=False).returncode == 0, 10)
    status = json.loads(server.run_admin("status", "--json", check=False).stdout.splitlines()[0])
    configuration = server.run_admin("fleet configuration", check=False)
    cancellation = server.run_admin(
        "fleet cancel", "--truck", harness.TRUCK, request["id"], check=False
    )
    has_configuration = configuration.returncode != 0 or configuration.stdout == harness.ON_REQUEST
    return has_configuration and cancellation.returncode != 3, (
        f"ready={status['ready']} warnings={status['warnings']}; fleet configuration: "
        f"{configuration.returncode} {configuration.stdout!r}; cancel: {cancellation.returncode}"
    )


harness.run_scenario(run_damage)
