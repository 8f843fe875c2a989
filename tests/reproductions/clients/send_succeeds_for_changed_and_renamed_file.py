"""U4: `send` exits 0 for a file that is changed and then renamed, as a log rotation does.

Steps: send 1 MB at 2 Mbit/s. After 1.5 s, rewrite and extend the file, then rename it.
Expected: exit code 1, as without the rename (the control).
Actual: exit code 0, and the server has the content from before the change.
"""
import time
from pathlib import Path

from harness import (IS_CONTROL, SEND, exit_with_result, get_content, start_emulator,
                     start_process, start_server, wait_for_exit, write_file)

start_emulator({"rate_mbit": 2})
start_server()
write_file("engine", 1_000_000)
sender = start_process(f"{SEND} engine", "sender", "truck")
time.sleep(1.5)
assert sender.poll() is None, "the upload ended before the change"
expected = write_file("engine", 1_100_000)
if not IS_CONTROL:
    Path("engine").rename("engine.1")
exit_code = wait_for_exit(sender, 60)
is_saved = get_content("engine") == expected
exit_with_result(exit_code == 1 or is_saved,
                 f"exit_code={exit_code}, the file's content is saved: {is_saved}")
