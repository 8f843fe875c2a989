"""A generation that is rotated during a stop, before a late mount or an upgrade."""

import shutil
import time

import pytest

from harness import open_route
from harness.agents import Agent
from harness.mounts import mount_file_system
from harness.namespaces import run_checked
from harness.releases import get_previous_binary
from test_copies_of_absent_logs import list_names, save_log, stop_agent, write_file
from test_expected_failures import check_promise, poll_condition

FOLLOW_RULE = 'rule = [{pattern = "engine.log", follow = true, settle_time = "2s"}]\n'


@pytest.mark.privileged
@pytest.mark.parametrize("has_trigger", [False, True])
def test_copy_on_a_late_mounted_card_is_saved(testbed, has_trigger):
    """G4, G5, A20: the log and its ignored directory of copies are on the card."""
    agent = Agent(open_route(testbed), FOLLOW_RULE + 'spool.ignore = ["old/"]\n')
    # The search for copies does not reach this depth.
    card = agent.spool.parent / "a/b/c/d/card"
    (card / "old").mkdir(parents=True)
    mount_point = mount_file_system(testbed, agent.spool / "card", "--bind", card)
    agent.start()
    save_log(agent, "card/engine.log", b"first\n")
    stop_agent(agent)
    write_file(card / "engine.log", b"missed\n").rename(card / "old/engine.log.1")
    if has_trigger:
        run_checked(["umount", mount_point])
    agent.start()
    write_file(agent.spool / "probe", b"probe")
    agent.process.wait_while_running(lambda: list_names(agent, b"probe"), "the first scan")
    if has_trigger:
        run_checked(["mount", "--bind", card, mount_point])
    write_file(mount_point / "engine.log", b"last\n")
    agent.process.wait_while_running(lambda: list_names(agent, b"last\n"), "the last generation")
    check_promise(poll_condition(lambda: list_names(agent, b"missed\n"), 8 if has_trigger else 30),
                  "the generation that was rotated during the stop is not saved")


@pytest.mark.parametrize("has_trigger", [False, True])
def test_copy_of_a_finished_log_is_saved_after_an_upgrade(testbed, has_trigger):
    """G3, G5: release 0.3.0 leaves the capture of a log that has settled but is not saved."""
    new_binary, old_binary = testbed.binary, get_previous_binary("0.3.0")
    agent = Agent(open_route(testbed), FOLLOW_RULE)
    testbed.binary = old_binary if has_trigger else new_binary
    agent.start()
    agent.run_control("pause")
    path = write_file(agent.spool / "engine.log", b"first\n")
    agent.wait_for_capture(b"first\n")
    time.sleep(8)  # No interface shows that a paused log has settled.
    stop_agent(agent)
    with path.open("ab", buffering=0) as log:
        log.write(b"missed\n")
        (agent.spool.parent / "old").mkdir()
        shutil.copy(path, agent.spool.parent / "old/engine.log.1")
        time.sleep(0.1)  # The truncation gets a later timestamp.
        log.truncate(0)
        testbed.binary = new_binary
        agent.start()
        agent.run_control("resume")
        agent.process.wait_while_running(lambda: list_names(agent, b"first\n"), "the capture")
        timeout_s = 12 if has_trigger else 30
        check_promise(poll_condition(lambda: list_names(agent, b"first\nmissed\n"), timeout_s),
                      "the line that is only in the rotated copy is not saved")
