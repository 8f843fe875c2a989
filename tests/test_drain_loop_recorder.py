"""`haul agent drain` beside a camera that records in a loop."""

import itertools
import signal
import time

import pytest

from harness import open_route
from harness.agents import Agent
from test_drain_results import EXIT_TEMPORARY, start_agent, start_drain, wait_for_polls
from test_expected_failures import check_promise


@pytest.mark.parametrize("has_trigger", [False, True])
def test_drain_ignores_the_expiry_of_on_request_files(testbed, has_trigger):
    """D7: every file of the spool is `on_request`, so each drain must succeed."""
    expiry = 'expendable = true\nmax_age = "1s"\n' if has_trigger else ""
    agent = Agent(open_route(testbed), f'[[rule]]\npattern = "*.mp4"\non_request = true\n{expiry}')
    agent.start()
    agent.wait_for_log("scanned the spool")
    # The agent deletes once a second, and about half of a drain's run precedes its snapshot.
    deadline = time.monotonic() + (30 if has_trigger else 3)
    for index in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count()):
        agent.add_file(f"{index}.mp4", 100)
        drain = start_drain(agent, "60s")
        check_promise(drain.wait() == 0, drain.describe())


@pytest.mark.parametrize("has_trigger", [False, True])
def test_drain_fails_for_a_recording_that_is_overwritten_in_place(testbed, has_trigger):
    """D7: exit code 0 means that the present recording is saved."""
    agent = start_agent(testbed)
    agent.route.server.process.send_signal(signal.SIGSTOP)
    path = agent.add_file("0000.mp4", 10_000)
    drain = start_drain(agent, "600s")
    wait_for_polls(drain)

    def is_file_listed():
        later_drain = start_drain(agent, "1s")
        return later_drain.wait() == EXIT_TEMPORARY and path.name in later_drain.read_stdout()

    drain.wait_while_running(is_file_listed, "a scan that finds the file")
    wait_for_polls(drain)
    if has_trigger:
        path.write_bytes(b"a later recording")
    agent.route.server.process.send_signal(signal.SIGCONT)
    exit_code = drain.wait()
    is_saved = agent.hashes[path.name] in agent.list_complete_hashes()
    check_promise(exit_code == (0 if is_saved else EXIT_TEMPORARY), f"{exit_code=}, {is_saved=}")
