"""A6, docs/agent.md#truncated-logs: the lines of a preallocated log survive copytruncate.

Steps: the link is up. A writer preallocates 1 MiB of engine.log, and writes 2,000 lines in 20 s.
12 s later logrotate rotates it (copytruncate, olddir outside the spool).
Expected: all lines are committed.
Actual: those after the first 4 s are lost. Control: the log is not preallocated.
"""
import os
import time

import harness


def download_all_versions():
    return b"".join(
        harness.download_file(upload["name"], f"--partial --upload-id {upload['upload_id']}")
        for upload in harness.list_uploads()
        if upload["committed_offset"] > 0
    )


def count_missing_lines():
    content = download_all_versions()
    return sum(line not in content for line in lines)


def make_lines(line_count):
    return [os.urandom(40).hex().encode() + b"\n" for _ in range(line_count)]


def rotate_log():
    harness.run_logrotate([log.name], "copytruncate", "olddir " + os.path.abspath("old"))


harness.add_link()
harness.start_server()
harness.start_agent('rule = [{pattern = "*.log", follow = true}]')
os.mkdir("old")
log = open("spool/engine.log", "wb", buffering=0)
if not harness.IS_CONTROL:
    os.posix_fallocate(log.fileno(), 0, harness.MIB)
lines = make_lines(2000)
for line in lines:
    log.write(line)
    time.sleep(0.01)
time.sleep(12)
rotate_log()
time.sleep(2)
log.write(b"next generation\n")
harness.wait_until(lambda: count_missing_lines() == 0, 15, 1)
missing_count = count_missing_lines()
uploads = [(upload["name"], upload["committed_offset"]) for upload in harness.list_uploads()]
harness.exit_with_result(missing_count == 0, f"{missing_count=} of {len(lines)} {uploads=}")
