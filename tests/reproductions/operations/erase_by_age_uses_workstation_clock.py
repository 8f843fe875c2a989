"""`erase --older-than` computes its cutoff from the operator's clock, not from the servers'.

Steps: an agent saves clip.mp4 and deletes it from its spool. An operator whose workstation clock
is 25 hours ahead runs `erase --older-than 1d --yes`. The server's clock is correct.
Expected: nothing is erased, since age counts "by the servers' clocks".
Actual: the file that was saved seconds ago is erased, with exit code 0.
Control: the workstation's clock offset is 0.
"""

from fleet_harness import IS_CONTROL, TRUCK, Agent, FakeClock, Server
from fleet_harness import run_command, run_scenario, wait_until


def check_erasure():
    server = Server().start()
    server.wait_until_ready()
    path = Agent([server]).start().add_file("clip.mp4")
    wait_until(lambda: not path.exists(), "the deletion of the saved clip.mp4")
    clock = FakeClock(0 if IS_CONTROL else 25 * 3600)
    command = server.make_admin_command("erase", "--older-than", "1d", "--yes")
    erasure = run_command(*clock.prefix, *command, check=False)
    download = server.run_admin("list", "--truck", TRUCK, "--json")
    return "clip.mp4" in download.stdout, (
        f"erase exit_code={erasure.returncode} output={erasure.stdout.splitlines()[-1:]} "
        f"saved_names={server.list_saved_names()}"
    )


run_scenario(check_erasure)
