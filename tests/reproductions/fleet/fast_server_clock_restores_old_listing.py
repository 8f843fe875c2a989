"""F5, F9: a returning server's old listing replaces a newer one from a server with a fast clock.

Steps: a truck reports an empty spool. One server stops, and the clock of the truck's server gains
two hours. The truck reports a file. The stopped server starts again.
Expected: `list --on-truck` still shows the file, as in 0.2.0.
Actual: two of the three servers show the empty spool again.
Control: all clocks are correct.
"""

import time

from harness import (IS_CONTROL, ON_REQUEST, TRUCK, Agent, FakeClock, run_scenario, start_cluster,
                     wait_until)


def has_file(server, *arguments):
    result = server.run_admin("list", "--truck", TRUCK, "--on-truck", *arguments)
    return "waiting.mp4" in result.stdout


def check_listing():
    clocks = [FakeClock(0, f"clock-{index}") for index in range(3)]
    servers = start_cluster([clock.prefix for clock in clocks])
    agent = Agent(servers, ON_REQUEST).start()
    time.sleep(5)
    address = wait_until(lambda: agent.run_control()["control_server"], "the control connection")
    index = [server.address for server in servers].index(address)
    assert not has_file(servers[index], "--refresh")
    servers[index - 1].stop()
    clocks[index].set_offset(0 if IS_CONTROL else 7200)
    agent.add_file("waiting.mp4")
    time.sleep(4)
    assert has_file(servers[index - 2], "--refresh")
    servers[index - 1].start().wait_until_ready()
    time.sleep(5)
    server_count = sum(map(has_file, servers))
    return server_count == len(servers), f"{server_count} of 3 servers list the waiting file"


run_scenario(check_listing)
