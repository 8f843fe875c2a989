"""F7: a configuration reaches online trucks within 45 s.

Steps: the server sends a valid configuration, and is paused until the agent's trial has failed.
Expected: the configuration is applied within 45 s of the server's return.
Actual: it stays rolled back for 10 minutes.
Control: the server is paused for 5 s.
"""

import signal
import time

from harness import IS_CONTROL, ON_REQUEST, TRUCK, Agent, Server, poll_until, run_scenario


def check_configuration():
    server = Server().start()
    server.wait_until_ready()
    server.set_configuration('spool.settle_time = "1s"', "--truck", TRUCK)
    agent = Agent([server]).start()
    server.wait_until_applied("truck_configuration")
    agent.process.send_signal(signal.SIGSTOP)
    server.set_configuration(ON_REQUEST, "--truck", TRUCK)
    time.sleep(3)  # The document reaches the agent's socket.
    server.process.send_signal(signal.SIGSTOP)
    agent.process.send_signal(signal.SIGCONT)
    poll_until(lambda: "rolling back" in agent.read_log(), 5 if IS_CONTROL else 60)
    server.process.send_signal(signal.SIGCONT)
    is_applied = poll_until(lambda: agent.read_log().count("applied the truck_") == 2, 45)
    return is_applied, f"document={server.get_document('truck_configuration')}"


run_scenario(check_configuration)
