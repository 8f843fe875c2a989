"""P2, P4, docs/upload-protocol.md#haul-send: `send -` survives short outages of its links.

Steps: one healthy server, a multipath link (200 ms), and a link that strips options (30 ms).
Every 4 s, the second link loses its uplink for 1.5 s. About 0.6 s into that, the first loses its
downlink for 1.5 s. The bug is a race, so four senders run at once.
Expected: `send -` continues.
Actual: it exits 1, "the server needs offset=N again". Control: only the first link has outages.
"""
import subprocess

import harness

CYCLE_COUNT, PERIOD_S, SENDER_COUNT = 12, 4, 4


def make_outages(direction, start_s):
    return [
        {"at_s": start_s + PERIOD_S * index, "for_s": 1.5, "direction": direction}
        for index in range(CYCLE_COUNT)
    ]


harness.start_emulator(
    {"rate_mbit": 60, "rtt_ms": 200, "outages": make_outages("downlink", 2.6)},
    {
        "rate_mbit": 20,
        "rtt_ms": 30,
        "middleboxes": [{"type": "strip_options"}],
        "outages": [] if harness.IS_CONTROL else make_outages("uplink", 2),
    },
)
harness.start_server()
senders = []
for index in range(SENDER_COUNT):
    producer = harness.start_process("cat /dev/urandom", "producer", stdout=subprocess.PIPE)
    senders.append(harness.start_process(
        f"{harness.SEND} - --name stream-{index}", "send", "truck", producer.stdout))
has_exited = harness.wait_until(
    lambda: any(sender.poll() is not None for sender in senders), CYCLE_COUNT * PERIOD_S + 1, False)
exit_codes = [sender.poll() for sender in senders]
if has_exited and "no longer in memory" not in harness.read_log("send"):
    raise RuntimeError(f"send failed with {exit_codes=}: {harness.read_log('send')}")
harness.exit_with_result(not has_exited, f"{exit_codes=}")
