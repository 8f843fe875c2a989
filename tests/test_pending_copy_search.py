"""A stop of the agent while its search for the rotated copies of a log is pending."""

import shutil

import pytest

from test_copies_of_absent_logs import list_names, save_log, start_agent, stop_agent, write_file
from test_expected_failures import check_promise, poll_condition


@pytest.mark.parametrize("has_trigger", [False, True])
def test_copy_is_saved_after_a_stop_before_its_search(testbed, has_trigger):
    """G4, G5: searches are a second apart, and the stop follows the previous one at once."""
    agent = start_agent(testbed, "engine.log")
    path, old_directory = agent.spool / "engine.log", agent.spool.parent / "old"
    old_directory.mkdir()
    save_log(agent, path.name, b"first\n")
    # On a slow machine the search may precede the stop.
    for index in range(3 if has_trigger else 1):
        found, missed, last = (f"{word} {index}\n".encode() for word in ("found", "missed", "last"))
        with agent.suspend_process():
            write_file(path, found).rename(old_directory / f"engine.log.{index}1")
        agent.process.wait_while_running(agent.read_captures, "the previous search")
        with agent.suspend_process():
            write_file(path, missed).rename(old_directory / f"engine.log.{index}2")
            write_file(path, last)
        with path.open("ab") as log:
            agent.wait_for_capture(last)
            if not has_trigger:
                agent.process.wait_while_running(lambda: list_names(agent, missed), "the search")
            stop_agent(agent)
            shutil.copy(path, old_directory / f"engine.log.{index}3")
            log.truncate(0)
        agent.start()
        agent.process.wait_while_running(lambda: list_names(agent, last), "the last generation")
        agent.wait_until_empty()
        check_promise(poll_condition(lambda: list_names(agent, missed), 5),
                      f"{missed!r} is only in {old_directory}")
