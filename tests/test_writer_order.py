"""The latest version of a name that two agents of one truck save."""

from harness import open_route
from harness.agents import Agent


def test_running_agent_outranks_an_agent_that_started_later(testbed):
    route = open_route(testbed, "udp")
    running, other = Agent(route), Agent(route)
    running.add_file("first", 10)
    running.start()
    running.wait_until_empty()
    for size in (1000, 0):
        other.add_file("report", 2000)
        assert other.start("--once").wait() == 0
        running.add_file("report", size)
        running.wait_until_empty()
        assert running.fetch_stored_hashes() == running.hashes
    assert len(running.list_complete_hashes()) == 5
