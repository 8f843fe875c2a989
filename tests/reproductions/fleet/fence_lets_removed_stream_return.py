"""U7, O4: removed bytes never return, also after a failed erasure has fenced their stream.

Steps: commit 8 MiB of `send -`. `erase --before` fails while one disk is frozen. Cut the link
between ingest-2 and ingest-3. The sender writes a byte while its link loses the replies for a
second, and `remove` succeeds meanwhile. Kill the sender 4 s later, and restore the servers' link.
Expected: `get --partial` exits with 3. Actual: it returns the removed bytes.
Control: the erasure is a dry run.
"""
import os
import signal
import time

from harness import (IS_CONTROL, MIB, Cluster, describe_result, mount_ext4, parse_json_lines,
                     require_condition, require_success, run_command, run_isolated)


def cut_link(first, second):
    """Each server runs in its own group, which identifies the packets that it sends."""
    rules = "".join(f"meta skgid {source.port} tcp dport {target.peer_port} drop\n"
                    for source, target in ((first, second), (second, first)))
    script = f"table inet cut {{\nchain c {{\ntype filter hook output priority 0;\n{rules}}}\n}}\n"
    run_command("nft", "-f", "-", input=script.encode())


def drop_replies(server):
    rule = f"udp sport {server.port} drop"
    chain = f"chain c {{\ntype filter hook input priority 0;\n{rule}\n}}"
    script = f"table inet replies {{\n{chain}\n}}\n"
    run_command("nft", "-f", "-", input=script.encode())


def check_removal(cluster, name):
    content = os.urandom(8 * MIB)
    sender = cluster.start_sender("-", "--name", name, servers=cluster.servers[:1])
    sender.handle.stdin.write(content)
    sender.handle.stdin.flush()
    require_condition(lambda: sender.get_committed_offset() == len(content), 20, "the commit")
    listing = require_success(cluster.run_admin_command("list", "--json", "--prefix", name))
    [entry] = parse_json_lines(listing.stdout)
    time.sleep(3)
    run_command("fsfreeze", "--freeze", cluster.servers[2].disk_directory)
    cutoff = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 1))
    try:
        erasure = cluster.run_admin_command(
            "erase", "--prefix", name, "--before", cutoff, "--dry-run" if IS_CONTROL else "--yes",
            timeout_s=40)
    finally:
        run_command("fsfreeze", "--unfreeze", cluster.servers[2].disk_directory)
    print("erase:", describe_result(erasure))
    cluster.wait_for_repair()
    cut_link(*cluster.servers[1:])
    drop_replies(cluster.servers[0])
    sender.handle.stdin.write(b"x")
    sender.handle.stdin.flush()
    time.sleep(0.5)
    require_success(cluster.run_admin_command(
        "remove", "--upload-id", entry["upload_id"], name, server=cluster.servers[1]))
    run_command("nft", "delete", "table", "inet", "replies")
    time.sleep(4)
    sender.stop(signal.SIGKILL)
    run_command("nft", "delete", "table", "inet", "cut")
    time.sleep(5)
    results = [cluster.run_admin_command("get", "--partial", name, server=server)
               for server in cluster.wait_for_repair().servers]
    return (any(result.stdout.startswith(content) for result in results),
            f"{name}: sizes={[len(result.stdout) for result in results]} "
            f"{describe_result(results[0])}")


def run_scenario(directory):
    """Anti-entropy may deliver the tombstone before the new attempt, so it tries four times."""
    cluster = Cluster(directory)
    for server in cluster.servers:
        server.command = ["setpriv", f"--regid={server.port}", "--clear-groups", *server.command]
    mount_ext4(cluster.servers[2].disk_directory, "3G")
    cluster.start()
    for index in range(4):
        has_bug, observation = check_removal(cluster, f"stream-{index}")
        if has_bug:
            break
    return has_bug, observation


run_isolated(run_scenario)
