"""P1, T8: a listener still outputs Linux's retransmission twice if the opener writes steadily.

Steps: a Linux opener sends a line and gets its DATA_ACK. From then on, a filter removes the option
in both directions. The opener writes a numbered line every 50 ms (control: only one line).
Expected: the output is a prefix of the input; the stream may fail.
Actual: the output has repeated lines.
"""
import sys
from pathlib import Path

from harness import (IS_CONTROL, exit_with_result, run_shell, start_emulator, start_listener,
                     start_process, wait_for_exit, wait_until)

LINE_COUNT = 1 if IS_CONTROL else 100
start_emulator({"rtt_ms": 10})
run_shell("echo 1 > /proc/sys/net/mptcp/enabled", "truck")  # Only in this private namespace.
listener = start_listener("--plaintext --timeout 5 > output")
Path("peer.py").write_text(f"""import os, socket, time
peer = socket.socket(socket.AF_INET, socket.SOCK_STREAM, socket.IPPROTO_MPTCP)
peer.connect(("198.18.0.1", 7400))
peer.sendall(b"first\\n")
while not os.path.exists("resume"):
    time.sleep(0.01)
for index in range({LINE_COUNT}):
    peer.sendall(b"%03d\\n" % index)
    time.sleep(0.05)
time.sleep(3)""")
peer = start_process(f"{sys.executable} peer.py", "peer", "truck")
wait_until(lambda: Path("output").read_text(), 10)
wait_until(lambda: run_shell("ss -HM", "truck").stdout.split()[:3] == [b"ESTAB", b"0", b"0"], 10)
run_shell("nft 'add table ip strip; " + "".join(
    f"add chain ip strip {hook} {{ type filter hook {hook} priority 0; }}; "
    f"add rule ip strip {hook} meta l4proto tcp reset tcp option mptcp; "
    for hook in ("input", "output")) + "'", "truck")
Path("resume").touch()
wait_for_exit(peer, 20)
exit_code = wait_for_exit(listener, 5)
expected = "first\n" + "".join(f"{index:03d}\n" for index in range(LINE_COUNT))
actual = Path("output").read_text()
exit_with_result(expected.startswith(actual),
                 f"listener exit_code={exit_code}, {len(actual)} bytes of output for "
                 f"{len(expected)} of input: {actual.split()[:16]}")
