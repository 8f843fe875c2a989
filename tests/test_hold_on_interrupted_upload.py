"""A hold keeps covering a version whose upload is resumed later."""

import time

import pytest

from harness import open_route, wait_until
from harness.agents import Agent
from harness.ingest_tier import SLOW_WORKLOAD
from harness.policy import add_hold, remove_upload

MAX_CLOCK_LEAD_S = 60


@pytest.mark.parametrize("has_trigger", [False, True])
def test_postdated_recording_stays_held_after_its_upload_is_resumed(testbed, has_trigger):
    """The trigger is an interruption that lasts until the recording's date is no longer ahead."""
    agent = Agent(open_route(testbed, "udp", SLOW_WORKLOAD),
                  '[[rule]]\npattern = "*.mp4"\nsegment_duration = "10s"\n')
    server = agent.route.server
    agent.start()
    agent.wait_for_log("scanned the spool")
    clock_lead_s = MAX_CLOCK_LEAD_S + 20 if has_trigger else 3600
    recording_seconds = int(time.time())
    agent.add_file("crash.mp4", 12_000_000, age_s=-clock_lead_s)
    wait_until(lambda: any(version["committed_offset"] for version in agent.list_versions()),
               "a commit")
    agent.process.kill()
    [version] = agent.list_versions()
    assert not version["complete"]
    assert add_hold(server, "crash", "--since", recording_seconds - 10,
                    "--until", recording_seconds + 10)["version_count"] == 1
    result = server.run_admin("remove", "--truck", version["truck"],
                              "--upload-id", version["upload_id"], version["name"])
    assert result.returncode == 1 and "held" in result.stderr

    if has_trigger:
        wait_until(lambda: time.time() > recording_seconds + clock_lead_s - MAX_CLOCK_LEAD_S + 2,
                   "a date that is less than MAX_CLOCK_LEAD_S ahead")
    agent.start()
    agent.wait_until_empty()
    [completed_version] = agent.list_versions()
    assert completed_version["upload_id"] == version["upload_id"]
    result = remove_upload(server, completed_version)
    assert result.returncode in (0, 1), result.stderr
    assert result.returncode == 1, "remove deleted the version that `hold add` had counted"
