"""P4, O12: a rolling restart, as the manual prescribes it, ends no upload.

Steps: three servers, whose peer links have 100 Mbit/s. 20 trucks run `send -`, and commit 8 MiB
each while ingest-3 restarts. Once all servers are ready, restart ingest-1, which takes 8 s. Then
write the rest of the streams.
Expected: every `send` exits 0. Control: also wait for haul_cluster_pending_repairs = 0.
Actual: uploads that wait 3 s for the repair on ingest-3 open below their committed offset, and
exit 1.
"""
import contextlib
import os
import time

from harness import (IS_CONTROL, MIB, Cluster, limit_rate, mount_tmpfs, require_condition,
                     run_isolated)

PREFIX_SIZE = 8 * MIB


def run_scenario(directory):
    mount_tmpfs(directory, "1g")
    cluster = Cluster(directory).start()
    first, _, third = cluster.servers
    content = os.urandom(PREFIX_SIZE + MIB)
    senders = [cluster.start_sender("-", "--name", "stream", truck=f"truck-{index}",
                                    servers=[first]) for index in range(20)]
    third.stop()
    for sender in senders:
        sender.handle.stdin.write(content[:PREFIX_SIZE])
        sender.handle.stdin.flush()
    require_condition(lambda: all(item.get_committed_offset() == PREFIX_SIZE for item in senders),
                      30, f"committed_offset={PREFIX_SIZE}")
    time.sleep(6)
    limit_rate([server.peer_port for server in cluster.servers], "100mbit")
    third.start()
    require_condition(lambda: all(server.is_ready() for server in cluster.servers), 30, "readiness")
    if IS_CONTROL:
        cluster.wait_for_repair()
    first.stop()
    for sender in senders:
        with contextlib.suppress(BrokenPipeError):
            sender.handle.stdin.write(content[PREFIX_SIZE:])
            sender.handle.stdin.close()
    time.sleep(8)
    first.start().wait_for_readiness()
    exit_codes = [sender.handle.wait(70) for sender in senders]
    errors = [event["error"] for sender in senders for event in sender.list_events("failed")]
    return any(exit_codes), f"send: {exit_codes=} errors={errors[:1]}"


run_isolated(run_scenario)
