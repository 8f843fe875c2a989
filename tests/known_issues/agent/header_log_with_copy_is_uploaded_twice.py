"""A6, docs/agent.md#truncated-logs: a log that is truncated with a copy in the spool is sent once.

Steps: the link is up. The writer of engine.log updates a header after each write, so it lacks
O_APPEND. The log grows to 2 MB, and logrotate rotates it (copytruncate, with the copy in the
spool). The writer continues.
Expected: the copy is saved, and no .truncated file exists.
Actual: the backup is uploaded too. Control: the header is never updated.
"""
import os
import time
from pathlib import Path

import harness


def write_records(record_count, record_size):
    for _ in range(record_count):
        log.write(os.urandom(record_size))
        if not harness.IS_CONTROL:
            os.pwrite(log.fileno(), b"%016d" % log.tell(), 0)
        time.sleep(0.1)


harness.add_link()
harness.start_server()
harness.start_agent('rule = [{pattern = "*.log", follow = true}]')
log = open("spool/engine.log", "wb", buffering=0)
write_records(1, 5000)
harness.require_condition(lambda: harness.get_committed_bytes() == 5000, "the first commit")
write_records(100, 20_000)
harness.run_logrotate([log.name], "copytruncate")
copy = Path("spool/engine.log.1").read_bytes()
write_records(120, 100)
harness.require_condition(lambda: harness.is_saved(copy), "the copy")
uploads = [(upload["name"], upload["committed_offset"]) for upload in harness.list_uploads()]
harness.exit_with_result(not any(name.endswith(".truncated") for name, _ in uploads), f"{uploads=}")
