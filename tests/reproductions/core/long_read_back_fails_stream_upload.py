"""P4, U3: after a server's restart, an upload resumes from its committed offset and completes.

Steps: `send -` commits 32 MiB. Restart the server, whose disk reads 450 KiB/s (7 GB at 100 MB/s
take as long), and end the stream. Control: the server is not restarted.
Expected: `send` exits 0, and `get` returns the stream.
Actual: the read-back outlasts the timeout, and `send` exits 75. Standard input cannot be sent
again, as docs/storage.md advises. The version completes later, without the sender's knowledge.
"""
import os
import time

from harness import (IS_CONTROL, KIB, MIB, READ_NORMAL, Cluster, describe_result,
                     require_condition, run_isolated, wait_until)


def run_scenario(directory):
    cluster = Cluster(directory, 1)
    for server in cluster.servers:
        server.install_read_shim()
        server.set_read_fault(450 * KIB)
    cluster.start()
    content = os.urandom(33 * MIB)
    sender = cluster.start_sender("-", "--name", "stream")
    sender.handle.stdin.write(content[:32 * MIB])
    sender.handle.stdin.flush()
    require_condition(lambda: sender.get_committed_offset() == 32 * MIB, 30, "a commit of 32 MiB")
    for server in [] if IS_CONTROL else cluster.servers:
        server.stop()
        server.start().wait_for_readiness()
    sender.handle.stdin.write(content[32 * MIB:])
    sender.handle.stdin.close()
    start_time = time.monotonic()
    exit_code = sender.handle.wait(120)
    duration_s = time.monotonic() - start_time
    for server in cluster.servers:
        server.set_read_fault(READ_NORMAL)
    wait_until(lambda: cluster.run_admin_command("get", "stream").returncode == 0, 15, 1)
    download = cluster.run_admin_command("get", "stream")
    errors = [event["error"] for event in sender.list_events("failed")]
    return exit_code != 0 or download.stdout != content, (
        f"send: {exit_code=} {duration_s=:.0f} {errors=}; get: {describe_result(download)}")


run_isolated(run_scenario)
