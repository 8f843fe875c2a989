"""The order in which `min_free_space` deletes the recordings of a wrong clock."""

import os
import time

import pytest

from harness import open_route
from harness.agents import Agent
from harness.fault_cluster import FAKETIME_LIBRARY
from harness.mounts import mount_file_system
from test_expected_failures import check_promise

CONFIG = '[spool]\nmin_free_space = "6MB"\n[[rule]]\npattern = "*.mp4"\nexpendable = true\n'
CLIP_SIZE = 2 << 20
DAY_S = 86_400


def create_offline_agent(testbed):
    """It has had a server's time. Its spool has space for five clips above `min_free_space`."""
    agent = Agent(open_route(testbed), CONFIG)
    mount_file_system(testbed, agent.spool, "-t", "tmpfs", "-o", "size=16m", "tmpfs")
    agent.add_file("first", 10)
    assert agent.start("--once").wait() == 0
    assert agent.route.server.process.stop() == 0
    return agent


def record_clips(agent, prefix, clock_s, date_s):
    """Starts the agent with the system time `clock_s`, and three clips that are dated `date_s`."""
    for index in range(3):
        path = agent.spool / f"{prefix}{index}.mp4"
        path.write_bytes(bytes(CLIP_SIZE))
        os.utime(path, (date_s + index,) * 2)
    agent.start(wrapper=["env", f"LD_PRELOAD={FAKETIME_LIBRARY}", "NO_FAKE_STAT=1",
                         "FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_FORCE_MONOTONIC_FIX=0",
                         f"FAKETIME={int(clock_s - time.time()):+}"])
    agent.wait_for_log("scanned the spool")


def check_deletion_order(testbed, old_clock_s, new_clock_s):
    agent = create_offline_agent(testbed)
    record_clips(agent, "old", old_clock_s, old_clock_s - 60)
    assert agent.process.stop() == 0
    record_clips(agent, "new", new_clock_s, new_clock_s - 5)
    agent.process.wait_while_running(lambda: len(agent.list_files()) < 6, "a deletion")
    names = agent.list_files()
    check_promise(names >= {"new0.mp4", "new1.mp4", "new2.mp4"}, f"the spool has {sorted(names)}")


@pytest.mark.privileged
@pytest.mark.parametrize("has_trigger", [False, True])
def test_unset_clock_of_an_offline_truck_keeps_the_newest_clips(testbed, has_trigger):
    """A4, A23: a day after its last contact the truck has the right date, and a day later none."""
    now = time.time()
    check_deletion_order(testbed, now + DAY_S, 1000 if has_trigger else now + 2 * DAY_S)


@pytest.mark.privileged
@pytest.mark.parametrize("has_trigger", [False, True])
def test_clips_of_a_clock_in_the_far_future_are_deleted_first(testbed, has_trigger):
    """A4, A23: one boot is dated 60 years ahead, and the next one has the right date."""
    now = time.time()
    check_deletion_order(testbed, now + 60 * 365 * DAY_S * has_trigger, now + DAY_S)
