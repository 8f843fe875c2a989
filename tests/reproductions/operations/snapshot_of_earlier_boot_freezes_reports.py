"""F3, F9: after a truck returns to a snapshot from before its last reboot, its reports are ignored.

A virtual machine's snapshot restores the agent's state and the boot id, which a bind mount
simulates. With --control the restored state starts in a new boot.
"""

import os
import shutil
import time
from pathlib import Path

import harness


def start_in_boot(agent, boot_id):
    Path(boot_id).write_text(boot_id + "\n")
    script = f'mount --bind {os.path.abspath(boot_id)} /proc/sys/kernel/random/boot_id; exec "$@"'
    agent.start(["unshare", "--mount", "sh", "-ec", script, "sh"])
    time.sleep(4)


def run_snapshot():
    server = harness.Server().start()
    server.wait_until_ready()
    agent = harness.Agent([server], harness.ON_REQUEST)
    agent.add_file("clip.mp4")
    start_in_boot(agent, "first-boot")
    agent.stop()
    harness.run_command("cp", "-a", agent.state_directory, "snapshot")
    start_in_boot(agent, "second-boot")
    agent.stop()
    shutil.rmtree(agent.state_directory)
    Path("snapshot").rename(agent.state_directory)
    start_in_boot(agent, "third-boot" if harness.IS_CONTROL else "first-boot")
    server.set_configuration("# comment\n", "--truck", harness.TRUCK)
    exit_code, last_line = server.request_files("clip.mp4", timeout_s=40)
    time.sleep(5)
    state = server.get_document("truck_configuration")["state"]
    return (exit_code, state) == (0, "applied"), (
        f"request: {last_line}; saved: {server.list_saved_names()}; configuration: {state}"
    )


harness.run_scenario(run_snapshot)
