"""F9, C2: a delayed report replaces no later one, whatever the truck's clock did long before.

The truck's clock, which was 10 minutes fast, is corrected. Later its server is paused while a
report and a listing are in flight, and the agent restarts and reports to another server.
--control omits the step.
"""

import json
import signal
import time

import harness


def has_connection(server):
    status = json.loads(server.run_admin("status", "--json").stdout.splitlines()[0])
    return status["metrics"]["connections"] > 0


def describe_truck(server):
    listing = server.read_objects("list", "--on-truck", "--truck", harness.TRUCK)
    state = server.get_document("truck_configuration").get("state")
    return [entry["name"] for entry in listing], state


def run_pause():
    servers = harness.start_cluster()
    agent = harness.Agent(servers, harness.ON_REQUEST)
    clock = harness.FakeClock(600)
    agent.start(clock.prefix)
    agent.run_control("pause")
    if not harness.IS_CONTROL:
        clock.set_offset(0)
    time.sleep(10)
    [entry_server] = filter(has_connection, servers)
    other_server = next(server for server in servers if server is not entry_server)
    entry_server.process.send_signal(signal.SIGSTOP)
    old_path = agent.add_file("old.mp4")
    agent.add_file("backlog.bin")  # The change of the backlog causes a report.
    time.sleep(8)
    agent.stop(signal.SIGKILL)
    old_path.unlink()
    agent.add_file("new.mp4")
    agent.write_config([other_server], harness.ON_REQUEST)
    agent.start(clock.prefix)
    other_server.set_configuration("# comment\n", "--truck", harness.TRUCK)
    expected = (["backlog.bin", "new.mp4"], "applied")
    harness.wait_until(lambda: describe_truck(other_server) == expected, "the later report", 90)
    time.sleep(3)
    entry_server.process.send_signal(signal.SIGCONT)
    entry_server.wait_until_ready()
    time.sleep(20)
    results = [describe_truck(server) for server in servers]
    return results == [expected] * 3, f"{expected=} {results=}"


harness.run_scenario(run_pause)
