"""F8: `fleet renew` exits with 0 and omits a connected truck whose name --dir lacks.

The CA directory is restored from a backup that precedes the truck's enrolment. The truck's
certificate expires in 10 days. With --control the backup has an earlier key of that name.
"""

import shutil

import harness


def run_renewal():
    server = harness.Server().start()
    server.wait_until_ready()
    if harness.IS_CONTROL:
        harness.issue_credentials("truck", harness.TRUCK, output_directory="earlier-key")
    shutil.copytree("ca", "ca-backup")
    harness.Agent([server], day_count=10).start()
    truck = harness.wait_until(server.get_truck, "the truck's contact")
    result = server.run_admin("fleet renew", "--dir", "ca-backup", check=False)
    return result.returncode == 1 and harness.TRUCK in result.stdout, (
        f"expiry_time={truck['certificate']['expiry_time']}; fleet renew: "
        f"{result.returncode} {result.stdout!r}"
    )


harness.run_scenario(run_renewal)
