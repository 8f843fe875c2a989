"""P4, P9: after a server's restart, an upload resumes from its committed offset.

Steps: one of three servers has a full disk. `send -` commits 2 MiB on the other two. Restart its
entry server (SIGTERM, 2 s), and write the rest of the stream.
Expected: `send` exits 0, and `get` returns the stream. Control: no disk is full.
Actual: the full replica refuses the upload, but its size of 0 counts for the resume offset. The
upload opens at offset 0, `send` exits 1, and the rest of the stream is never saved.
"""
import contextlib
import os
import time

from harness import (IS_CONTROL, MIB, Cluster, mount_tmpfs, require_condition, run_command,
                     run_isolated)


def run_scenario(directory):
    cluster = Cluster(directory)
    entry_server, _, full_server = cluster.servers
    mount_tmpfs(full_server.disk_directory, "200M")
    cluster.start()
    if not IS_CONTROL:  # The rest suffices for the index, but not for an admission.
        run_command("fallocate", "-l", "194M", full_server.disk_directory / "other")
    time.sleep(2)
    content = os.urandom(4 * MIB)
    sender = cluster.start_sender("-", "--name", "stream")
    sender.handle.stdin.write(content[:2 * MIB])
    sender.handle.stdin.flush()
    require_condition(lambda: sender.get_committed_offset() == 2 * MIB, 20, "a commit of 2 MiB")
    entry_server.stop()
    with contextlib.suppress(BrokenPipeError):
        sender.handle.stdin.write(content[2 * MIB:])
        sender.handle.stdin.close()
    time.sleep(2)
    entry_server.start().wait_for_readiness()
    exit_code = sender.handle.wait(70)
    saved = cluster.run_admin_command("get", "--partial", "stream").stdout
    errors = [event["error"] for event in sender.list_events("failed")]
    return exit_code != 0 or saved != content, (
        f"send: {exit_code=} {errors=}; saved_size={len(saved)} of {len(content)}")


run_isolated(run_scenario)
