"""A request by time beside files that an unset clock has dated."""

import json
import os
import time

import pytest

from harness import open_route
from harness.agents import Agent

EXIT_ABSENT = 3


@pytest.mark.parametrize("has_trigger", [False, True])
def test_request_skips_an_undated_file_that_was_seen_before_since(testbed, has_trigger):
    """The only link is metered. The trigger is a rule without on_request."""
    setting = 'links = "unmetered_only"' if has_trigger else "on_request = true"
    agent = Agent(open_route(testbed, "udp"),
                  f'[link.lo]\nmetered = true\n[[rule]]\npattern = "*.mp4"\n{setting}\n')
    os.utime(agent.add_file("clip.mp4", 10), (300, 300))
    agent.start()
    agent.wait_for_log("scanned the spool")
    server = agent.route.server

    def is_listed():
        result = server.run_admin("list", "--truck", "truck-1", "--on-truck", "--refresh", "--json")
        return [json.loads(line)["name"] for line in result.stdout.splitlines()] == ["clip.mp4"]

    agent.process.wait_while_running(is_listed, "the listing")
    # A later time stands for a wait beyond the agent's margin of one minute.
    since_s = int(time.time()) + 600
    result = server.run_admin("request", "--truck", "truck-1", "--since", since_s, "--wait",
                              "*.mp4")
    assert result.returncode in (0, EXIT_ABSENT), result.stderr
    assert not agent.list_versions(), f"the metered link carried the file: {result.stdout}"
