"""F5, F9, C2: after a truck returns to a snapshot of the same boot, a replica revives old reports.

A time namespace simulates the snapshot: the monotonic clock goes back by an hour. One replica is
stopped meanwhile. With --control the monotonic clock does not go back.
"""

import time

import harness


def describe_truck(server):
    names = [
        entry["name"]
        for entry in server.read_objects("list", "--on-truck", "--truck", harness.TRUCK)
    ]
    return names, server.get_document("truck_configuration").get("state")


def run_snapshot():
    servers = harness.start_cluster()
    agent = harness.Agent(servers, harness.ON_REQUEST)
    old_path = agent.add_file("old.mp4")
    agent.start(() if harness.IS_CONTROL else ("unshare", "--time", "--monotonic", 3600))
    time.sleep(6)
    agent.stop()
    servers[2].stop()
    old_path.unlink()
    agent.add_file("new.mp4")
    agent.start()
    time.sleep(6)
    servers[0].set_configuration("# comment\n", "--truck", harness.TRUCK)
    expected = (["new.mp4"], "applied")
    harness.wait_until(lambda: describe_truck(servers[0]) == expected, "the later report", 90)
    time.sleep(5)
    servers[2].start().wait_until_ready()
    time.sleep(10)
    results = [describe_truck(server) for server in servers]
    return results == [expected] * 3, f"{expected=} {results=}"


harness.run_scenario(run_snapshot)
