"""T2: behind a DSS stripper, one byte that equals an earlier one resets a plaintext stream.

Steps: pipe the text "the hour" one byte each 0.2 s. Control: "the door".
Expected: the stream falls back, and both ends exit 0, as in 0.2.0.
Actual: the listener takes the second "h" for a retransmission, and both ends exit 75.
"""
from pathlib import Path

from harness import (IS_CONTROL, PIPE, exit_with_result, run_shell, start_emulator,
                     start_listener, wait_for_exit)

start_emulator({"middleboxes": [{"type": "strip_options", "option": "dss"}]})
listener = start_listener("--plaintext --timeout 10 > output")
expected = "the door" if IS_CONTROL else "the hour"
writes = "; ".join(f"printf '{character}'; sleep 0.2" for character in expected)
sender = run_shell(f"({writes}) | {PIPE} --plaintext --timeout 10", "truck", check=False)
exit_codes = sender.returncode, wait_for_exit(listener, 5)
actual = Path("output").read_text()
exit_with_result(exit_codes == (0, 0) and actual == expected,
                 f"(sender, listener) exit_codes={exit_codes}, output={actual!r}")
