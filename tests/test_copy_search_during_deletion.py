"""A search for the rotated copies of a log while the agent deletes the saved log."""

import shutil

import pytest

from harness import open_route
from harness.agents import Agent
from test_copies_of_absent_logs import list_names, write_file
from test_expected_failures import check_promise, poll_condition

SLOW_DELETION = ["strace", "-D", "-f", "-qq", "-o", "/dev/null", "--seccomp-bpf", "-e",
                 "trace=unlinkat", "-e", "inject=unlinkat:delay_enter=5000000"]


@pytest.mark.privileged
@pytest.mark.skipif(shutil.which("strace") is None, reason="needs strace")
@pytest.mark.parametrize("has_trigger", [False, True])
def test_copy_is_saved_while_the_previous_log_is_deleted(testbed, has_trigger):
    """G4, G5: the disk takes 5 s to delete the saved log, which is in quarantine meanwhile."""
    agent = Agent(open_route(testbed),
                  'rule = [{pattern = "engine.log", follow = true, settle_time = "2s"}]\n')
    agent.start(wrapper=SLOW_DELETION if has_trigger else [])
    path = write_file(agent.spool / "engine.log", b"first\n")
    agent.process.wait_while_running(lambda: not path.exists(), "the start of the deletion")
    if not has_trigger:
        agent.wait_until_empty()
    # As after a copytruncate that the agent has not seen.
    write_file(agent.spool.parent / "old" / "engine.log.1", b"missed\n")
    with path.open("ab", buffering=0) as log:
        log.write(b"last\n")
        check_promise(
            poll_condition(lambda: list_names(agent, b"missed\n"), 20 if has_trigger else 30),
            "the rotated copy is not saved")
