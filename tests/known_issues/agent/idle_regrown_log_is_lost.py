"""A6, docs/agent.md#truncated-logs: a small followed log with O_APPEND survives copytruncate.

Steps: the link is up. Just after each rotation (copytruncate, olddir outside the spool), a logger
writes a report that is a line longer than the last. It is then idle for 10 s.
Expected: the second report is committed, from the log or from its backup.
Actual: it never is, and its backup is replaced. Control: each report follows after 2 s.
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
log = open("spool/engine.log", "ab", buffering=0)
first_size = log.write(b"".join(make_lines(30)))
harness.require_condition(lambda: harness.get_committed_bytes() == first_size, "the first commit")
time.sleep(2)
lines = make_lines(31)
for report in (lines, make_lines(32)):
    rotate_log()
    time.sleep(2 if harness.IS_CONTROL else 0)
    log.write(b"".join(report))
    time.sleep(10)
log.close()
os.rename("spool/engine.log", "spool/engine.log.1")
harness.wait_until(lambda: count_missing_lines() == 0, 15, 1)
missing_count = count_missing_lines()
uploads = [(upload["name"], upload["committed_offset"]) for upload in harness.list_uploads()]
harness.exit_with_result(missing_count == 0, f"{missing_count=} of {len(lines)} {uploads=}")
