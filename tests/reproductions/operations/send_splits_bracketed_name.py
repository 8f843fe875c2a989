"""P4, L2: `send '[front]'` uploads the file `front` instead, and exits 0.

Steps: a directory holds the files `[front]` and `front`. Run `haul send '[front]'`.
Expected: `[front]` is saved, or the command fails.
Actual: exit code 0; `front` is saved, and `[front]` is not.
--control: the path is written as `./[front]`.
"""
from pathlib import Path

from harness import IS_CONTROL, Server, run_haul, run_isolated


def check():
    server = Server(1).start().wait_until_ready()
    Path("[front]").write_text("requested file")
    Path("front").write_text("other file")
    result = run_haul("send", "./[front]" if IS_CONTROL else "[front]", *server.get_truck_options())
    names = [row["name"] for row in server.list_versions()]
    return result.returncode == 0 and names != ["[front]"], (
        f"exit_code={result.returncode} saved_names={names}")


run_isolated(check)
