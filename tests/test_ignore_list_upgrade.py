"""An ignore list of release 0.3.0 exposes no further file to deletion."""

import unicodedata

import pytest

from harness import open_route
from harness.agents import Agent

RULE = '[[rule]]\npattern = "*.mp4"\non_request = true\nexpendable = true\nmax_age = "2s"\n'


def check_file_is_kept(testbed, ignore_list, name):
    """Release 0.3.0 ignores `name`. Two later files expire, so its max_age has passed too."""
    agent = Agent(open_route(testbed, "udp"), f"[spool]\nignore = {ignore_list}\n{RULE}")
    agent.add_file(name, 10)
    agent.start()
    agent.wait_for_log("scanned the spool")
    for size in 11, 12:
        agent.add_file(f"café-{size}.mp4", size)
        agent.wait_for_log(f"size={size} for rule.max_age")
    assert name in agent.list_files(), f"the agent deleted the unsaved {name}"


@pytest.mark.parametrize("has_trigger", [False, True])
def test_negation_deletes_no_unsaved_file_of_a_subdirectory(testbed, has_trigger):
    """P8: without the trigger, the list also names the directory."""
    ignore_list = '["*", "!*.mp4"]' if has_trigger else '["*", "!*.mp4", "incidents/"]'
    check_file_is_kept(testbed, ignore_list, "incidents/crash.mp4")


@pytest.mark.parametrize("has_trigger", [False, True])
def test_negation_deletes_no_unsaved_file_with_another_accent_encoding(testbed, has_trigger):
    """P8: without the trigger, the name has no accent."""
    name = unicodedata.normalize("NFD", "café.mp4" if has_trigger else "cafe.mp4")
    check_file_is_kept(testbed, '["*.mp4", "!café*"]', name)
