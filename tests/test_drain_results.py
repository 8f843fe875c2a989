"""The exit code and the timeout of `haul agent drain`."""

import gzip
import re
import signal
import subprocess
from pathlib import Path

import pytest

from harness import open_route
from harness.agents import Agent
from test_expected_failures import check_promise, poll_condition, write_input

EXIT_TEMPORARY = 75


def start_agent(testbed):
    agent = Agent(open_route(testbed))
    agent.start()
    agent.wait_for_log("scanned the spool")
    return agent


def start_drain(agent, timeout):
    return agent.route.testbed.start_haul("agent", "drain", "--state-dir", agent.state_directory,
                                          "--timeout", timeout)


def wait_for_polls(drain):
    """Each poll of the agent is followed by a sleep, and so by a context switch."""
    def read_switch_count():
        status = Path(f"/proc/{drain.pid}/status").read_text()
        return int(re.findall(r"\bvoluntary_ctxt_switches:\s+(\d+)", status)[0])

    expected_count = read_switch_count() + 40
    drain.wait_while_running(lambda: read_switch_count() >= expected_count, "further polls")


@pytest.mark.parametrize("has_trigger", [False, True])
def test_drain_waits_for_a_file_that_is_compressed_meanwhile(testbed, has_trigger):
    """D7: the server is paused throughout, so neither the file nor its replacement is saved."""
    agent = start_agent(testbed)
    agent.route.server.process.send_signal(signal.SIGSTOP)
    path = agent.add_file("engine.log.1", 10_000)
    drain = start_drain(agent, "600s")
    wait_for_polls(drain)

    def is_file_listed():
        later_drain = start_drain(agent, "1s")
        return later_drain.wait() == EXIT_TEMPORARY and path.name in later_drain.read_stdout()

    drain.wait_while_running(is_file_listed, "a scan that finds the file")
    wait_for_polls(drain)
    if has_trigger:
        path.with_name("engine.log.1.gz").write_bytes(gzip.compress(path.read_bytes()))
        path.unlink()
    check_promise(not poll_condition(lambda: drain.popen.poll() == 0, 15 if has_trigger else 2),
                  f"drain exited with 0, and the spool has {agent.list_files()}")


@pytest.mark.parametrize("has_trigger", [False, True])
def test_drain_ends_at_its_timeout_if_the_agent_does_not_answer(testbed, has_trigger):
    """D8: a power-off script relies on --timeout."""
    agent = start_agent(testbed)
    agent.route.server.process.send_signal(signal.SIGSTOP)
    agent.add_file("clip.mp4", 1000)
    if has_trigger:
        agent.process.send_signal(signal.SIGSTOP)
    drain = start_drain(agent, "1s")
    check_promise(poll_condition(lambda: not drain.is_running(), 15),
                  "drain --timeout 1s still runs after 15 s")
    assert drain.wait() == EXIT_TEMPORARY, drain.describe()


@pytest.mark.parametrize("has_trigger", [False, True])
def test_drain_saves_the_final_zeros_of_an_appended_log(testbed, has_trigger):
    """D7: `haul log` never preallocates, so its zeros are written bytes."""
    agent = start_agent(testbed)
    content = b"frame" + (b"\0" if has_trigger else b"\1") * 8192
    writer = testbed.start_haul("log", "can.bin", "--spool-dir", agent.spool, stdin=subprocess.PIPE)
    write_input(writer, content)
    path = agent.spool / "can.bin"
    writer.wait_while_running(lambda: path.exists() and path.read_bytes() == content, "the write")
    drain = start_drain(agent, "60s")
    assert drain.wait() == 0, drain.describe()
    saved_size = len(agent.fetch_text("can.bin", "--partial"))
    check_promise(saved_size == len(content), f"{saved_size=}, expected {len(content)}")
