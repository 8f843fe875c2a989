"""L1: exit code 2 means a usage error, and a valid `get` never has it.

Steps: save 96 MiB, and start a `get` whose reader is slow. Remove the version, send the file again,
and stop that sender after its first commit. Let the reader continue.
Expected: exit code 3 or 75. Actual: 2. Control: the file is not sent again.
"""
import os
import signal
import subprocess
import time

from harness import (HAUL, IS_CONTROL, MIB, Cluster, describe_result, limit_rate, parse_json_lines,
                     remove_rate_limit, require_condition, require_success, run_isolated)


def run_scenario(directory):
    cluster = Cluster(directory, 1).start()
    [server] = cluster.servers
    path = cluster.write_source("clip", os.urandom(96 * MIB))
    sender = cluster.start_sender(path)
    require_condition(lambda: sender.list_events("completed"), 60, "the completion")
    [entry] = parse_json_lines(require_success(cluster.run_admin_command("list", "--json")).stdout)
    download = subprocess.Popen(
        [HAUL, "get", "--admin", server.admin, "--truck", "truck-1", "clip",
         "--credentials", cluster.get_credentials("operator", "operator")],
        stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    time.sleep(3)
    require_success(cluster.run_admin_command("remove", "--sha256", entry["sha256"], "clip"))
    if not IS_CONTROL:
        limit_rate([server.port], "20mbit")
        sender = cluster.start_sender(path)
        require_condition(sender.get_committed_offset, 30, "the first commit")
        sender.stop(signal.SIGKILL)
        remove_rate_limit()
    output, error_output = download.communicate(timeout=60)
    result = subprocess.CompletedProcess(download.args, download.returncode, output, error_output)
    return result.returncode not in (3, 75), f"get: size={len(output)} {describe_result(result)}"


run_isolated(run_scenario)
