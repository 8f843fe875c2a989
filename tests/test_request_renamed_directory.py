"""A request whose files move with their directory."""

import pytest

from harness import open_route
from harness.agents import Agent
from harness.testbed import DEFAULT_TRUCK
from test_expected_failures import check_promise, poll_condition

SLOW_WORKLOAD = {"upload_bytes": 0, "paths": [{"name": "modem", "rate_mbit": 4, "rtt_ms": 10}]}


@pytest.mark.parametrize("has_trigger", [False, True])
def test_request_counts_a_file_once_after_the_rename_of_its_directory(testbed, has_trigger):
    """F15, L1: every matching file is saved, so the request succeeds."""
    agent = Agent(open_route(testbed, "udp", SLOW_WORKLOAD),
                  '[[rule]]\npattern = "*"\non_request = true\n')
    path = agent.add_file("current/clip.mp4", 4_000_000)
    agent.start()
    request = testbed.start_haul("request", *agent.route.server.get_admin_arguments(),
                                 "--truck", DEFAULT_TRUCK, "--wait", "*.mp4")
    agent.wait_for_commit()
    agent.run_control("pause")
    if has_trigger:
        path.parent.rename(agent.spool / "trip-17")
        poll_condition(lambda: "of 2 files" in request.read_stdout(), 8)
    agent.run_control("resume")
    exit_code = request.wait()
    assert agent.list_complete_hashes() == list(agent.hashes.values())
    check_promise(exit_code == 0, request.read_stdout() + request.read_stderr())
