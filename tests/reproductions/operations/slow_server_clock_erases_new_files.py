"""An entry server's slow clock backdates new completions, so `erase --older-than` deletes them.

Steps: the clock of server-3 is 25 hours behind; the other clocks are correct. The certificates
were issued 10 days ago. An agent saves 10 files through server-3, and deletes them. server-3 is
restarted with a correct clock. Then `erase --older-than 1d --yes` runs on server-1.
Expected: nothing is erased; two of three replicas had correct clocks throughout.
Actual: the files that were saved seconds ago are erased.
Control: the clock offset of server-3 is 0.
"""

from fleet_harness import IS_CONTROL, TRUCK, Agent, FakeClock
from fleet_harness import issue_credentials, run_scenario, start_cluster, wait_until

FILE_COUNT = 10


def restart_server(server, prefix=()):
    server.stop()
    server.start(prefix).wait_until_ready()


def check_erasure():
    servers = start_cluster()
    agent = Agent(servers[2:])
    issue_clock = FakeClock(-10 * 86400, "issue_clock")
    holders = [("truck", TRUCK), ("operator", "operator")]
    for role, name in holders + [("server", server.name) for server in servers]:
        issue_credentials(role, name, prefix=issue_clock.prefix)
    for server in servers:
        server.reload()
    restart_server(servers[2], FakeClock(0 if IS_CONTROL else -25 * 3600).prefix)
    agent.start()
    paths = [agent.add_file(f"clip-{index}.mp4") for index in range(FILE_COUNT)]
    wait_until(lambda: not any(path.exists() for path in paths), "the deletion of saved files")
    warnings = [server.read_objects("status")[0]["warnings"] for server in servers]
    restart_server(servers[2])
    erasure = servers[0].run_admin("erase", "--older-than", "1d", "--yes", check=False)
    saved_count = len(servers[0].list_saved_names())
    return saved_count == FILE_COUNT, (
        f"erase exit_code={erasure.returncode} output={erasure.stdout.splitlines()[-1:]} "
        f"saved_count={saved_count} expected_count={FILE_COUNT} warnings={warnings}"
    )


run_scenario(check_erasure)
