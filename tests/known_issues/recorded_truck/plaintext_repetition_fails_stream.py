"""T2: a plaintext stream that really repeats its first bytes fails behind a DSS stripper.

Steps: pipe the same line three times, 0.5 s apart, through a middlebox that strips only DSS.
--control sends different lines.
Expected: the stream falls back, and both ends exit with 0.
Actual: the listener takes the repetition for a retransmission by Linux, and resets the stream.
"""
from pathlib import Path

from harness import (
    HAUL, IS_CONTROL, SERVER, exit_with_result, read_log, require_setup, run_shell, start_emulator,
    start_process, wait_until)

start_emulator([{"name": "modem", "middleboxes": [{"type": "strip_options", "option": "dss"}]}])
listener = start_process(f"{HAUL} pipe --plaintext --listen {SERVER} > output", "listener")
require_setup(wait_until(lambda: "listening on" in read_log("listener"), 20), "a ready listener")
lines = ["a", "b", "c", "d"] if IS_CONTROL else ["a"] * 4
sender = run_shell(f"for line in {' '.join(lines)}; do echo $line; sleep 0.5; done | "
                   f"{HAUL} pipe --plaintext --server {SERVER}", "truck", check=False)
output = Path("output").read_text().split()
exit_with_result(sender.returncode == 0 and output == lines,
                 f"the sender's exit_code={sender.returncode}, output={output}")
