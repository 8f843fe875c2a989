"""F5, C2: a paused server delivers an old spool listing, which replaces a later one everywhere.

The truck's server is paused while a listing is in flight. The truck moves to another server and
reports a later listing. With --control the paused server is killed and restarted, not resumed.
"""

import json
import signal
import time

import harness


def list_spool_names(server, *arguments):
    result = server.run_admin(
        "list", "--json", "--on-truck", "--truck", harness.TRUCK, *arguments, check=False
    )
    return [json.loads(line)["name"] for line in result.stdout.splitlines()]


def has_connection(server):
    status = json.loads(server.run_admin("status", "--json").stdout.splitlines()[0])
    return status["metrics"]["connections"] > 0


def run_pause():
    servers = harness.start_cluster()
    agent = harness.Agent(servers, harness.ON_REQUEST)
    agent.add_file("first.mp4")
    agent.start()
    harness.wait_until(lambda: list_spool_names(servers[0]), "the first listing")
    time.sleep(8)
    [entry_server] = filter(has_connection, servers)
    other_server = next(server for server in servers if server is not entry_server)
    entry_server.process.send_signal(signal.SIGSTOP)
    old_path = agent.add_file("overwritten.mp4")
    time.sleep(8)
    old_path.unlink()
    agent.add_file("incident.mp4")
    expected_names = ["first.mp4", "incident.mp4"]
    harness.wait_until(
        lambda: list_spool_names(other_server) == expected_names, "the later listing", 90
    )
    time.sleep(3)
    if harness.IS_CONTROL:
        entry_server.stop(signal.SIGKILL)
        entry_server.start()
    else:
        entry_server.process.send_signal(signal.SIGCONT)
    entry_server.wait_until_ready()
    time.sleep(20)
    listings = [list_spool_names(server) for server in servers]
    return listings == [expected_names] * 3, f"{expected_names=} {listings=}"


harness.run_scenario(run_pause)
