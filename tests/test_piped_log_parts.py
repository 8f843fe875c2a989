"""The parts into which `haul log` divides its input."""

import os
import subprocess
import time

import pytest

from harness import open_route
from harness.agents import Agent
from harness.fault_cluster import FAKETIME_LIBRARY
from test_expected_failures import check_promise, poll_condition, write_input

CLOCK_RATE = 3600


@pytest.mark.parametrize("has_trigger", [False, True])
def test_negated_ignore_pattern_covers_the_rotated_parts(testbed, has_trigger):
    """G10, A17: a rule or a request for engine.log also matches engine.TIME.log."""
    pattern = "!engine.log" if has_trigger else "!engine*.log"
    agent = Agent(open_route(testbed), f'[spool]\nignore = ["*", "{pattern}"]\n')
    lines = [f"line {index}\n" for index in range(3)]
    writer = testbed.start_haul("log", "engine.log", "--spool-dir", agent.spool, "--max-size", 1,
                                stdin=subprocess.PIPE)
    writer.popen.communicate("".join(lines).encode(), timeout=60)
    agent.start()
    agent.wait_for_log("scanned the spool")
    drain = testbed.run_haul("agent", "drain", "--state-dir", agent.state_directory)
    assert drain.returncode == 0, drain.stderr
    saved_lines = sorted(
        agent.fetch_text(version["name"], "--partial", "--upload-id", version["upload_id"])
        for version in agent.list_versions())
    check_promise(saved_lines == lines, f"{saved_lines=}, and the spool has {agent.list_files()}")


def check_rotation_by_age(testbed, first_input, later_input):
    """G11: the writer's clock advances by an hour in each second."""
    spool = testbed.make_path("spool")
    spool.mkdir()
    environment = {"LD_PRELOAD": str(FAKETIME_LIBRARY), "FAKETIME": f"+0 x{CLOCK_RATE}"}
    writer = testbed.start_haul("log", "engine.log", "--spool-dir", spool, stdin=subprocess.PIPE,
                                env=os.environ | environment)
    write_input(writer, first_input)
    writer.wait_while_running(lambda: list(spool.glob("engine*.log")), "the first part")
    time.sleep(2)
    write_input(writer, later_input)
    check_promise(poll_condition(lambda: list(spool.glob("engine.*.log")), 8),
                  f"after ten hours, the spool has {os.listdir(spool)}")


@pytest.mark.parametrize("has_trigger", [False, True])
def test_idle_log_is_rotated_after_an_hour(testbed, has_trigger):
    check_rotation_by_age(testbed, b"line\n", b"" if has_trigger else b"line\n")


@pytest.mark.parametrize("has_trigger", [False, True])
def test_log_without_line_feeds_is_rotated_after_an_hour(testbed, has_trigger):
    record = b"frame\r" if has_trigger else b"frame\n"
    check_rotation_by_age(testbed, record, record)
