"""A16: a followed file that is written below its sent length waits until it is closed.

Steps: a recorder creates engine.log with a header of 44 bytes. It then appends 200 kB/s for 20 s,
and updates the length in the header after each write, as in a WAV file. Nothing truncates it.
Expected: one partial version and the complete one, under twice its size in all.
Actual: it is uploaded again from offset 0 twice a second, at any size.
Control: the agent first sees the file with 4 kB, so its sample excludes the header.
"""
import os
import time
from pathlib import Path

import harness

INITIAL_SIZE = 4000 if harness.IS_CONTROL else 44

harness.add_link()
harness.start_server()
harness.start_agent('rule = [{pattern = "*.log", follow = true}]')
with open("spool/engine.log", "wb", buffering=0) as log:
    log.write(os.urandom(INITIAL_SIZE))
    harness.require_condition(lambda: harness.get_committed_bytes() > 0, "the first commit")
    for _ in range(200):
        log.write(os.urandom(20_000))
        os.pwrite(log.fileno(), log.tell().to_bytes(4, "little"), 40)
        time.sleep(0.1)
content = Path("spool/engine.log").read_bytes()
os.rename("spool/engine.log", "spool/engine.log.1")
harness.require_condition(lambda: harness.is_saved(content), "the complete version")
committed_bytes = harness.get_committed_bytes()
harness.exit_with_result(
    committed_bytes < 2 * len(content),
    f"file_size={len(content)} {committed_bytes=} version_count={len(harness.list_uploads())}",
)
