"""P7, docs/operations.md#erasure: an erasure that removes nothing lets the upload continue.

Steps: commit 1 MiB of `send -` on three servers, and freeze the disk of one. `erase --before`
selects the idle version, exits with 75, and removes nothing. Thaw the disk, write 1 MiB more and
end the input. With --upgrade, that server instead runs PREVIOUS_HAUL, and there is no fault.
Expected: `send -` saves 2 MiB. Actual: it fails with "was removed", although `get --partial` still
returns the version. Control: the erasure is a dry run.
"""
import contextlib
import os
import sys
import time

from harness import (IS_CONTROL, MIB, Cluster, describe_result, mount_ext4, require_condition,
                     run_command, run_isolated, wait_until)

IS_UPGRADE = "--upgrade" in sys.argv


def run_scenario(directory):
    cluster = Cluster(directory)
    third_server = cluster.servers[2]
    mount_ext4(third_server.disk_directory, "3G")
    if IS_UPGRADE:
        third_server.command[0] = os.environ["PREVIOUS_HAUL"]
    cluster.start()
    content = os.urandom(2 * MIB)
    sender = cluster.start_sender("-", "--name", "stream", servers=cluster.servers[:1])
    sender.handle.stdin.write(content[:MIB])
    sender.handle.stdin.flush()
    require_condition(lambda: sender.get_committed_offset() == MIB, 20, "the commit")
    time.sleep(4)
    if not IS_UPGRADE:
        run_command("fsfreeze", "--freeze", third_server.disk_directory)
    try:
        erasure = cluster.run_admin_command(
            "erase", "--before", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 1)),
            "--dry-run" if IS_CONTROL else "--yes", timeout_s=40)
    finally:
        if not IS_UPGRADE:
            run_command("fsfreeze", "--unfreeze", third_server.disk_directory)
    cluster.wait_for_repair()
    if cluster.run_admin_command("get", "--partial", "stream").stdout != content[:MIB]:
        raise RuntimeError(f"the erasure removed the version: {describe_result(erasure)}")
    with contextlib.suppress(BrokenPipeError):
        sender.handle.stdin.write(content[MIB:])
        sender.handle.stdin.close()
    wait_until(lambda: sender.handle.poll() is not None, 40)
    stored = cluster.run_admin_command("get", "--partial", "stream").stdout
    return (sender.handle.returncode != 0 or stored != content,
            f"erase: {describe_result(erasure)}; send: exit_code={sender.handle.returncode} "
            f"{sender.log_path.read_text().splitlines()[-1][-200:]!r}; stored_size={len(stored)}")


run_isolated(run_scenario)
