"""L1, O12: a starting server tells the commands of 0.2.0 that the fleet has no trucks.

Steps: a truck reports to a cluster of three. All servers stop, and only one has started again.
Run `fleet status` of release 0.2.0 ($RELEASED_HAUL) against it.
Expected: the truck's stored report, as from a server of 0.2.0, or exit code 75.
Actual: `--truck truck-1` exits with 3 (certainly absent), and the list is empty with exit code 0.
Control: the other servers have started too.
"""

import os

from harness import IS_CONTROL, TRUCK, issue_credentials, run_command, run_scenario, start_cluster


def check_status():
    servers = start_cluster()
    assert servers[0].send_file(issue_credentials("truck", TRUCK)) == 0
    assert servers[0].get_truck()
    for server in servers:
        server.stop()
    servers[0].start()
    if IS_CONTROL:
        for server in servers[1:]:
            server.start()
        servers[0].wait_until_ready()
    command = [os.environ["RELEASED_HAUL"], *servers[0].make_admin_command("fleet status")[1:]]
    single = run_command(*command, "--truck", TRUCK, check=False)
    listing = run_command(*command, check=False)
    is_correct = all(result.returncode == 75 or TRUCK in result.stdout
                     for result in (single, listing))
    return is_correct, (f"--truck exits with {single.returncode} {single.stderr.strip()!r}; the "
                        f"list exits with {listing.returncode} {listing.stderr.strip()!r}, and "
                        f"has the truck: {TRUCK in listing.stdout}")


run_scenario(check_status)
