"""On saturated server links, a followed log waits in turns with a large file of its own truck.

docs/agent.md: followed logs go first. Three servers have links of 40 Mbit/s, which 60 trucks fill. Twelve agents each
follow a log of 200 bytes a second, and upload a clip. --control gives them no clip.

Expected: the logs' median lag is at most 3 s; the control has about 1 s.
"""
import os
import statistics
import time

from harness import (ALL_CPUS, IS_CONTROL, TRUCK_ADDRESSES, Cluster, parse_json_lines, run_isolated,
                     start_thread)

LOG_BYTES_PER_S, MAX_MEDIAN_LAG_S = 200, 3


def measure_lag(directory):
    cluster = Cluster(directory, server_cpus=ALL_CPUS[:2]).start()
    for server in cluster.servers:
        server.limit_input_rate(40, 30)
    agents = [cluster.start_agent(f"truck-{index}", '[[rule]]\npattern = "*.log"\nfollow = true\n',
                                  "--interface", f"modem={TRUCK_ADDRESSES[0]}") for index in range(12)]
    logs = [open(agent.spool_directory / "engine.log", "ab", buffering=0) for agent in agents]

    def append_to_logs():
        while True:
            for log in logs:
                log.write(os.urandom(LOG_BYTES_PER_S // 2))
            time.sleep(0.5)

    start_thread(append_to_logs)
    time.sleep(3)
    for agent in [] if IS_CONTROL else agents:
        (agent.spool_directory / "clip").write_bytes(os.urandom(20_000_000))
    cluster.start_backlog_load(60, 20, duration_s=60)
    time.sleep(10)
    lags_s = []
    end_time = time.monotonic() + 40
    while time.monotonic() < end_time:
        listing = cluster.run_admin_command("list", "--json", "--prefix", "engine.log")
        lags_s += [(logs[0].tell() - entry["committed_offset"]) / LOG_BYTES_PER_S
                   for entry in parse_json_lines(listing.stdout)]
        time.sleep(2)
    median_lag_s = statistics.median(lags_s)
    return median_lag_s > MAX_MEDIAN_LAG_S, f"median_lag_s={median_lag_s} max_lag_s={max(lags_s)}"


run_isolated(measure_lag, "4g")
