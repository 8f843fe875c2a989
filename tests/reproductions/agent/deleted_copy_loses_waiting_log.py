"""A6, docs/agent.md#truncated-logs: the backed-up bytes of a truncated log are saved.

Steps: the writer of engine.log updates a header, so the log waits and has a backup. During an
outage logrotate rotates it twice (copytruncate, rotate 1, with the copy in the spool). The second
rotation deletes the first copy. The link returns.
Expected: the lines of the first generation are committed, as those of any other followed log are.
Actual: they are lost, since the queued copy removed their backup.
Control: the header is never updated.
"""
import os
import time

import harness


def write_lines(line_count):
    new_lines = [os.urandom(2000).hex().encode() + b"\n" for _ in range(line_count)]
    for line in new_lines:
        log.write(line)
        if not harness.IS_CONTROL:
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
log = open("spool/engine.log", "wb", buffering=0)
log.write(os.urandom(5000))
harness.require_condition(lambda: harness.get_committed_bytes() == 5000, "the first commit")
harness.run_shell("ip link set core down")
lines = write_lines(80)
time.sleep(3)
for _ in range(2):
    harness.run_logrotate([log.name], "copytruncate", "rotate 1")
    write_lines(80)
harness.run_shell("ip link set core up")
log.close()
os.rename("spool/engine.log", "spool/engine.log.0")
harness.require_condition(lambda: not os.path.exists("spool/engine.log.0"), "the last generation")
harness.wait_until(lambda: count_missing_lines() == 0, 10, 1)
missing_count = count_missing_lines()
uploads = [(upload["name"], upload["committed_offset"]) for upload in harness.list_uploads()]
harness.exit_with_result(missing_count == 0, f"{missing_count=} of {len(lines)} {uploads=}")
