"""F5: listings continue after a truck returns to a snapshot.

A server is paused with a report and a listing in flight. The truck returns to a snapshot that is an
hour old, has a correct system clock, and connects to another server; a time namespace simulates
that. The check concerns only changes after the end of the pause. --control omits the pause.
"""

import signal
import time

import harness


def list_spool_names(server):
    listing = server.read_objects("list", "--on-truck", "--truck", harness.TRUCK)
    return [entry["name"] for entry in listing]


def run_snapshot():
    servers = entry_server, other_server, _ = harness.start_cluster()
    agent = harness.Agent([entry_server], harness.ON_REQUEST)
    agent.start(("unshare", "--time", "--monotonic", 3600))
    time.sleep(10)
    if not harness.IS_CONTROL:
        entry_server.process.send_signal(signal.SIGSTOP)
    old_paths = [agent.add_file("old.mp4"), agent.add_file("backlog.bin")]
    time.sleep(8)
    agent.stop(signal.SIGKILL)
    for path in old_paths:
        path.unlink(missing_ok=True)
    agent.write_config([other_server], harness.ON_REQUEST)
    agent.start()
    time.sleep(6)
    entry_server.process.send_signal(signal.SIGCONT)
    entry_server.wait_until_ready()
    time.sleep(5)
    agent.add_file("incident.mp4")
    expected = [["incident.mp4"]] * 3
    harness.poll_until(lambda: list(map(list_spool_names, servers)) == expected, 20)
    results = list(map(list_spool_names, servers))
    refresh = other_server.run_admin(
        "list", "--on-truck", "--refresh", "--truck", harness.TRUCK, check=False
    )
    return results == expected, f"{results=} {refresh.returncode=} {refresh.stdout=}"


harness.run_scenario(run_snapshot)
