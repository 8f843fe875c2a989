"""P2, T7 (RT24): a stream continues when one of two paths fails.

Steps: both paths strip the Multipath TCP options, so `pipe --plaintext` falls back to TCP. After
1 MB the link that carried most of it goes down, and the sender gets 1 kB more.
Expected: the stream continues on the other link. Actual: the sender exits 75.
Control: no path strips options.
"""
import json
import os
import subprocess
from pathlib import Path

from harness import (IS_CONTROL, PIPE, exit_with_result, run_shell, start_emulator, start_listener,
                     start_process, wait_until)


def get_sent_bytes(link):
    [status] = json.loads(run_shell(f"ip -j -s link show {link}", "truck").stdout)
    return status["stats64"]["tx"]["bytes"]


path = {"middleboxes": [] if IS_CONTROL else [{"type": "strip_options", "scope": "all"}]}
start_emulator(path, path)
start_listener("--plaintext > output")
sender = start_process(f"{PIPE} --plaintext --timeout 15", "sender", "truck", stdin=subprocess.PIPE)
content = os.urandom(1_001_000)
sender.stdin.write(content[:1_000_000])
sender.stdin.flush()
wait_until(lambda: Path("output").stat().st_size == 1_000_000, 40)
run_shell(f"ip link set {max('wwan0', 'wwan1', key=get_sent_bytes)} down", "truck")
sender.communicate(content[1_000_000:], timeout=45)
is_delivered = wait_until(lambda: Path("output").read_bytes() == content,
                          10 if sender.returncode == 0 else 0, is_required=False)
exit_with_result(sender.returncode == 0 and is_delivered, f"{sender.returncode=} {is_delivered=}")
