"""The search for the rotated copies of a followed log that the agent has saved and deleted."""

import hashlib
import subprocess

import pytest

from harness import open_route
from harness.agents import Agent
from harness.fault_cluster import FAKETIME_LIBRARY
from test_expected_failures import check_promise, poll_condition


def start_agent(testbed, pattern):
    agent = Agent(open_route(testbed),
                  f'rule = [{{pattern = "{pattern}", follow = true, settle_time = "2s"}}]\n')
    agent.start()
    return agent


def write_file(path, content):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(content)
    return path


def list_names(agent, content):
    return [version["name"] for version in agent.list_versions()
            if version["complete"] and version["sha256"] == hashlib.sha256(content).hexdigest()]


def save_log(agent, name, content):
    write_file(agent.spool / name, content)
    agent.process.wait_while_running(lambda: list_names(agent, content), "the saved log")
    agent.wait_until_empty()


def stop_agent(agent):
    agent.process.popen.terminate()
    assert agent.process.wait() == 0


@pytest.mark.parametrize("has_trigger", [False, True])
def test_absent_log_takes_no_copy_of_another_log(testbed, has_trigger):
    """G4, P10: two logs have one base name, and the rotated one is saved and deleted too."""
    agent = start_agent(testbed, "frames.log")
    save_log(agent, "can1/frames.log", b"can1 first\n")
    path = write_file(agent.spool / "can0/frames.log", b"can0 first\n")
    with path.open("ab"):
        agent.wait_for_capture(b"can0 first\n")
        old_directory = agent.spool.parent / "old" / "can0"
        old_directory.mkdir(parents=True)
        path.rename(old_directory / "frames.log.1")
    save_log(agent, "can0/frames.log", b"can0 second\n")
    with open("/dev/null" if has_trigger else path, "ab"):
        write_file(agent.spool / "can1/frames.log", b"can1 second\n")
        timeout_s = 20 if has_trigger else 5
        poll_condition(lambda: len(list_names(agent, b"can0 first\n")) > 1, timeout_s)
    names = list_names(agent, b"can0 first\n")
    check_promise(names == ["can0/frames.log"], f"the lines of can0 are saved as {names}")


@pytest.mark.parametrize("has_trigger", [False, True])
def test_absent_log_takes_no_file_of_another_type(testbed, has_trigger):
    """G4: a video outside the spool is no copy of a log without an extension."""
    name = "camera" if has_trigger else "camera.log"
    agent = start_agent(testbed, name)
    save_log(agent, name, b"first\n")
    write_file(agent.spool.parent / "private" / "camera_0043.mp4", b"video")
    save_log(agent, name, b"second\n")
    names = poll_condition(lambda: list_names(agent, b"video"), 10 if has_trigger else 3)
    check_promise(not names, f"a video from outside the spool is saved as {names}")


@pytest.mark.skipif(FAKETIME_LIBRARY is None, reason="needs libfaketime")
@pytest.mark.parametrize("has_trigger", [False, True])
def test_copy_is_saved_after_a_start_with_a_clock_ahead(testbed, has_trigger):
    """G4, G5, A23: the clock is correct again before the generation is written."""
    agent = start_agent(testbed, "engine.log")
    save_log(agent, "engine.log", b"first\n")
    stop_agent(agent)
    agent.start("--once", stdin=subprocess.DEVNULL, wrapper=[
        "env", f"LD_PRELOAD={FAKETIME_LIBRARY}", f"FAKETIME=+{2 if has_trigger else 0}h",
        "NO_FAKE_STAT=1", "FAKETIME_DONT_FAKE_MONOTONIC=1",
        "ASAN_OPTIONS=verify_asan_link_order=0"])
    assert agent.process.wait() == 0
    agent.start()
    save_log(agent, "engine.log", b"second\n")
    stop_agent(agent)
    old_directory = agent.spool.parent / "old"
    old_directory.mkdir()
    write_file(agent.spool / "engine.log", b"missed\n").rename(old_directory / "engine.log.1")
    agent.start()
    save_log(agent, "engine.log", b"third\n")
    check_promise(poll_condition(lambda: list_names(agent, b"missed\n"), 5 if has_trigger else 30),
                  "the generation that was rotated during the stop is not saved")


@pytest.mark.parametrize("has_trigger", [False, True])
def test_absent_log_takes_no_unrelated_file_without_an_extension(testbed, has_trigger):
    """G4: neither the log nor the file outside the spool has an extension."""
    name = "camera" if has_trigger else "camera.log"
    agent = start_agent(testbed, name)
    save_log(agent, name, b"first\n")
    write_file(agent.spool.parent / "private" / "camera_0043", b"video")
    save_log(agent, name, b"second\n")
    names = poll_condition(lambda: list_names(agent, b"video"), 30 if has_trigger else 3)
    check_promise(not names, f"a video from outside the spool is saved as {names}")
