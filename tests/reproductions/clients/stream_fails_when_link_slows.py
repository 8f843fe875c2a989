"""T7, L6: a TLS listener resets a stream whose bytes keep arriving after its link has slowed.

Steps: `pipe --timeout 5` sends without end on one link, whose rate falls from 50 to 0.5 Mbit/s
after 4 s. Control: the rate is 0.5 Mbit/s from the start.
Expected: the stream continues, since the output grows every second, as in 0.2.0.
Actual: both ends exit 75; the listener prints "the stream made no progress for 5 s".
"""
import time
from pathlib import Path

from harness import (IS_CONTROL, PIPE, exit_with_result, start_emulator, start_listener,
                     start_process)

start_emulator({"rate_mbit": 0.5 if IS_CONTROL else 50, "rtt_ms": 60,
                "queue_ms": 2000 if IS_CONTROL else 20,
                "rate_steps": [{"at_s": 4, "rate_mbit": 0.5}]})
listener = start_listener("--credentials server --timeout 5 > output")
start_process(f"{PIPE} --credentials truck --timeout 5 < /dev/zero", "sender", "truck")
sizes = []
while len(sizes) < 40 and listener.poll() is None:
    time.sleep(1)
    sizes.append(Path("output").stat().st_size)
has_failed = listener.poll() is not None
assert not has_failed or sizes[-2] > sizes[-4], f"the stream really stalled: sizes={sizes}"
exit_with_result(not has_failed, f"listener exit_code={listener.poll()} after {len(sizes)} s; "
                                 f"output sizes of the last seconds: {sizes[-6:]}")
