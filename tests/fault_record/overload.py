"""The load of record_history.py --overload, whose servers share one processor."""
import os

from harness import Process, parse_json_lines, run_haul, wait_until

SERVER_PROCESSOR = max(os.sched_getaffinity(0))
TRUCK_COUNT = 1500


def run_overload(recorder, duration_s):
    cluster, start = recorder.cluster, recorder.get_time()
    # A busy loop reduces the servers' capacity, and so the load that saturates them.
    busy_loop = Process(["taskset", "-c", SERVER_PROCESSOR, "sh", "-c", "while :; do :; done"],
                        cluster.directory / "busy-loop.log").start()
    result = run_haul(
        "load", "--json", "--network", "udp", "--ca-dir", cluster.directory / "ca", "--threads", 2,
        "--server", ",".join(server.listen for server in cluster.servers), "--paths", 1,
        "--trucks", TRUCK_COUNT, "--connections", TRUCK_COUNT, "--busy-connections", TRUCK_COUNT,
        "--truck-mbit", 0.5, "--paced", "--rtt-ms", 60, "--file-size", "200kB", "--file-rate", 0,
        "--duration", duration_s, "--drain", 0, "--verify", 100,
        "--admin", ",".join(server.admin for server in cluster.servers),
        "--operator-credentials", cluster.get_credentials("operator", "operator"),
        timeout_s=duration_s + 300,
    )
    busy_loop.stop()

    def count_waiting_trucks():
        return sum(server.get_metrics().get("waiting_trucks", 0) for server in cluster.servers)

    wait_until(lambda: not count_waiting_trucks(), 90, 1)
    recorder.record(
        "overload", start, exit_code=result.returncode, stderr=result.stderr.decode()[-400:],
        summary=[{}, *parse_json_lines(result.stdout)][-1],
        final_waiting_count=count_waiting_trucks(),
    )
