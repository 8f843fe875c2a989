"""`erase --before` selects the committed prefix of a log that its writer still has open."""

import time

from harness import wait_until
from harness.agents import Agent
from harness.ingest_tier import IngestTier, list_uploads
from harness.uploads import Route

FOLLOW_RULE = 'rule = [{pattern = "*.log*", follow = true}]\n'
LINE = b"first line\n"


def start_agent(testbed):
    tier = IngestTier(testbed, "", 3)
    agent = Agent(Route(testbed, tier.servers[0],
                        ["--network", "udp", "--server", ",".join(tier.addresses)]), FOLLOW_RULE)
    agent.start()
    return tier, agent


def open_saved_log(testbed, tier, agent):
    log = testbed.enter_context(open(agent.spool / "engine.log", "ab", buffering=0))
    log.write(LINE)
    wait_until(lambda: [upload["committed_offset"] for upload in list_uploads(tier.servers[0])]
               == [len(LINE)], "the line's commit")
    return log


def erase_until_now(server):
    """Returns the result of the first run that selects the log."""
    def run_erasure():
        result = server.run_admin("erase", "--truck", "truck-1", "--yes", "--before",
                                  time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()))
        return "engine.log" in result.stdout and result

    return wait_until(run_erasure, "an erasure that selects the log")


def finish_log(agent, log):
    log.write(b"second line\n")
    (agent.spool / "engine.log").rename(agent.spool / "engine.log.1")
    log.close()
    agent.wait_until_empty()


def test_refused_erasure_leaves_a_held_log_one_version(testbed):
    tier, agent = start_agent(testbed)
    server = tier.servers[0]
    log = open_saved_log(testbed, tier, agent)
    assert server.run_admin("hold add", "--truck", "truck-1", "--case", "case-1").returncode == 0
    result = erase_until_now(server)
    assert result.returncode == 1 and "held" in result.stdout, result
    finish_log(agent, log)
    versions = [(upload["name"], upload["complete"]) for upload in list_uploads(server)]
    assert versions == [("engine.log", True)]
