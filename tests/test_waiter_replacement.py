"""A submission and a drain whose file leaves the spool unsaved."""

import os
import signal

import pytest

from test_drain_results import EXIT_TEMPORARY, start_agent, start_drain, wait_for_polls
from test_expected_failures import check_promise

DATE_S = 1_790_000_000


def run_short_drain(agent):
    drain = start_drain(agent, "1s")
    drain.wait()
    return drain.read_stdout()


@pytest.mark.parametrize("has_trigger", [False, True])
def test_submit_fails_if_the_next_segment_replaces_its_file(testbed, has_trigger):
    """D2, D5: the segments have one size, and dates that are 15 minutes apart."""
    agent = start_agent(testbed)
    agent.run_control("pause")

    def write_segment(text, date_s):
        path = testbed.make_path("segment")
        path.write_text(text)
        os.utime(path, (date_s, date_s))
        return path

    submit = testbed.start_haul("agent", "submit", write_segment("first", DATE_S), "--name", "clip",
                                "--label", "trip=1", "--state-dir", agent.state_directory, "--wait")
    submit.wait_while_running((agent.spool / "clip").exists, "the move")
    wait_for_polls(submit)
    write_segment("later", DATE_S + (900 if has_trigger else 898)).rename(agent.spool / "clip")
    agent.run_control("resume")
    agent.wait_until_empty()
    assert start_drain(agent, "60s").wait() == 0  # Its scan ends the submission of a missing file.
    [version] = [version for version in agent.list_versions() if version["complete"]]
    assert agent.fetch_text("clip") == "later"
    exit_code = submit.wait()
    check_promise(exit_code != 0 and not version["labels"], f"{exit_code=}, {version['labels']=}")


@pytest.mark.parametrize("has_trigger", [False, True])
def test_drain_fails_for_a_file_that_is_deleted_during_a_restart(testbed, has_trigger):
    """D7: the server is paused throughout, so the file is never saved."""
    agent = start_agent(testbed)
    agent.route.server.process.send_signal(signal.SIGSTOP)
    path = agent.add_file("clip.mp4", 10_000)
    drain = start_drain(agent, "600s")
    wait_for_polls(drain)

    def is_file_listed():
        later_drain = start_drain(agent, "1s")
        return later_drain.wait() == EXIT_TEMPORARY and path.name in later_drain.read_stdout()

    drain.wait_while_running(is_file_listed, "a scan that finds the file")
    wait_for_polls(drain)
    if has_trigger:
        assert agent.process.stop() == 0
    path.unlink()
    if has_trigger:
        agent.start()
    check_promise(drain.wait() == EXIT_TEMPORARY, drain.describe())


@pytest.mark.parametrize("change", ["none", "deletion", "overwrite", "excess"])
def test_drain_of_many_files_notices_a_loss_during_a_restart(testbed, change):
    """D7: the changed file is not among the 20 that a reply lists."""
    agent = start_agent(testbed)
    agent.route.server.process.send_signal(signal.SIGSTOP)
    paths = [agent.add_file(f"{index:04}.mp4", 10)
             for index in range(3100 if change == "excess" else 30)]
    drain = start_drain(agent, "600s")
    wait_for_polls(drain)
    drain.wait_while_running(lambda: "further files" in run_short_drain(agent), "a scan")
    wait_for_polls(drain)
    assert agent.process.stop() == 0
    if change == "overwrite":
        paths[-1].write_text("a later recording")
    elif change != "none":
        paths[-1].unlink()
    agent.start()
    drain.wait_while_running(lambda: "further files" in run_short_drain(agent), "a new scan")
    wait_for_polls(drain)
    agent.route.server.process.send_signal(signal.SIGCONT)
    assert drain.wait(300) == (0 if change == "none" else EXIT_TEMPORARY), drain.describe()
