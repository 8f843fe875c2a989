"""F5: after a truck returns to a snapshot under five minutes old, its listings are discarded.

A time namespace and libfaketime simulate the snapshot: both clocks of the truck go back by 200 s.
With --control they do not. One server runs, without a fault.
"""

import json
import time

import harness


def list_spool_names(server, *arguments):
    result = server.run_admin(
        "list", "--json", "--on-truck", "--truck", harness.TRUCK, *arguments, check=False
    )
    return result.returncode, [json.loads(line)["name"] for line in result.stdout.splitlines()]


def run_snapshot():
    server = harness.Server().start()
    server.wait_until_ready()
    agent = harness.Agent([server], harness.ON_REQUEST)
    old_path = agent.add_file("old.mp4")
    clock = harness.FakeClock(200)
    agent.start(
        () if harness.IS_CONTROL else ("unshare", "--time", "--monotonic", 200, *clock.prefix)
    )
    harness.wait_until(lambda: list_spool_names(server) == (0, ["old.mp4"]), "the first listing")
    agent.stop()
    old_path.unlink()
    agent.add_file("incident.mp4")
    agent.start()
    time.sleep(5)
    refreshed, listed = list_spool_names(server, "--refresh"), list_spool_names(server)
    expected = (0, ["incident.mp4"])
    return refreshed == listed == expected, f"{expected=} {refreshed=} {listed=}"


harness.run_scenario(run_snapshot)
