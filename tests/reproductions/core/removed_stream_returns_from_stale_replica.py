"""U7, O4: removed bytes never return, and a server that missed the removal frees them later.

Steps: commit 8 MiB of `send -` on three servers, which the sender then drops from its memory.
Cut the link between ingest-2 and ingest-3, and remove the version through ingest-2. Write one more
byte, kill the sender 2 s later, and restore the link.
Expected: `get --partial` exits with 3. Actual: it returns the removed bytes.
Control: no link is cut.
"""
import os
import signal
import time

from harness import (IS_CONTROL, MIB, Cluster, describe_result, parse_json_lines,
                     require_condition, require_success, run_command, run_isolated)


def cut_link(first, second):
    """Each server runs in its own group, which identifies the packets that it sends."""
    rules = "".join(f"meta skgid {source.port} tcp dport {target.peer_port} drop\n"
                    for source, target in ((first, second), (second, first)))
    script = f"table inet cut {{\nchain c {{\ntype filter hook output priority 0;\n{rules}}}\n}}\n"
    run_command("nft", "-f", "-", input=script.encode())


def check_removal(cluster, name):
    content = os.urandom(8 * MIB)
    sender = cluster.start_sender("-", "--name", name, servers=cluster.servers[:1])
    sender.handle.stdin.write(content)
    sender.handle.stdin.flush()
    require_condition(lambda: sender.get_committed_offset() == len(content), 20, "the commit")
    listing = require_success(cluster.run_admin_command("list", "--json", "--prefix", name))
    [entry] = parse_json_lines(listing.stdout)
    time.sleep(1)
    if not IS_CONTROL:
        cut_link(*cluster.servers[1:])
    require_success(cluster.run_admin_command(
        "remove", "--upload-id", entry["upload_id"], name, server=cluster.servers[1]))
    sender.handle.stdin.write(b"x")
    sender.handle.stdin.flush()
    time.sleep(2)
    sender.stop(signal.SIGKILL)
    if not IS_CONTROL:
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
    cluster.start()
    for index in range(4):
        has_bug, observation = check_removal(cluster, f"stream-{index}")
        if has_bug:
            break
    return has_bug, observation


run_isolated(run_scenario)
