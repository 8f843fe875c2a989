"""P4, P5's condition: the read-back of a resumed upload restarts the deadline while it advances.

Steps: `send -` commits 440 MiB on three servers. One replica restarts, and its disk reads
5.5 MiB/s (8 GB at 100 MB/s take as long). Another is killed, and the stream ends. After 3 s of
read-back, the truck cannot reach its entry server for 15 s, and reopens on another.
Expected: `send` exits 0 after about 80 s. Actual: it exits 75, although the read-back advances.
Control: the entry server stays reachable.
"""
import os
import signal
import time

from harness import IS_CONTROL, KIB, MIB, Cluster, require_condition, run_command, run_isolated

PREFIX_SIZE = 440 * MIB


def interrupt_link(servers, duration_s):
    header = "table ip outage {\nchain input {\ntype filter hook input priority 0"
    rules = [f"udp dport {server.port} drop" for server in servers]
    run_command("nft", "-f", "-", input="\n".join([header, *rules, "}\n}\n"]).encode())
    time.sleep(duration_s)
    run_command("nft", "delete", "table", "ip", "outage")


def run_scenario(directory):
    cluster = Cluster(directory).start()
    sender = cluster.start_sender("-", "--name", "stream")
    for _ in range(PREFIX_SIZE // MIB):
        sender.handle.stdin.write(os.urandom(MIB))
    sender.handle.stdin.flush()
    require_condition(
        lambda: all(item.get_metrics()["stored_bytes"] == PREFIX_SIZE for item in cluster.servers),
        60,
        f"stored_bytes={PREFIX_SIZE}",
    )
    entry_address = sender.list_events("committed")[-1]["server"]
    restarted_server, killed_server = (
        server for server in cluster.servers if server.listen != entry_address
    )
    restarted_server.install_read_shim()
    restarted_server.set_read_fault(5632 * KIB)
    restarted_server.stop()
    restarted_server.start().wait_for_readiness()
    killed_server.stop(signal.SIGKILL)
    sender.handle.stdin.write(os.urandom(MIB))
    sender.handle.stdin.close()
    start_time = time.monotonic()
    time.sleep(3)
    if not IS_CONTROL:
        interrupt_link([server for server in cluster.servers if server.listen == entry_address], 15)
    exit_code = sender.handle.wait(150)
    duration_s = time.monotonic() - start_time
    errors = [event["error"] for event in sender.list_events("failed")]
    open_counts = [
        server.get_metrics().get('uploads_total{event="opened"}') for server in cluster.servers
    ]
    return exit_code != 0, f"{exit_code=} {duration_s=:.0f} {open_counts=} {errors=}"


run_isolated(run_scenario)
