"""The order of a truck's versions after a running agent has taken that truck's credentials."""

import shutil
import signal

import pytest

from harness import open_route
from harness.agents import Agent
from test_expected_failures import check_promise

EPOCH_SHIFT = 32
MAX_ATTEMPT_COUNT = 10


def start_agents_with_equal_epochs(route):
    """Saves clip.mp4 as a truck's fourth file, and one file through a spare agent, which it returns
    with that truck's name. A start may take two epochs, so it may need several attempts."""
    testbed = route.testbed
    for index in range(MAX_ATTEMPT_COUNT):
        truck, spare = f"replaced-{index}", f"spare-{index}"
        former_agent = Agent(route, credentials=testbed.get_credentials("truck", truck))
        agent = Agent(route, credentials=shutil.copytree(testbed.get_credentials("truck", spare),
                                                         testbed.make_path("credentials")))
        for current_agent, names in ((former_agent, ["a.mp4", "b.mp4", "c.mp4", "clip.mp4"]),
                                     (agent, ["self-test.log"])):
            current_agent.add_file(names[0], 1000)
            current_agent.start()
            current_agent.wait_until_empty()
            for name in names[1:]:
                current_agent.add_file(name, 1000)
                current_agent.wait_until_empty()
        assert former_agent.process.stop() == 0
        if len({version["completion_sequence"] >> EPOCH_SHIFT for version in agent.list_versions()
                if version["truck"] in (truck, spare)}) == 1:
            return agent, truck
        assert agent.process.stop() == 0
    raise RuntimeError(f"the epochs differ in {MAX_ATTEMPT_COUNT} attempts")


@pytest.mark.parametrize("has_trigger", [False, True])
def test_file_that_a_renamed_agent_saves_is_the_latest_version(testbed, has_trigger):
    """The trigger is a reload in place of a restart."""
    route = open_route(testbed)
    agent, truck = start_agents_with_equal_epochs(route)
    shutil.copytree(testbed.get_credentials("truck", truck), agent.credentials, dirs_exist_ok=True)
    if has_trigger:
        agent.process.send_signal(signal.SIGHUP)
        agent.wait_for_log("reloaded the configuration")
    else:
        assert agent.process.stop() == 0
        agent.start()
    agent.add_file("clip.mp4", 2000)
    agent.wait_until_empty()

    check_promise(route.server.fetch_sha256("clip.mp4", truck=truck) == agent.hashes["clip.mp4"],
                  f"`get` returns the former agent's file: {agent.list_versions()}")
