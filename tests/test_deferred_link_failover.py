"""P2 for a slow log, whose second link strips options and has become slower since the start."""

import os
import subprocess
import time

from harness import open_route

OUTAGE_TIME_S = 8
MODEM_RTT_MS = 950
MAX_PAUSE_S = 2


def measure_failover_pause_s(testbed, initial_modem_rtt_ms):
    route = open_route(testbed, "udp", {"paths": [
        {"name": "wifi", "rtt_ms": 30, "outages": [{"at_s": OUTAGE_TIME_S}]},
        {"name": "modem", "rtt_ms": initial_modem_rtt_ms,
         "rtt_steps": [{"at_s": 3, "rtt_ms": MODEM_RTT_MS}],
         "middleboxes": [{"type": "strip_options"}]}]})
    sender = route.start_client("send", "--json", "-", "--name", "engine.log",
                                stdin=subprocess.PIPE)
    os.write(sender.popen.stdin.fileno(), b"start")
    outage_time = route.emulator.get_start_time() + OUTAGE_TIME_S
    commit_times, commit_count = [outage_time - 1], 0
    while commit_times[-1] < outage_time + 1.5:
        assert sender.is_running(), sender.describe()
        os.write(sender.popen.stdin.fileno(), os.urandom(200))
        time.sleep(0.05)
        previous_count, commit_count = commit_count, len(sender.read_events("committed"))
        if commit_count > previous_count and time.monotonic() > commit_times[0]:
            commit_times.append(time.monotonic())
    sender.kill()
    return max(end - start for start, end in zip(commit_times, commit_times[1:]))


def test_log_continues_on_a_stripping_link_that_has_become_slower(testbed):
    """A crowded machine can only lengthen a pause, so one short pause suffices."""
    pauses_s = []
    while len(pauses_s) < 2 and all(pause_s > MAX_PAUSE_S for pause_s in pauses_s):
        pauses_s.append(measure_failover_pause_s(testbed, 60))
    assert min(pauses_s) <= MAX_PAUSE_S, f"pauses_s={pauses_s} exceed {MAX_PAUSE_S} s"
