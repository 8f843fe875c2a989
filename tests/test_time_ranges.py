"""`--since` and `--until` select every file whose recording overlaps the range."""

import json
import os
import time
from datetime import datetime

import pytest

from harness import wait_until
from harness.agents import Agent
from harness.releases import get_previous_binary
from harness.uploads import open_route

ON_REQUEST_RULE = '[[rule]]\npattern = "*.mp4"\non_request = true\n'
INSIDE_1403 = ["--since", "2026-03-01T14:03:10Z", "--until", "2026-03-01T14:03:40Z"]


def add_segments(agent):
    """Each lasts a minute. Its birth time is after its modification time, as that of a copy is."""
    for minute in (2, 3, 4, 30):
        end_time = datetime.fromisoformat(f"2026-03-01T14:{minute + 1:02}Z").timestamp()
        os.utime(agent.add_file(f"14{minute:02}.mp4", 100), (end_time, end_time))


def list_names(agent, *arguments):
    result = agent.route.server.run_admin("list", "--truck", "truck-1", "--json", *arguments)
    return [json.loads(line)["name"] for line in result.stdout.splitlines()]


def request_files(agent, *arguments):
    result = agent.route.server.run_admin("request", "--truck", "truck-1", "--wait", *arguments,
                                          "*.mp4")
    assert result.returncode == 0, result.stderr


def check_selection(agent, time_range, expected_names):
    wait_until(lambda: list_names(agent, "--on-truck"), "a listing")
    assert list_names(agent, "--on-truck", *time_range) == expected_names
    request_files(agent, *time_range)
    assert list_names(agent) == expected_names
    request_files(agent)
    assert list_names(agent, *time_range) == expected_names


@pytest.mark.parametrize("setting, expected_names", [
    ('segment_duration = "60s"\n', ["1403.mp4"]), ("", ["1403.mp4", "1404.mp4"])])
def test_range_inside_a_segment_without_a_birth_time(testbed, setting, expected_names):
    agent = Agent(open_route(testbed), ON_REQUEST_RULE + setting)
    add_segments(agent)
    agent.start()
    check_selection(agent, INSIDE_1403, expected_names)


def test_recording_starts_at_its_birth_time(testbed):
    agent = Agent(open_route(testbed), ON_REQUEST_RULE)
    path = agent.add_file("long.mp4", 100)
    birth_time = int(path.stat().st_ctime)
    os.utime(path, (birth_time + 7200,) * 2)
    agent.add_file("old.mp4", 100, age_s=7200)
    agent.start()
    check_selection(agent, ["--since", birth_time + 60, "--until", birth_time + 120], ["long.mp4"])
    assert list_names(agent, "--since", birth_time - 300, "--until", birth_time - 240) == []


def test_server_widens_the_request_of_a_released_agent(testbed):
    agent = Agent(open_route(testbed), ON_REQUEST_RULE)
    add_segments(agent)
    current_binary, testbed.binary = testbed.binary, get_previous_binary()
    agent.start()
    testbed.binary = current_binary
    check_selection(agent, INSIDE_1403, ["1403.mp4", "1404.mp4"])
    result = agent.route.server.run_admin("fleet requests", "--json")
    assert json.loads(result.stdout.splitlines()[0])["until"] == INSIDE_1403[-1]


def test_open_recording_continues_after_its_last_write(testbed):
    agent = Agent(open_route(testbed), ON_REQUEST_RULE)
    now = int(time.time())
    time_range = ["--since", now - 60, "--until", now - 30]
    agent.add_file("closed.mp4", 100, age_s=120)
    server = agent.route.server
    with open(agent.add_file("open.mp4", 100, age_s=120), "ab"):
        agent.start()
        wait_until(lambda: list_names(agent, "--on-truck", "--refresh", *time_range)
                   == ["open.mp4"], "a listing with the open file")
        request = testbed.start_haul("request", *server.get_admin_arguments(), "--truck", "truck-1",
                                     "--wait", *time_range, "*.mp4")
        agent.wait_for_log("received the request")
    assert request.wait() == 0, request.describe()
    assert list_names(agent) == ["open.mp4"]


@pytest.mark.parametrize("setting", ["on_request = true", 'links = "unmetered_only"'])
def test_request_that_precedes_the_agent_selects_an_open_recording(testbed, setting):
    agent = Agent(open_route(testbed), f'rule = [{{pattern = "*.mp4", {setting}}}]\n')
    agent.add_file("closed.mp4", 100, age_s=120)
    server = agent.route.server
    request = testbed.start_haul("request", *server.get_admin_arguments(), "--truck", "truck-1",
                                 "--wait", "--since", int(time.time()) - 60, "*.mp4")
    with open(agent.add_file("open.mp4", 100, age_s=120), "ab"):
        agent.start("--metered", "lo")
        wait_until(lambda: '"matched_file_count":1'
                   in server.run_admin("fleet requests", "--json").stdout.replace(" ", ""),
                   "the match")
    assert request.wait() == 0, request.describe()
    assert list_names(agent) == ["open.mp4"]


def test_braces_fetch_no_other_directory_from_a_released_agent(testbed):
    agent = Agent(open_route(testbed), ON_REQUEST_RULE)
    for directory in ("front", "rear-left", "cabin"):
        for minute in (3, 4):
            agent.add_file(f"{directory}/140{minute}.mp4", 10)
    current_binary, testbed.binary = testbed.binary, get_previous_binary()
    agent.start()
    testbed.binary = current_binary
    for pattern, exit_code in [("{*.mp4,front*}", 2), ("{front,rear-left}/1403.mp4", 0)]:
        result = agent.route.server.run_admin("request", "--truck", "truck-1", "--wait", pattern)
        assert result.returncode == exit_code, result.stderr
    assert list_names(agent) == ["front/1403.mp4", "rear-left/1403.mp4"]
    result = agent.route.server.run_admin("list", "--truck", "truck-1", "--on-truck", "--refresh",
                                          "--json")
    assert {json.loads(line)["ordered"] for line in result.stdout.splitlines()} == {False}
