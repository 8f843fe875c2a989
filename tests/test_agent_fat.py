"""Followed logs on exFAT, which has no truncation token, no persistent inodes and coarse times."""

import os
import sqlite3

import pytest

from harness import compute_sha256, open_route
from harness.agents import Agent
from harness.mounts import mount_exfat

pytestmark = pytest.mark.privileged


@pytest.fixture
def agent(testbed):
    agent = Agent(open_route(testbed), 'rule = [{pattern = "engine.log", follow = true}]\n')
    mount_exfat(testbed, agent.spool)
    agent.start()
    agent.run_control("pause")
    return agent


def make_lines(size):
    return os.urandom(size // 2).hex()


def wait_for_versions(agent, expected):
    agent.run_control("resume")
    agent.wait_until_empty()
    assert [agent.fetch_text("engine.log", "--upload-id", version["upload_id"])
            for version in agent.list_versions() if version["name"] == "engine.log"] == expected


@pytest.mark.parametrize("size", [1000, 200_000])
def test_log_that_regrows_unseen_is_a_new_version(agent, size):
    path = agent.spool / "engine.log"
    contents = ["banner\n" * 1000 + make_lines(size + 2 * index) for index in range(3)]
    for content in contents:
        with agent.suspend_process():
            path.write_text(content)
        agent.wait_for_capture(content.encode())
    agent.wait_for_log("reports no truncations")
    path.rename(agent.spool / "engine.log.1")
    wait_for_versions(agent, contents)
    # Generations that end at once save their gap records in any order.
    assert sorted(agent.list_gap_records("engine.log"), key=lambda record: record["size"]) == [
        {"size": len(content), "cause": "truncation"} for content in contents[:2]]


@pytest.mark.parametrize("is_killed", [False, True])
def test_copy_continues_a_truncated_log(agent, is_killed):
    path = agent.spool / "engine.log"
    first, unread, second = (make_lines(5000) for _ in range(3))
    path.write_text(first)
    agent.wait_for_capture(first.encode())
    with agent.suspend_process():
        (agent.spool / "engine.log.1").write_text(first + unread)
        path.write_text(second)
    if is_killed:
        agent.process.kill()
        agent.start()
    agent.wait_for_capture(second.encode())
    path.rename(agent.spool / "engine.log.2")
    wait_for_versions(agent, [first + unread, second])


def test_database_is_saved_once(agent):
    path = agent.spool / "engine.log"
    database = sqlite3.connect(path)
    database.executescript("pragma journal_mode=memory; create table events (value)")
    for row_count in [1000] + [5] * 20:
        with agent.suspend_process():
            database.executemany("insert into events values (?)", [(make_lines(200),)] * row_count)
            database.commit()
        agent.wait_for_capture(path.read_bytes())
    database.close()
    expected_hash, size = compute_sha256(path), path.stat().st_size
    path.rename(agent.spool / "engine.log.1")
    agent.run_control("resume")
    agent.wait_until_empty()
    assert agent.route.server.fetch_sha256("engine.log") == expected_hash
    assert sum(version["committed_offset"] for version in agent.list_versions()) <= 2.1 * size
