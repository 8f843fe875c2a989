"""P1, T1: a Linux Multipath TCP receiver reads a prefix of the bytes that haul sent.

Steps: two paths merge segments. `pipe --plaintext` sends 1,000 bytes to a kernel socket, and the
other 299,000 once the second subflow has joined.
Expected: the socket returns a prefix of the input. Actual: it differs from offset 2,208.
Control: no path merges segments.
"""
import os
import socket
import subprocess
import threading
import time

from harness import (
    IS_CONTROL,
    PIPE,
    exit_with_result,
    run_shell,
    start_emulator,
    start_process,
    wait_until,
)

run_shell("sysctl -w net.mptcp.enabled=1")
path = {"middleboxes": [] if IS_CONTROL else [{"type": "merge"}]}
start_emulator(path, path)
listener = socket.socket(proto=socket.IPPROTO_MPTCP)
listener.settimeout(120)
listener.bind(("198.18.0.1", 7400))
listener.listen()
expected = os.urandom(300_000)
sender = start_process(f"{PIPE} --plaintext", "sender", "truck", stdin=subprocess.PIPE)
sender.stdin.write(expected[:1000])
sender.stdin.flush()
connection = listener.accept()[0]
connection.settimeout(10)
is_joined = wait_until(
    lambda: b"MPJoinAckRx" in run_shell("nstat -as").stdout, 20, is_required=False
)
time.sleep(1)
threading.Thread(target=sender.communicate, args=(expected[1000:],), daemon=True).start()
received = b""
try:
    while expected.startswith(received) and (block := connection.recv(65536)):
        received += block
except OSError as error:
    print(f"recv failed: {error}")
equal_byte_count = len(os.path.commonprefix([received, expected]))
exit_with_result(
    expected.startswith(received), f"{is_joined=} {len(received)=} {equal_byte_count=}"
)
