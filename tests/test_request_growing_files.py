"""Requests for `on_request` files that grow after the request or the listing."""

import os
import time

import pytest

from harness import open_route
from harness.agents import Agent
from harness.browser import start_console
from harness.testbed import DEFAULT_TRUCK
from test_console import browser  # noqa: F401
from test_expected_failures import check_promise

ON_REQUEST = '[[rule]]\npattern = "*"\non_request = true\n'


def check_request_for_open_file(testbed, before_request=None, after_match=None, is_paused=False):
    """F15: the request waits for the writer, and succeeds. The callbacks get the file's path."""
    agent = Agent(open_route(testbed), ON_REQUEST)
    agent.start()
    agent.wait_for_log("scanned the spool")
    path = agent.spool / "trip/0900.mp4"
    path.parent.mkdir()
    with path.open("wb", buffering=0) as recording:
        recording.write(b"first ")
        if before_request:
            before_request(path)
        request = testbed.start_haul("request", *agent.route.server.get_admin_arguments(),
                                     "--truck", DEFAULT_TRUCK, "--wait", "*.mp4")
        request.wait_while_running(lambda: "uploading, 0 of" in request.read_stdout(), "the match")
        if after_match:
            after_match(path)
        time.sleep(4)  # Exceeds settle_time.
        if is_paused:
            agent.run_control("pause")
        recording.write(b"second")
    if is_paused:
        time.sleep(4)
        agent.run_control("resume")
    exit_code = request.wait()
    assert {agent.fetch_text(version["name"]) for version in agent.list_versions()
            if version["complete"]} == {"first second"}
    check_promise(exit_code == 0, request.read_stdout())


@pytest.mark.parametrize("has_trigger", [False, True])
def test_request_waits_for_an_open_file_that_was_idle_for_hours(testbed, has_trigger):
    modification_time = time.time() - 7200 * has_trigger
    check_request_for_open_file(testbed, lambda path: os.utime(path, (modification_time,) * 2))


@pytest.mark.parametrize("has_trigger", [False, True])
def test_request_waits_for_a_hard_link_of_an_open_recording(testbed, has_trigger):
    """A camera protects the running segment by a second link, and the upload is delayed."""
    def link_file(path):
        os.link(path, path.with_name("incident.mp4"))

    check_request_for_open_file(testbed, link_file if has_trigger else None, is_paused=True)


@pytest.mark.parametrize("has_trigger", [False, True])
def test_request_counts_an_open_file_once_after_the_rename_of_its_directory(testbed, has_trigger):
    def rename_directory(path):
        path.parent.rename(path.parent.with_name("trip-17"))

    check_request_for_open_file(testbed, after_match=rename_directory if has_trigger else None)


@pytest.mark.parametrize("has_trigger", [False, True])
def test_console_fetches_a_file_that_is_appended_to(testbed, browser, has_trigger):  # noqa: F811
    """O22: the program opens the file for each row, so the file is unfinished at the listing."""
    agent = Agent(open_route(testbed), ON_REQUEST + 'settle_time = "15s"\n')
    path = agent.add_file("gps.csv", 10, age_s=0 if has_trigger else 60)
    agent.start()

    def append_row():
        if has_trigger:
            with path.open("a") as file:
                file.write("row\n")

    browser.driver.get(start_console(agent.route.server)[1] + "#truck?name=truck-1")
    browser.wait_for_text("#spool", "of 1 file")
    browser.evaluate_script("void (performance.now = () => 0)")  # The page keeps its listing.
    for _ in range(3):
        time.sleep(1)
        append_row()
    time.sleep(1)
    browser.click_element("#spool button", "Request")
    agent.wait_for_log("finished the request")
    check_promise(agent.list_complete_hashes(), "the request has saved nothing")
