"""P4, P8, C6: a handoff skips no committed prefix that two servers store.

Steps: commit a prefix of 4 MiB on three servers, and make their data reads fail with EIO. Replace
them with three new servers, one at a time, and stop each after its `cluster remove`.
Expected: a `cluster` command waits, or `get --partial` returns the prefix. Actual: all commands
exit with 0, and no member has the prefix. Control: no read fails.
"""
import json
import os
import signal
import time

from harness import (IS_CONTROL, MIB, READ_ERROR, READ_NORMAL, Cluster, describe_result,
                     require_condition, require_success, run_haul, run_isolated, wait_until)


def change_membership(cluster, *arguments):
    start_time = time.monotonic()
    result = run_haul("cluster", *arguments, "--etcd", cluster.ETCD_URL, "--timeout", 100)
    print(f"{arguments[:2]} duration_s={time.monotonic() - start_time:.0f}",
          describe_result(result))
    return result


def run_scenario(directory):
    cluster = Cluster(directory, 6, use_etcd=True)
    old_servers, new_servers = cluster.servers[:3], cluster.servers[3:]
    cluster.servers = old_servers
    entries = json.loads(cluster.map_path.read_text())["servers"][:3]
    cluster.map_path.write_text(json.dumps({"servers": [
        entry | {"zone": zone} for entry, zone in zip(entries, "abc")]}))
    for server in old_servers:
        server.install_read_shim()
    cluster.start()
    content = os.urandom(4 * MIB)
    sender = cluster.start_sender("-", "--name", "stream")
    sender.handle.stdin.write(content)
    sender.handle.stdin.flush()
    require_condition(lambda: sender.get_committed_offset() == len(content), 20, "the commit")
    time.sleep(1)
    sender.stop(signal.SIGKILL)
    for server in old_servers:
        server.set_read_fault(READ_NORMAL if IS_CONTROL else READ_ERROR)
    for old_server, server, zone in zip(old_servers, new_servers, "abc"):
        server.start()
        for arguments in (
            ["add", server.name, "--zone", zone, "--listen", server.listen, "--peer", server.peer],
            ["remove", old_server.name],
        ):
            result = change_membership(cluster, *arguments)
            if result.returncode == 75:
                return False, f"the handoff waits: {describe_result(result)}"
            require_success(result)
        old_server.stop()
    results = []

    def has_prefix():
        results.append(cluster.run_admin_command("get", "--partial", "stream",
                                                 server=new_servers[0]))
        return results[-1].returncode == 0 and results[-1].stdout == content

    wait_until(has_prefix, 10, 1)
    holders = [server.name for server in old_servers + new_servers
               if any(content[-64:] in path.read_bytes()
                      for path in server.data_directory.glob("data-*"))]
    return not has_prefix(), (f"holders={holders} size={len(results[-1].stdout)} "
                              f"{describe_result(results[-1])}")


run_isolated(run_scenario)
