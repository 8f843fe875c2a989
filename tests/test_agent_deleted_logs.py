"""Followed logs that only the agent's descriptor keeps."""

import signal

from harness import open_route, wait_until
from harness.agents import Agent


def test_deleted_log_survives_a_clean_stop(testbed):
    agent = Agent(open_route(testbed), '[[rule]]\npattern = "*.log"\nfollow = true\n')
    path = agent.spool / "logs/engine.log"
    path.parent.mkdir()
    agent.start()
    with path.open("w") as writer:
        print("sent", file=writer, flush=True)
        wait_until(lambda: agent.fetch_text("logs/engine.log", "--partial"), "the first line")
        agent.run_control("pause")
        writer.write("unsent\n" * 400_000)
    expected = path.read_text()
    path.unlink()
    agent.process.popen.send_signal(signal.SIGTERM)
    assert agent.process.wait() == 0
    agent.start()
    agent.run_control("resume")
    agent.wait_until_empty()
    assert [version["name"] for version in agent.list_versions()] == ["logs/engine.log"]
    is_equal = agent.fetch_joined_versions("logs/engine.log") == expected
    assert is_equal  # A difference of megabytes would take long to print.
