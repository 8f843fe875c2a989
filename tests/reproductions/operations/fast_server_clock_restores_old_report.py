"""An old report and listing from a fast clock replace newer ones on every server, after a delay.

Steps: the clock of server-1 is 3,630 s ahead. The agent reports old.mp4 to it. server-1 stops; the
agent applies a configuration and reports new.mp4 to server-2, and stops. server-1 starts again.
Expected: the servers with correct clocks keep answering with the newer report and listing.
Actual: once the old ones are less than 3,600 s in the future, all servers answer with them.
Control: the clock offset of server-1 is 0.
`--small-offset` uses 600 s, and restarts server-1 with a correct clock: the listing reverts.
"""

import sys

from fleet_harness import IS_CONTROL, ON_REQUEST, TRUCK, Agent, FakeClock
from fleet_harness import poll_until, run_scenario, start_cluster

IS_SMALL_OFFSET = "--small-offset" in sys.argv
LIST_ARGUMENTS = ("list", "--truck", TRUCK, "--on-truck")


def read_truck_state(server):
    names = [entry["name"] for entry in server.read_objects(*LIST_ARGUMENTS)]
    return names, server.get_document("truck_configuration").get("state")


def check_reports():
    clock = FakeClock(0 if IS_CONTROL else 600 if IS_SMALL_OFFSET else 3630)
    fast_server, server, _ = start_cluster([clock.prefix, (), ()])
    agent = Agent([fast_server], ON_REQUEST)
    old_path = agent.add_file("old.mp4")
    agent.start()
    server.run_admin(*LIST_ARGUMENTS, "--refresh")
    agent.stop()
    fast_server.stop()
    old_path.unlink()
    agent.add_file("new.mp4")
    agent.write_config([server], ON_REQUEST)
    agent.start()
    server.set_configuration(ON_REQUEST, "--truck", TRUCK)
    server.wait_until_applied("truck_configuration")
    server.run_admin(*LIST_ARGUMENTS, "--refresh")
    agent.stop()
    expected_state = read_truck_state(server)
    assert expected_state == (["new.mp4"], "applied"), f"expected_state={expected_state}"
    fast_server.start(() if IS_SMALL_OFFSET else clock.prefix).wait_until_ready()
    poll_until(lambda: read_truck_state(server)[1] != "applied", 5 if IS_SMALL_OFFSET else 45)
    state = read_truck_state(server)
    return state == expected_state, f"server-2: state={state} expected_state={expected_state}"


run_scenario(check_reports)
