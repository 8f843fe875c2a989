"""A6, docs/agent.md#truncated-logs: a waiting log that is truncated publishes its backup.

Steps: the link is up. The writer of engine.log calls posix_fallocate(0, size) before each write,
and updates a header after it. `tail -F` reads the log. logrotate rotates it (copytruncate, olddir
outside the spool). The work directory must be on ext4 or XFS.
Expected: the lines from before the rotation are committed.
Actual: they are lost. Control: no `tail -F`.
"""
import os
import time

import harness


def write_lines(line_count):
    new_lines = [os.urandom(1500).hex().encode() + b"\n" for _ in range(line_count)]
    for line in new_lines:
        os.posix_fallocate(log.fileno(), 0, log.tell() + len(line))
        log.write(line)
        os.pwrite(log.fileno(), b"%016d" % log.tell(), 0)
        time.sleep(0.1)
    return new_lines


def count_missing_lines():
    content = b"".join(
        harness.download_file(upload["name"], f"--partial --upload-id {upload['upload_id']}")
        for upload in harness.list_uploads()
        if upload["committed_offset"] > 0
    )
    return sum(line not in content for line in lines)


harness.add_link()
harness.start_server()
harness.start_agent('rule = [{pattern = "*.log", follow = true}]')
os.mkdir("old")
log = open("spool/engine.log", "wb", buffering=0)
log.write(os.urandom(5000))
harness.require_condition(lambda: harness.get_committed_bytes() == 5000, "the first commit")
if not harness.IS_CONTROL:
    harness.start_process("tail -F spool/engine.log", "tail")
lines = write_lines(80)
time.sleep(3)
harness.run_logrotate([log.name], "copytruncate", "olddir " + os.path.abspath("old"))
write_lines(150)
missing_count = count_missing_lines()
uploads = [(upload["name"], upload["committed_offset"]) for upload in harness.list_uploads()]
harness.exit_with_result(missing_count == 0, f"{missing_count=} of {len(lines)} {uploads=}")
