"""U7, P7, P8: `remove`, even a failed one, deletes no later upload.

Steps: save a file on three servers and freeze the file system of one. `remove` through that server
exits 75. Repeat it through another server, which exits 0. An agent then uploads the file again,
and deletes it as saved. Thaw the file system.
Expected: `get` returns the file. Control: no freeze, so the first `remove` succeeds.
Actual: the failed `remove` runs after the thaw, and deletes the later upload on every server.
"""
import hashlib
import os
import subprocess
import time

from harness import (EXIT_NOT_FOUND, IS_CONTROL, MIB, Cluster, mount_ext4, require_condition,
                     require_success, run_command, run_isolated)


def run_scenario(directory):
    cluster = Cluster(directory)
    frozen_server, healthy_server, _ = cluster.servers
    content = os.urandom(MIB)
    arguments = ["remove", "--sha256", hashlib.sha256(content).hexdigest(), "clip"]
    mount_ext4(frozen_server.disk_directory, "256M")
    cluster.start()
    require_success(cluster.send_file("clip", content))
    cluster.wait_for_repair()
    try:
        if not IS_CONTROL:
            run_command("fsfreeze", "--freeze", frozen_server.disk_directory)
        exit_codes = [cluster.run_admin_command(*arguments, server=server).returncode
                      for server in (frozen_server, healthy_server)]
        agent = cluster.create_agent(servers=cluster.servers[1:]).start()
        spool_path = agent.spool_directory / "clip"
        spool_path.write_bytes(content)
        require_condition(lambda: not spool_path.exists(), 40, "the agent's deletion of clip")
        download = cluster.run_admin_command("get", "clip", server=healthy_server)
        assert require_success(download).stdout == content
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", frozen_server.disk_directory],
                       capture_output=True)
    time.sleep(3)
    cluster.wait_for_repair()
    get_exit_codes = [cluster.run_admin_command("get", "clip", server=server).returncode
                      for server in cluster.servers]
    return EXIT_NOT_FOUND in get_exit_codes, (
        f"remove: exit_codes={exit_codes}; the later upload was saved and read back; "
        f"get after the thaw: exit_codes={get_exit_codes}")


run_isolated(run_scenario)
