"""The backups of followed logs that release 0.2.1 left; see harness/released_logs.py."""

import os
import re

import pytest

from harness import wait_until
from harness.agents import Agent
from harness.released_logs import CONFIG, LOG_SIZES, SENT_SIZE, make_log_content, run_scenario
from harness.releases import extract_archive, get_previous_binary
from harness.uploads import Route
from test_released_data import WRITING_SYSTEM_CALLS, run_until_system_call


def extract_agent(testbed, scenario):
    """Returns the agent, not yet started, with a running server."""
    directory = extract_archive(testbed, "0.2.1-logs", scenario)
    server = testbed.start_server(data_directory=directory / scenario / "data")
    agent = Agent(Route(testbed, server, ["--network", "udp", "--server", server.address]), CONFIG)
    agent.spool, agent.state_directory = (directory / scenario / name
                                          for name in ("spool", "state"))
    return agent


def run_previous_agent(testbed, scenario):
    """As extract_agent(), with the inodes that the records name."""
    new_binary, testbed.binary = testbed.binary, get_previous_binary()
    agent = run_scenario(testbed, scenario)
    testbed.binary = new_binary
    assert agent.route.server.process.stop() == 0
    agent.route.server.start()
    return agent


def is_log_saved(agent, name, size):
    """As one version, or as the sent prefix and a backup whose name has the offset."""
    content = make_log_content(name, size)
    versions = [version for version in agent.list_versions()
                if version["name"].removeprefix("incomplete-").startswith(name)]
    texts = {(version["name"], agent.fetch_text(version["name"], "--partial", "--upload-id",
                                                version["upload_id"]))
             for version in versions if version["committed_offset"] >= SENT_SIZE}
    has_rest = any(text == content[SENT_SIZE:]
                   and re.search(rf"-{SENT_SIZE}-\d+\.truncated$", saved_name)
                   for saved_name, text in texts)
    return (any(text == content for _, text in texts)
            or (has_rest and (name, content[:SENT_SIZE]) in texts))


def check_logs(agent, scenario):
    agent.start()
    assert agent.run_control()["paused"]
    agent.run_control("resume")
    for name, size in LOG_SIZES[scenario].items():
        wait_until(lambda: is_log_saved(agent, name, size), f"every byte of {name}")
    # os.walk() tolerates a directory that the agent deletes meanwhile.
    wait_until(lambda: not [name for directory in (agent.spool, agent.state_directory)
                            for _, _, names in os.walk(directory) for name in names
                            if name.endswith((".deleted", ".truncated"))],
               "the removal of the backups")


@pytest.mark.parametrize("scenario", LOG_SIZES)
def test_saves_every_byte_of_the_stored_backups(testbed, scenario):
    check_logs(extract_agent(testbed, scenario), scenario)


@pytest.mark.parametrize("scenario",
                         ["killed", pytest.param("full-spool", marks=pytest.mark.privileged)])
def test_saves_every_byte_after_an_upgrade_in_place(testbed, scenario):
    check_logs(run_previous_agent(testbed, scenario), scenario)


@pytest.mark.parametrize("system_call", WRITING_SYSTEM_CALLS)
@pytest.mark.parametrize("create_agent", [extract_agent, run_previous_agent])
def test_saves_every_byte_after_kills_during_the_first_starts(testbed, create_agent, system_call):
    agent = create_agent(testbed, "killed")
    arguments = ["agent", *agent.route.client_arguments, "--spool-dir", agent.spool,
                 "--state-dir", agent.state_directory, "--config", agent.config_path,
                 "--credentials", testbed.get_credentials("truck")]
    call_number = 1
    while call_number <= 20 and run_until_system_call(
            testbed, arguments, system_call, call_number,
            lambda process: "scanned the spool" in process.read_stderr()):
        call_number += 1
    check_logs(agent, "killed")
