"""P5, T7: `pipe --listen --plaintext` never exits if the path fails before the first byte.

Steps: a client connects and its input is still empty when its only path fails for good. Both ends
have `--timeout 3`. Control: the client has sent one byte by then.
Expected: the listener exits 75, as in 0.2.0.
Actual: it still runs after 25 s.
"""
from harness import (IS_CONTROL, PIPE, exit_with_result, start_emulator, start_listener,
                     start_process, wait_for_exit)

start_emulator({"outages": [{"at_s": 1}]})
listener = start_listener("--plaintext --timeout 3 > output")
first_command = "printf a" if IS_CONTROL else "true"
sender = start_process(f"{PIPE} --plaintext --timeout 3 < <({first_command}; sleep 2; echo data)",
                       "sender", "truck")
assert wait_for_exit(sender, 20) == 75
exit_code = wait_for_exit(listener, 25)
exit_with_result(exit_code == 75, f"the sender exited with 75; listener exit_code={exit_code}")
