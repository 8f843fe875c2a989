"""An agent configuration of release 0.3.0 deletes no file earlier than it did there."""

import pytest

from harness import open_route
from harness.agents import Agent

RULE = '[[rule]]\npattern = "{}"\non_request = true\nexpendable = true\nmax_age = "{}"\n'


@pytest.mark.parametrize("has_trigger", [False, True])
def test_wider_pattern_does_not_shorten_max_age(testbed, has_trigger):
    """The trigger is a character of two bytes, which "?" did not match in release 0.3.0."""
    agent = Agent(open_route(testbed, "udp"),
                  RULE.format("cam-?.mp4", "2s") + RULE.format("*.mp4", "30d"))
    name = "cam-ä.mp4" if has_trigger else "cam-ae.mp4"
    agent.add_file(name, 10)
    agent.start()
    agent.wait_for_log("scanned the spool")
    for size in 11, 12:
        agent.add_file(f"cam-{size % 10}.mp4", size)
        agent.wait_for_log(f"size={size} for rule.max_age")
    assert name in agent.list_files(), f"the agent deleted the unsaved {name} after 2 s"
