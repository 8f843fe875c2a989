"""A6, docs/agent.md#truncated-logs: bytes that are uncommitted for 3 s get a backup.

Steps: a recorder creates engine.log with a header of 44 bytes, which it updates after each write.
During an outage it writes 200 kB and continues for 12 s. logrotate copies the log to an olddir
outside the spool and truncates it, and the recorder starts again at offset 0. The link returns.
Expected: the 200 kB are saved as a .truncated file.
Actual: the log never had a backup. Control: the agent first sees the file with 4 kB.
"""
import glob
import os
import time
from pathlib import Path

import harness


def write_record(size):
    content = os.urandom(size)
    log.write(content)
    os.pwrite(log.fileno(), log.tell().to_bytes(4, "little"), 40)
    return content


def write_records(duration_s):
    for _ in range(10 * duration_s):
        write_record(200)
        time.sleep(0.1)


def is_uploaded(content):
    return any(
        content
        in harness.download_file(upload["name"], f"--partial --upload-id {upload['upload_id']}")
        for upload in harness.list_uploads()
        if upload["committed_offset"] > 0
    )


harness.add_link()
harness.start_server()
harness.start_agent('rule = [{pattern = "*.log", follow = true}]')
os.mkdir("old")
with open("spool/engine.log", "wb", buffering=0) as log:
    write_record(4000 if harness.IS_CONTROL else 44)
    harness.require_condition(lambda: harness.get_committed_bytes() > 0, "the first commit")
    write_records(3)
    harness.run_shell("ip link set core down")
    write_records(2)
    unsent_bytes = write_record(200_000)
    write_records(12)
    backup_sizes = [os.path.getsize(path) for path in glob.glob("state/unsent_bytes/*")]
    harness.run_logrotate(["spool/engine.log"], "copytruncate", "olddir " + os.path.abspath("old"))
    time.sleep(2)
    log.seek(0)
    write_records(3)
harness.run_shell("ip link set core up")
last_content = Path("spool/engine.log").read_bytes()
os.rename("spool/engine.log", "spool/engine.log.1")
harness.require_condition(lambda: harness.is_saved(last_content), "the second generation")
has_bytes = harness.wait_until(lambda: is_uploaded(unsent_bytes), 10, 1)
harness.exit_with_result(has_bytes, f"{has_bytes=} {backup_sizes=}")
