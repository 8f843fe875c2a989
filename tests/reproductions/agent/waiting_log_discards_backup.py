"""A6, docs/agent.md#truncated-logs: backed up bytes of a truncated log are saved.

Steps: the writer of engine.log updates a header, so it lacks O_APPEND. During an outage the log
gains 200 kB, which the agent backs up. logrotate copies it to an olddir outside the spool and
truncates it, and the writer continues at its offset. The link returns.
Expected: the 200 kB are saved as a .truncated file.
Actual: the backup is deleted without a message. Control: the header is never updated.
"""
import glob
import os
import time
from pathlib import Path

import harness


def write_record(size):
    content = os.urandom(size)
    log.write(content)
    if not harness.IS_CONTROL:
        os.pwrite(log.fileno(), b"%016d" % log.tell(), 0)
    return content


def has_backup():
    return any(unsent_bytes in Path(path).read_bytes() for path in glob.glob("state/unsent*/*"))


def is_uploaded():
    return any(
        unsent_bytes
        in harness.download_file(upload["name"], f"--partial --upload-id {upload['upload_id']}")
        for upload in harness.list_uploads()
        if upload["committed_offset"] > 0
    )


harness.add_link()
harness.start_server()
harness.start_agent('rule = [{pattern = "*.log", follow = true}]')
os.mkdir("old")
log = open("spool/engine.log", "wb", buffering=0)
write_record(5000)
harness.require_condition(lambda: harness.get_committed_bytes() == 5000, "the first commit")
write_record(100)
time.sleep(2)
harness.run_shell("ip link set core down")
unsent_bytes = write_record(200_000)
harness.require_condition(has_backup, "the backup")
time.sleep(2)
harness.run_logrotate(["spool/engine.log"], "copytruncate", "olddir " + os.path.abspath("old"))
for _ in range(150):
    write_record(100)
    time.sleep(0.1)
harness.run_shell("ip link set core up")
log.close()
content = Path("spool/engine.log").read_bytes()
os.rename("spool/engine.log", "spool/engine.log.1")
harness.require_condition(lambda: harness.is_saved(content), "the second generation")
is_correct = harness.wait_until(is_uploaded, 10, 1)
uploads = [(upload["name"], upload["committed_offset"]) for upload in harness.list_uploads()]
harness.exit_with_result(is_correct, f"has_backup={has_backup()} {uploads=}")
