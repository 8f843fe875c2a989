"""A6, P9, docs/upload-protocol.md: with a short open credit, followed logs take turns.

Steps: 15 `send -` of the truck reduce its open credit to 4, as a busy server would. Its agent has a
link of 2 Mbit/s and 300 ms, a backlog of files, and eight logs of 2 kB/s, two with a priority.
Expected: each log commits in each round of at most 7 time slices of 5 s.
Actual: several logs commit nothing for the whole minute. Control: no log has a priority.
--four-logs uses four logs and a limit of 20 s.
"""
import asyncio
import contextlib
import os
import socket
import sys
import threading
import time
from types import SimpleNamespace

from harness import IS_CONTROL, MIB, Cluster, parse_json_lines, require_success, run_isolated

LOG_COUNT, MAX_GAP_S = (4, 20) if "--four-logs" in sys.argv else (8, 45)
PROXY_PORT, BYTES_PER_S, DELAY_S, MAX_QUEUE_S = 7900, 250_000, 0.15, 0.3
RULES = f"""[[rule]]
pattern = "[01].log"
follow = true
priority = {0 if IS_CONTROL else 5}
[[rule]]
pattern = "*.log"
follow = true
"""


def start_proxy(server_port):
    """Delays datagrams in both directions, and limits the rate towards the server."""
    loop = asyncio.new_event_loop()
    listener = socket.socket(type=socket.SOCK_DGRAM)
    listener.bind(("127.0.0.1", PROXY_PORT))
    upstreams, idle_time = {}, 0

    def forward_reply(address):
        loop.call_later(DELAY_S, listener.sendto, upstreams[address].recv(65536), address)

    def forward_request():
        nonlocal idle_time
        datagram, address = listener.recvfrom(65536)
        if address not in upstreams:
            upstreams[address] = socket.socket(type=socket.SOCK_DGRAM)
            loop.add_reader(upstreams[address], forward_reply, address)
        if idle_time - loop.time() <= MAX_QUEUE_S:
            idle_time = max(idle_time, loop.time()) + len(datagram) / BYTES_PER_S
            loop.call_at(idle_time + DELAY_S, upstreams[address].sendto, datagram,
                         ("127.0.0.1", server_port))

    loop.add_reader(listener, forward_request)
    threading.Thread(target=loop.run_forever, daemon=True).start()


def write_continuously(logs, senders):
    while True:
        for log in logs:
            log.write(os.urandom(500))
        for sender in senders:
            with contextlib.suppress(BrokenPipeError):
                os.write(sender.handle.stdin.fileno(), b"x")
        time.sleep(0.25)


def run_scenario(directory):
    cluster = Cluster(directory, 1)
    [server] = cluster.servers
    server.config_path.write_text(
        server.config_path.read_text().replace("\nthreads = 1\n", "\nthreads = 64\n"))
    cluster.start()
    start_proxy(server.port)
    senders = [cluster.start_sender("-", "--name", f"stream-{index}") for index in range(15)]
    agent = cluster.create_agent(RULES, servers=[SimpleNamespace(listen=f"127.0.0.1:{PROXY_PORT}")])
    names = [f"{index}.log" for index in range(LOG_COUNT)]
    logs = [open(agent.spool_directory / name, "ab", buffering=0) for name in names]
    threading.Thread(target=write_continuously, args=(logs, senders), daemon=True).start()
    agent.start()
    time.sleep(5)
    for index in range(10):
        cluster.write_source("file", os.urandom(5 * MIB)).rename(
            agent.spool_directory / f"file-{index}")

    start_time = time.monotonic()
    commits = dict.fromkeys(names, (0, start_time))
    gaps_s = dict.fromkeys(names, 0)
    while (now := time.monotonic()) < start_time + 60:
        listing = require_success(cluster.run_admin_command("list", "--json")).stdout
        offsets = {entry["name"]: entry["committed_offset"] for entry in parse_json_lines(listing)}
        for name, (offset, commit_time) in commits.items():
            gaps_s[name] = max(gaps_s[name], round(now - commit_time))
            if offsets.get(name, 0) > offset:
                commits[name] = offsets[name], now
        time.sleep(0.5)
    if agent.handle.poll() is not None:
        raise RuntimeError(f"the agent exited with {agent.handle.returncode}")
    file_bytes = sum(offset for name, offset in offsets.items() if name.startswith("file-"))
    return max(gaps_s.values()) > MAX_GAP_S, f"gaps_s={list(gaps_s.values())} {file_bytes=}"


run_isolated(run_scenario)
