"""A6, docs/agent.md#truncated-logs: a followed log with O_APPEND survives copytruncate.

Steps: the link is up. A logger with O_APPEND writes one line after each rotation. It is otherwise
idle before the first rotation (copytruncate, olddir outside the spool). It then writes 100 lines
in 10 s, and logrotate runs again 3 s after the last one.
Expected: the 100 lines are committed.
Actual: none is. Control: the line follows the first rotation after 2 s.
"""
import os
import time

import harness

harness.add_link()
harness.start_server()
harness.start_agent('rule = [{pattern = "*.log", follow = true}]')
os.mkdir("old")
writer = open("spool/engine.log", "ab", buffering=0)


def write_line(text):
    line = f"{time.time():.3f} {text}\n".encode()
    writer.write(line)
    return line


def rotate_log():
    harness.run_logrotate([writer.name], "copytruncate", "olddir " + os.path.abspath("old"))


def count_committed_lines():
    content = b"".join(
        harness.download_file(upload["name"], f"--partial --upload-id {upload['upload_id']}") or b""
        for upload in harness.list_uploads())
    return sum(line in content for line in lines)


first_line = write_line("log rotated")
harness.require_condition(lambda: harness.get_committed_bytes() == len(first_line), "a commit")
time.sleep(2.2)
rotate_log()
time.sleep(2 if harness.IS_CONTROL else 0)
write_line("log rotated")
lines = []
for line_index in range(100):
    time.sleep(0.1)
    lines.append(write_line(f"measurement {line_index}"))
time.sleep(3)
print(f"committed lines before the second rotation: {count_committed_lines()}")
rotate_log()
time.sleep(2)
write_line("log rotated")
time.sleep(2)
write_line("measurement of the next generation")
harness.wait_until(lambda: count_committed_lines() == len(lines), 20, 1)
committed_count = count_committed_lines()
committed_offsets = [upload["committed_offset"] for upload in harness.list_uploads()]
harness.exit_with_result(
    committed_count == len(lines),
    f"{committed_count=} of {len(lines)} spool={os.listdir('spool')} {committed_offsets=}")
