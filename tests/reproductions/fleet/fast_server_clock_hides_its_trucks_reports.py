"""F3, F9: while one server's clock is fast, `fleet status` freezes for the trucks on that server.

Steps: a truck is connected to one of three servers, whose clock then gains two hours. Pause the
agent, add a file, and request it, which makes the truck report.
Expected: `fleet status` shows the waiting file, as in 0.2.0.
Actual: every server, also the truck's own, shows the report from before the clock's step.
Control: all clocks are correct.
"""

import time

from harness import (IS_CONTROL, TRUCK, Agent, FakeClock, poll_until, run_scenario, start_cluster,
                     wait_until)


def check_status():
    clocks = [FakeClock(0, f"clock-{index}") for index in range(3)]
    servers = start_cluster([clock.prefix for clock in clocks])
    agent = Agent(servers).start()
    time.sleep(5)
    address = wait_until(lambda: agent.run_control()["control_server"], "the control connection")
    index = [server.address for server in servers].index(address)
    wait_until(servers[index].get_truck, "the first report")
    clocks[index].set_offset(0 if IS_CONTROL else 7200)
    time.sleep(3)
    agent.run_control("pause")
    agent.add_file("waiting.mp4")
    time.sleep(4)
    other_server = servers[index - 1]
    other_server.run_admin("request", "--truck", TRUCK, "waiting.mp4")
    wait_until(lambda: other_server.read_objects("fleet requests")[0]["state"] == "uploading",
               "the truck's report of the request")

    def count_current_servers():
        time.sleep(1)
        return sum("waiting.mp4" in str(server.get_truck()) for server in servers)

    poll_until(lambda: count_current_servers() == len(servers), 45)
    server_count = count_current_servers()
    assert agent.run_control()["control_server"] == address, "the truck has changed its server"
    return server_count == len(servers), (
        f"45 s after the truck's report, {server_count} of 3 servers show its waiting file")


run_scenario(check_status)
