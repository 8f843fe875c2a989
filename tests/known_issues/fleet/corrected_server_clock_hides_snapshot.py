"""F5: listings continue after a truck returns to a snapshot.

A single server's clock, which was 20 s fast, is corrected. The truck then returns to a snapshot
that is an hour old, and has a correct system clock; a time namespace simulates that. The check
starts after the server's clock has passed all its wrong dates. --control omits the server's step.
"""

import time

import harness


def list_spool_names(server):
    listing = server.read_objects("list", "--on-truck", "--truck", harness.TRUCK)
    return [entry["name"] for entry in listing]


def run_snapshot():
    clock = harness.FakeClock(0 if harness.IS_CONTROL else 20)
    server = harness.Server().start(clock.prefix)
    server.wait_until_ready()
    agent = harness.Agent([server], harness.ON_REQUEST)
    old_path = agent.add_file("old.mp4")
    agent.start(("unshare", "--time", "--monotonic", 3600))
    time.sleep(5)
    agent.stop()
    clock.set_offset(0)
    time.sleep(3)
    old_path.unlink()
    agent.start()
    time.sleep(22)
    agent.add_file("incident.mp4")
    expected = ["incident.mp4"]
    harness.poll_until(lambda: list_spool_names(server) == expected, 20)
    result = list_spool_names(server)
    refresh = server.run_admin(
        "list", "--on-truck", "--refresh", "--truck", harness.TRUCK, check=False
    )
    return result == expected, f"{result=} {refresh.returncode=} {refresh.stdout=}"


harness.run_scenario(run_snapshot)
