"""A6, docs/agent.md#truncated-logs: a backup lacks only what was written in the last second.

Steps: the link is up. The writer of engine.log updates a header, so the log waits, and gets a
backup of 8 kB. It gains 100 lines and another update of its header. 7 s later logrotate rotates
it (copytruncate, olddir outside the spool).
Expected: the 100 lines are committed.
Actual: none is. Control: the second update of the header is omitted.
"""
import glob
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
first_size = log.write(b"count=100\n" + b"".join(make_lines(100)))
harness.require_condition(lambda: harness.get_committed_bytes() == first_size, "the first commit")
time.sleep(1)
os.pwrite(log.fileno(), b"count=101\n", 0)
log.write(make_lines(1)[0])
harness.require_condition(lambda: glob.glob("state/unsent_bytes/*"), "the backup")
time.sleep(1)
lines = make_lines(100)
if not harness.IS_CONTROL:
    os.pwrite(log.fileno(), b"count=201\n", 0)
log.write(b"".join(lines))
time.sleep(7)
rotate_log()
time.sleep(2)
log.write(b"next generation\n")
harness.wait_until(lambda: count_missing_lines() == 0, 15, 1)
missing_count = count_missing_lines()
uploads = [(upload["name"], upload["committed_offset"]) for upload in harness.list_uploads()]
harness.exit_with_result(missing_count == 0, f"{missing_count=} of {len(lines)} {uploads=}")
