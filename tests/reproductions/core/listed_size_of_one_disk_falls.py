"""U8 (RS13): no later query shows less.

Steps: `send -` commits 1 MiB on three servers. Two disks fill up, and the third takes more bytes.
The sender is killed. List the upload while one full server is paused, and after it resumes.
Expected: the size does not fall. Actual: it falls.
Control: no disk fills up.
"""
import errno
import os
import signal

from harness import (IS_CONTROL, MIB, Cluster, mount_tmpfs, parse_json_lines, require_condition,
                     run_isolated)


def fill_disk(directory):
    try:
        with open(directory / "other", "wb", buffering=0) as file:
            while True:
                file.write(bytes(MIB))
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise


def wait_for_listed_row(cluster, server, predicate):
    rows = []

    def is_listed():
        rows[:] = parse_json_lines(
            cluster.run_admin_command("list", "--json", server=server).stdout)
        return rows and predicate(rows[0])

    require_condition(is_listed, 40, "a listed row that satisfies the predicate")
    return {key: rows[0].get(key) for key in ("committed_offset", "replicated")}


def run_scenario(directory):
    cluster = Cluster(directory)
    entry_server, *full_servers = cluster.servers
    for server in full_servers:
        mount_tmpfs(server.disk_directory, "200M")
    cluster.start()
    sender = cluster.start_sender("-", "--name", "stream", servers=[entry_server])

    def write_input(size, servers):
        expected_size = entry_server.get_metrics()["stored_bytes"] + size
        sender.handle.stdin.write(os.urandom(size))
        sender.handle.stdin.flush()
        require_condition(lambda: all(server.get_metrics().get("stored_bytes", 0) >= expected_size
                                      for server in servers), 40, f"stored_bytes={expected_size}")

    write_input(MIB, cluster.servers)
    for server in [] if IS_CONTROL else full_servers:
        fill_disk(server.disk_directory)
    write_input(MIB // 16, [entry_server])
    sender.stop(signal.SIGKILL)
    full_servers[0].handle.send_signal(signal.SIGSTOP)
    first_row = wait_for_listed_row(cluster, entry_server,
                                    lambda row: row["committed_offset"] > MIB)
    full_servers[0].handle.send_signal(signal.SIGCONT)
    second_row = wait_for_listed_row(cluster, full_servers[1], lambda row: row["replicated"])
    return (second_row["committed_offset"] < first_row["committed_offset"],
            f"{first_row=} {second_row=}")


run_isolated(run_scenario)
