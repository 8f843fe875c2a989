"""`haul agent drain` beside a followed log whose writer fills preallocated zeros."""

import os

import pytest

from harness import open_route
from harness.agents import Agent
from harness.mounts import mount_ext4
from test_expected_failures import check_promise, expect_failure


def run_drain(agent):
    agent.wait_for_log("watches")
    return agent.route.testbed.run_haul("agent", "drain", "--state-dir", agent.state_directory,
                                        "--timeout=30s")


@pytest.mark.parametrize("has_trigger", [False, True])
def test_preallocated_log_uploads_after_a_restart_and_a_drain(testbed, has_trigger):
    """A6: the agent restarts, and a drain precedes the log's next line."""
    agent = Agent(open_route(testbed), 'rule = [{pattern = "engine.log", follow = true}]\n')
    with (agent.spool / "engine.log").open("wb", buffering=0) as log:
        log.write(b"first\n".ljust(512 << 10, b"\0"))
        agent.start()
        agent.wait_for_capture(b"first\n")
        os.pwrite(log.fileno(), b"second\n", 6)
        agent.wait_for_capture(b"first\nsecond\n")
        if has_trigger:
            agent.process.popen.terminate()
            assert agent.process.wait() == 0
            agent.start()
            agent.wait_for_commit()
        assert run_drain(agent).returncode == 0
        os.pwrite(log.fileno(), b"third\n", 13)
        result = run_drain(agent)
        content = agent.fetch_text("engine.log", "--partial")
    check_promise(result.returncode == 0 and content == "first\nsecond\nthird\n",
                  f"drain exits with {result.returncode} and {result.stdout!r}; the server has "
                  f"{len(content)} bytes that start with {content[:24]!r}")


@expect_failure()
def test_drain_saves_no_zeros_of_an_idle_preallocated_log(testbed, has_trigger):
    """A6: the agent has seen no write. Without the trigger, the zeros exceed 1 MiB."""
    agent = Agent(open_route(testbed), 'rule = [{pattern = "engine.log", follow = true}]\n')
    with (agent.spool / "engine.log").open("wb", buffering=0) as log:
        log.write(b"first\n".ljust(512 << 10 if has_trigger else 2 << 20, b"\0"))
        agent.start()
        agent.wait_for_capture(b"first\n")
        assert run_drain(agent).returncode == 0
        content = agent.fetch_text("engine.log", "--partial")
    check_promise(content == "first\n", f"the server has {len(content)} bytes, expected 6")


@pytest.mark.privileged
def test_drain_saves_no_zeros_that_fallocate_has_added(testbed):
    """A6: the agent has seen no write, and has read the zeros into the page cache."""
    agent = Agent(open_route(testbed), 'rule = [{pattern = "engine.log", follow = true}]\n')
    mount_ext4(testbed, agent.spool)
    with (agent.spool / "engine.log").open("wb", buffering=0) as log:
        os.posix_fallocate(log.fileno(), 0, 512 << 10)
        log.write(b"first\n")
        (agent.spool / "engine.log").read_bytes()
        agent.start()
        agent.wait_for_capture(b"first\n")
        assert run_drain(agent).returncode == 0
        assert agent.fetch_text("engine.log", "--partial") == "first\n"


@expect_failure()
def test_drain_saves_many_final_zeros(testbed, has_trigger):
    """A6: without the trigger, the zeros are below 1 MiB."""
    agent = Agent(open_route(testbed), 'rule = [{pattern = "engine.log", follow = true}]\n')
    content = b"first\n".ljust(2 << 20 if has_trigger else 512 << 10, b"\0")
    with (agent.spool / "engine.log").open("ab", buffering=0) as log:
        log.write(content)
        agent.start()
        agent.wait_for_capture(b"first\n")
        assert run_drain(agent).returncode == 0
        size = len(agent.fetch_text("engine.log", "--partial"))
    check_promise(size == len(content), f"the server has {size} of {len(content)} bytes")
