"""`haul agent` and logs that grow, with and without `follow`."""

import itertools
import shutil
import time

import pytest

from harness import compute_sha256, open_route, wait_until
from harness.agents import Agent
from harness.namespaces import SEARCH_PATH, run_checked

FOLLOW_RULE = '[[rule]]\npattern = "*.log"\nfollow = true\n'
TUNNELS = {"paths": [{"name": "modem", "rate_mbit": 8, "rtt_ms": 55, "outages": [
    {"at_s": 2, "for_s": 5}, {"at_s": 9, "for_s": 3}]}]}


@pytest.mark.threaded
def test_open_log_is_readable_while_it_grows_and_continues_after_a_kill(testbed):
    agent = Agent(open_route(testbed), FOLLOW_RULE)
    path = agent.spool / "engine.log"
    with path.open("w") as writer:
        for index in range(3):
            agent.start()
            print(f"line {index}", file=writer, flush=True)
            wait_until(lambda: agent.fetch_text("engine.log", "--partial") == path.read_text(),
                       "the new line")
            agent.process.kill()
        print("last line", file=writer)
    expected = compute_sha256(path.rename(agent.spool / "engine.log.1"))
    assert agent.start("--once").wait() == 0, agent.process.describe()
    assert [(version["name"], version["sha256"]) for version in agent.list_versions()] == [
        ("engine.log", expected)]
    assert agent.list_files() == set()


@pytest.mark.parametrize("settings", [
    "create", "nocreate", "create,compress", "create,compress,delaycompress", "copytruncate",
    "copytruncate,compress", "copytruncate,compress,delaycompress",
    "create,dateext,dateformat -%s", "copytruncate,dateext,dateformat -%s",
    "copytruncate,extension .log", "create,olddir old", "copytruncate,olddir old",
    "create,olddir ..", "create,rotate 0"])
def test_versions_of_a_rotated_log_join_to_what_was_written(testbed, settings):
    agent = Agent(open_route(testbed, "udp", TUNNELS), FOLLOW_RULE)
    (agent.spool / "old").mkdir()
    path = agent.spool / "engine.log"
    config_path = testbed.make_path("logrotate.conf")
    # The script stands for the usual signal to the writer.
    lines = ["rotate 9", *settings.split(","), "postrotate", "sleep 0.5", "endscript"]
    config_path.write_text("\n".join([f"{path} {{", *lines, "}\n"]))
    config_path.chmod(0o644)
    command = [shutil.which("logrotate", path=SEARCH_PATH), "--force",
               "--state", testbed.make_path("logrotate.state"), config_path]
    agent.start()
    written = ""
    numbers = itertools.count()
    for _ in range(6):
        with path.open("a") as writer:
            for _ in range(100):
                line = f"{next(numbers)} rpm=1450 coolant=88\n"
                print(line, end="", file=writer, flush=True)
                written += line
                time.sleep(0.02)
            run_checked(command)
    wait_until(lambda: agent.process.read_stderr().count('saved "engine.log" ') == 6,
               "six versions")
    assert agent.fetch_joined_versions("engine.log") == written


def test_each_part_of_an_unfollowed_log_is_a_version(testbed):
    agent = Agent(open_route(testbed), '[spool]\nsettle_time = "50ms"\n')
    agent.start()
    lines = ["open\n", "closed\n", "open\n", "open\n"]
    for line in lines:
        (agent.spool / "door.log").write_text(line)
        agent.wait_until_empty()
    assert agent.fetch_joined_versions("door.log") == "".join(lines)


def test_closed_file_that_keeps_growing_stays_one_version(testbed):
    workload = {"paths": [{"name": "modem", "rate_mbit": 8}]}
    agent = Agent(open_route(testbed, "udp", workload), '[spool]\nsettle_time = "200ms"\n')
    path = agent.add_file("engine.log", 8_000_000)
    agent.start()
    agent.wait_for_commit()
    for _ in range(8):
        with path.open("a") as writer:
            writer.write("line\n")
        time.sleep(0.3)
    expected = compute_sha256(path)
    agent.wait_until_empty()
    assert [version["sha256"] for version in agent.list_versions()] == [expected]
