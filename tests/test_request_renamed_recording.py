"""A request for a recording that its writer renames after the close."""

import pytest

from harness import open_route
from harness.agents import Agent
from harness.testbed import DEFAULT_TRUCK
from test_expected_failures import check_promise


@pytest.mark.parametrize("has_trigger", [False, True])
def test_request_saves_a_recording_that_is_renamed_at_its_end(testbed, has_trigger):
    """F15: the request covers the file that matched at its arrival, and waits for its writer."""
    agent = Agent(open_route(testbed), '[[rule]]\npattern = "*"\non_request = true\n')
    path = agent.spool / "0900.mp4"
    with path.open("wb", buffering=0) as recording:
        recording.write(b"frames")
        agent.start()
        agent.wait_for_log("scanned the spool")
        request = testbed.start_haul("request", *agent.route.server.get_admin_arguments(),
                                     "--truck", DEFAULT_TRUCK, "--wait", path.name)
        request.wait_while_running(lambda: "0 of 1 files" in request.read_stdout(), "the match")
        if has_trigger:
            path.rename(path.with_name("0900-0905.mp4"))
    exit_code = request.wait()
    check_promise(exit_code == 0 and len(agent.list_complete_hashes()) == 1,
                  f"{exit_code=}, and the spool has {agent.list_files()}")
