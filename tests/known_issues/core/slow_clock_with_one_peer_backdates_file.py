"""O4, P8: `erase --older-than` removes only versions that completed that long ago.

Steps: ingest-3 stops, and ingest-1 restarts with a clock that is 25 hours behind. Save a file that
is a week old through ingest-1. Correct the clock, start ingest-3, and run `erase --older-than 1d`.
Expected: the file stays. Actual: it is erased seconds after its completion.
Control: the clock of ingest-1 is correct.
"""
import glob
import os
import time

from harness import (IS_CONTROL, Cluster, describe_result, require_condition, require_success,
                     run_command, run_isolated)


def make_clock_environment(offset):
    [library_path] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    return {
        "LD_PRELOAD": library_path,
        "FAKETIME": offset,
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        "NO_FAKE_STAT": "1",
    }


def save_old_file(cluster, agent, name):
    source_path, path = cluster.write_source(name, os.urandom(1000)), agent.spool_directory / name
    os.utime(source_path, (0, time.time() - 7 * 86_400))
    os.rename(source_path, path)
    require_condition(lambda: not path.exists(), 120, f"the upload of {name}")


def run_scenario(directory):
    # The certificates must be valid by the slow clock.
    issuer_environment = make_clock_environment("-3d")
    os.environ.update(issuer_environment)
    cluster = Cluster(directory)
    cluster.get_credentials("truck", "truck-1")
    for name in issuer_environment:
        del os.environ[name]
    cluster.start()
    entry_server, _, third_server = cluster.servers
    # Only ingest-1 can be the entry server.
    header = "table ip entry {\nchain input {\ntype filter hook input priority 0"
    rules = [f"udp dport {server.port} drop" for server in cluster.servers[1:]]
    run_command("nft", "-f", "-", input="\n".join([header, *rules, "}\n}\n"]).encode())
    agent = cluster.create_agent(servers=[entry_server]).start()
    save_old_file(cluster, agent, "first")
    third_server.stop()
    entry_server.stop()
    entry_server.environment = make_clock_environment("+0" if IS_CONTROL else "-25h")
    entry_server.start()
    save_old_file(cluster, agent, "clip")
    agent.stop()
    third_server.start()
    entry_server.stop()
    entry_server.environment = {}
    entry_server.start()
    cluster.wait_for_repair()
    require_success(cluster.run_admin_command("erase", "--older-than", "1d", "--yes"))
    download = cluster.run_admin_command("get", "clip")
    return download.returncode != 0, f"get: {describe_result(download)}"


run_isolated(run_scenario)
