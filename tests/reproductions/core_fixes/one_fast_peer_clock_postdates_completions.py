"""O4: `erase --before` removes the versions that completed before that time.

Steps: the clock of ingest-2 is 200 days ahead; the other clocks are correct. ingest-3 runs
release 0.2.0 (PREVIOUS_HAUL), as in a rolling upgrade. Save a file through ingest-1. Correct the
clock, finish the upgrade, and run `erase --before NOW --yes`.
Expected: the file is erased. Actual: it is dated 200 days ahead; `erase` exits 0 and keeps it.
Control: the clock offset of ingest-2 is 0.
With --restart, all run HAUL: an agent runs, ingest-3 stops, and ingest-1 restarts.
"""
import glob
import os
import sys
import time

from harness import (
    EXIT_NOT_FOUND,
    HAUL,
    IS_CONTROL,
    Cluster,
    parse_json_lines,
    require_condition,
    require_success,
    run_command,
    run_isolated,
)

PREVIOUS_HAUL = os.environ.get("PREVIOUS_HAUL", "build/releases/0.2.0/haul")
SHOULD_RESTART = "--restart" in sys.argv


def save_file(agent, name):
    path = agent.spool_directory / name
    path.write_bytes(os.urandom(1000))
    require_condition(lambda: not path.exists(), 60, f"the upload of {name}")


def block_truck_ports(servers):
    """Prevents `servers` from becoming the entry server."""
    header = "table ip entry {\nchain input {\ntype filter hook input priority 0"
    rules = [f"udp dport {server.port} drop" for server in servers]
    run_command("nft", "-f", "-", input="\n".join([header, *rules, "}\n}\n"]).encode())


def run_scenario(directory):
    cluster = Cluster(directory)
    entry_server, fast_server, third_server = cluster.servers
    [library_path] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    fast_server.environment = {
        "LD_PRELOAD": library_path,
        "FAKETIME": "+0" if IS_CONTROL else "+200d",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        "NO_FAKE_STAT": "1",
    }
    if not SHOULD_RESTART:
        third_server.command[0] = PREVIOUS_HAUL
    cluster.start()
    block_truck_ports([fast_server, third_server])
    agent = cluster.create_agent(servers=[entry_server]).start()
    if SHOULD_RESTART:
        save_file(agent, "first")
        third_server.stop()
        entry_server.stop()
        entry_server.start()
    save_file(agent, "clip")
    fast_completion_count = fast_server.get_metrics().get("cluster_completions_total")
    agent.stop()
    fast_server.environment = {}
    third_server.command[0] = HAUL
    for server in (third_server, fast_server):
        server.stop()
        server.start()
        cluster.wait_for_repair()
    time.sleep(3)
    listing = require_success(cluster.run_admin_command("list", "--json", "--prefix", "clip"))
    completion_time = parse_json_lines(listing.stdout)[0]["completion_time"]
    current_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    require_success(cluster.run_admin_command("erase", "--before", current_time, "--yes"))
    get_exit_code = cluster.run_admin_command("get", "clip").returncode
    return (
        get_exit_code != EXIT_NOT_FOUND,
        f"{current_time=} {completion_time=} {fast_completion_count=} {get_exit_code=}",
    )


run_isolated(run_scenario)
