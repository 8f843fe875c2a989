"""F4: a server with a correct clock delivers an expired request while one peer's clock is slow.

The request is 32 days old. One server runs PREVIOUS_HAUL (0.2.0), and another has a clock that is
5 days slow. With --control all clocks are correct.
"""

import os
import time

import harness


def run_tie():
    past_clock = harness.FakeClock(-32 * 86400, "past")
    harness.run_command("rm", "-r", "ca", "operator")
    harness.run_command(*past_clock.prefix, harness.HAUL, "credentials", "init", "--dir", "ca")
    issue_credentials = harness.issue_credentials
    harness.issue_credentials = lambda *arguments: issue_credentials(
        *arguments, prefix=past_clock.prefix
    )
    harness.issue_credentials("operator", "operator")
    binary, harness.HAUL = harness.HAUL, os.environ["PREVIOUS_HAUL"]
    servers = harness.start_cluster([past_clock.prefix] * 3)
    servers[0].run_admin("request", "--truck", harness.TRUCK, "clip.mp4")
    for server in servers:
        server.stop()
    servers[2].start()
    harness.HAUL = binary
    servers[0].start()
    servers[1].start(harness.FakeClock(0 if harness.IS_CONTROL else -5 * 86400).prefix)
    servers[0].wait_until_ready()
    time.sleep(5)
    states = [request["state"] for request in servers[0].read_objects("fleet requests")]
    agent = harness.Agent(servers[:1], harness.ON_REQUEST)
    agent.add_file("clip.mp4")
    agent.start()
    time.sleep(15)
    saved_names = servers[0].list_saved_names()
    return states == ["expired"] and not saved_names, f"{states=} {saved_names=}"


harness.run_scenario(run_tie)
