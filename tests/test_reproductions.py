"""Runs each script of reproductions/, which shows one bug on the real programs.

A script exits with 0 for correct behaviour, 1 for the bug, and 2 for an error in its set-up. With
--control it omits the trigger. Those in reproductions/open.txt are strict expected failures.
"""

import os
import shutil
import subprocess
import sys

import pytest

from harness import REPOSITORY_ROOT
from harness.releases import get_previous_binary
from test_expected_failures import BugShown, check_promise

SCRIPT_DIRECTORY = REPOSITORY_ROOT / "tests/reproductions"
TIMEOUT_S = 900
VARIANTS = ("field/piped_log_loses_shutdown_lines.py --reload",
            "recorded/expired_server_stays_accepted.py --expired-truck",
            "recorded/failed_release_deletes_held_file.py --viewer",
            "recorded/mount_point_with_marker_denies_files.py --fstab",
            "recorded/stalled_trucks_stop_all_exports.py --single")
# They measure rates or take gigabytes, so each needs an idle machine.
HEAVY_PREFIXES = ("limits/", "overload/", "history/locked_checkpoints_stall_servers",
                  "history/retention_of_one_log_stalls_server",
                  "clients/returning_link_pauses_upload")


def list_cases():
    commands = [*VARIANTS, *(str(path.relative_to(SCRIPT_DIRECTORY))
                             for path in SCRIPT_DIRECTORY.glob("*/*.py") if path.stem != "harness")]
    open_commands = set((SCRIPT_DIRECTORY / "open.txt").read_text().splitlines())
    assert open_commands <= set(commands)
    for command in sorted(commands):
        marks = [pytest.mark.heavy if command.startswith(HEAVY_PREFIXES) else pytest.mark.script]
        if command in open_commands:
            marks.append(pytest.mark.xfail(raises=BugShown, strict=True, reason="known issue"))
        yield pytest.param(command, marks=marks)


@pytest.mark.privileged
@pytest.mark.parametrize("command", list_cases())
def test_script_shows_no_bug(testbed, command):
    script, *arguments = command.split()
    environment = os.environ | {
        "HAUL": str(testbed.binary), "PREVIOUS_HAUL": str(get_previous_binary()),
        "MINIO": shutil.which("minio"), "WEED": shutil.which("weed"),
        "PYTHONDONTWRITEBYTECODE": "1"}
    result = subprocess.run(
        ["timeout", str(TIMEOUT_S), sys.executable, SCRIPT_DIRECTORY / script, *arguments],
        env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
        errors="replace")
    assert result.returncode in (0, 1), result.stdout
    check_promise(result.returncode == 0, result.stdout)
