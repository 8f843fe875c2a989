"""P9: a delay on some trucks' own links must not throttle the other trucks of an idle server."""

import os
import subprocess
import time

import pytest

from harness import write_random_file
from harness.monitoring import MonitoredServer
from test_expected_failures import check_promise, poll_condition

FAST_FILE_SIZE = 100_000_000
FAST_FILE_TIMEOUT_S = 20  # It takes under 1 s on an idle machine.
WARM_UP_DURATION_S = 8


def start_other_trucks(server, truck_count, path, source, **workload):
    """Each truck runs `haul send` with the arguments `source`, on a link of its own."""
    testbed = server.testbed
    credentials = [testbed.get_credentials("truck", f"other-{index}")
                   for index in range(truck_count)]
    paths = [path | {"name": f"modem{index}"} for index in range(truck_count)]
    emulator = testbed.start_udp_emulator({"timeout_s": 600, "paths": paths} | workload,
                                          [server.address])
    return [testbed.start_haul("send", *source, "--json", "--network", "udp",
                               "--server", emulator.servers[0], "--credentials", directory,
                               "--interface", f"{name}={address}", stdin=subprocess.PIPE)
            for directory, (name, address) in zip(credentials, emulator.client_addresses.items())]


def start_clip_uploads(server, truck_count, path, **workload):
    clip_path = server.testbed.make_path("clip")
    write_random_file(clip_path, 20_000_000)
    for sender in start_other_trucks(server, truck_count, path, [clip_path], **workload):
        sender.wait_for_event("committed")
    time.sleep(WARM_UP_DURATION_S)


def check_fast_upload(server, feed_logs=lambda: None):
    path = server.testbed.make_path("fast")
    sha256 = write_random_file(path, FAST_FILE_SIZE)
    sender = server.start_send(path)

    def has_exited():
        feed_logs()
        return not sender.is_running()

    is_finished = poll_condition(has_exited, FAST_FILE_TIMEOUT_S)
    offset = max((event["committed_offset"] for event in sender.read_events("committed")),
                 default=0)
    limit = server.fetch_metrics()["pipeline_limit_bytes"]
    # Without a limit, only the machine is slow.
    check_promise(is_finished or limit == 0,
                  f"committed_offset={offset} of {FAST_FILE_SIZE} after {FAST_FILE_TIMEOUT_S} s, "
                  f"with pipeline_limit_bytes={limit}")
    assert sender.wait() == 0, sender.describe()
    assert server.fetch_sha256(path.name) == sha256


def test_slow_trucks_do_not_throttle_a_fast_one(testbed):
    server = MonitoredServer(testbed, thread_count=1)
    start_clip_uploads(server, 16, {"rate_mbit": 0.064, "rtt_ms": 100,
                                    "queue_ms": 1000})
    check_fast_upload(server)


@pytest.mark.parametrize("cell_mbit", [2, 12])
def test_congested_cell_does_not_throttle_a_truck_outside_it(testbed, cell_mbit):
    server = MonitoredServer(testbed, thread_count=1)
    cell = {"rate_mbit": cell_mbit, "queue_ms": 1000}
    start_clip_uploads(server, 24, {"rate_mbit": 1, "rtt_ms": 60, "bottleneck": "cell"},
                       bottlenecks={"cell": cell})
    check_fast_upload(server)


def test_longer_rtt_of_slow_logs_does_not_throttle_a_fast_truck(testbed):
    server = MonitoredServer(testbed, thread_count=1)
    rtt_steps = [{"at_s": 5, "rtt_ms": 600}]
    senders = start_other_trucks(server, 16, {"rtt_ms": 60, "rtt_steps": rtt_steps},
                                 ["-", "--name", "engine.log"])
    start_time = time.monotonic()
    write_count = 0

    def feed_logs():
        """Each log grows by 200 bytes a second."""
        nonlocal write_count
        while write_count < (time.monotonic() - start_time) * len(senders):
            os.write(senders[write_count % len(senders)].popen.stdin.fileno(), os.urandom(200))
            write_count += 1

    poll_condition(feed_logs, WARM_UP_DURATION_S + 2)
    check_fast_upload(server, feed_logs)
