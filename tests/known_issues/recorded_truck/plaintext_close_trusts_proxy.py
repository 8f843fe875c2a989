"""T7: a plaintext close succeeds on a proxy's acknowledgement.

Steps: a TCP listener ends its direction at once. Its host then stops receiving, and `pipe
--plaintext` sends 1,000 bytes through a terminating proxy. --control has no proxy.
Expected: the sender fails, since the listener has no byte.
Actual: it exits with 0.
"""
import socket
import subprocess

from harness import (
    HAUL, IS_CONTROL, SERVER, exit_with_result, get_prefix, run_shell, start_emulator, wait_until)

middleboxes = [] if IS_CONTROL else [{"type": "terminating_proxy"}]
start_emulator([{"name": "modem", "middleboxes": middleboxes}])
host, port = SERVER.split(":")
listener = socket.create_server((host, int(port)))
sender = subprocess.Popen(
    [*get_prefix("truck"), HAUL, "pipe", "--plaintext", "--server", SERVER, "--timeout", "5"],
    stdin=subprocess.PIPE)
connection = listener.accept()[0]
connection.shutdown(socket.SHUT_WR)
assert wait_until(lambda: run_shell("ss -Htn state fin-wait-2").stdout, 20), "no ACK of the FIN"
run_shell("nft 'add table ip filter; "
          "add chain ip filter input { type filter hook input priority 0; policy drop; }'")
sender.communicate(bytes(1000), timeout=60)
exit_with_result(sender.returncode != 0, f"the sender's exit_code={sender.returncode}")
