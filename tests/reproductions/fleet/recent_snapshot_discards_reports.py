"""F9, F7: after a truck returns to a snapshot under five minutes old, its reports are discarded.

A time namespace and libfaketime simulate the snapshot: both clocks of the truck go back by 200 s.
With --control they do not. One server runs, without a fault.
"""

import harness


def run_snapshot():
    server = harness.Server().start()
    server.wait_until_ready()
    agent = harness.Agent([server], harness.ON_REQUEST)
    old_path = agent.add_file("old.mp4")
    clock = harness.FakeClock(200)
    agent.start(
        () if harness.IS_CONTROL else ("unshare", "--time", "--monotonic", 200, *clock.prefix)
    )
    server.set_configuration("# first\n", "--truck", harness.TRUCK)
    server.wait_until_applied("truck_configuration")
    agent.stop()
    old_path.unlink()
    agent.add_file("incident.mp4")
    agent.start()
    server.set_configuration("# second\n", "--truck", harness.TRUCK)
    harness.poll_until(
        lambda: server.get_document("truck_configuration").get("state") == "applied", 50
    )
    state = server.get_document("truck_configuration").get("state")
    exit_code, _ = server.request_files("incident.mp4", timeout_s=20)
    saved_names = server.list_saved_names()
    return (state, exit_code) == ("applied", 0), f"{state=} {exit_code=} {saved_names=}"


harness.run_scenario(run_snapshot)
