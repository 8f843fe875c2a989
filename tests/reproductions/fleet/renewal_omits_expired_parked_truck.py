"""F8: `fleet renew` exits 0 and does not name a parked truck whose certificate has expired.

Steps: a truck with 30 days left is parked. The monthly `fleet renew` issues its next certificate,
which waits for it. 100 days later the server restarts, and `fleet renew` runs again.
Expected: exit code 1, naming the truck, which cannot connect any more.
Actual: exit code 0, "1 wait for their trucks".
Control: 60 days pass, so the server still has the truck's report.
"""

from harness import (IS_CONTROL, TRUCK, FakeClock, Server, issue_credentials, run_command,
                     run_scenario, wait_until)


def check_renewal():
    server = Server().start()
    assert server.send_file(issue_credentials("truck", TRUCK, day_count=30)) == 0
    wait_until(server.get_truck, "the truck's report")
    assert "renewed 1 " in server.run_admin("fleet renew", "--dir", "ca").stdout
    server.stop()
    clock = FakeClock((60 if IS_CONTROL else 100) * 86400)
    server.start(clock.prefix)
    result = run_command(*clock.prefix, *server.make_admin_command("fleet renew", "--dir", "ca"),
                         check=False)
    return result.returncode == 1 and TRUCK in result.stdout, (
        f"exit_code={result.returncode} stdout={result.stdout!r}")


run_scenario(check_renewal)
