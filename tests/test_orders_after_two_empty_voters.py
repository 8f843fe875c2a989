"""A stored order is never absent while one voter's disk still has it."""

import shutil

import pytest

from harness import wait_until
from harness.ingest_tier import IngestTier
from test_expected_failures import check_promise, poll_condition

CONFIGURATION = 'rule = [{pattern = "*.mp4", on_request = true}]\n'


@pytest.mark.threaded
@pytest.mark.parametrize("has_trigger", [False, True])
def test_configuration_is_not_absent_while_its_last_holder_is_down(testbed, has_trigger):
    tier = IngestTier(testbed, "", 4)
    *wiped_servers, holder, stale = tier.servers
    stale.process.kill()
    path = testbed.make_path("fleet.toml")
    path.write_text(CONFIGURATION)
    wait_until(lambda: holder.run_admin("fleet configure", path).returncode == 0, "the order")
    tier.kill()
    for server in wiped_servers[:2 if has_trigger else 1]:
        shutil.rmtree(server.data_directory)
    for server in [*wiped_servers, stale]:
        server.start()

    def find_wrong_answer():
        result = stale.run_admin("fleet configuration")
        return result.returncode != 75 and "on_request" not in result.stdout and result

    wrong_answer = poll_condition(find_wrong_answer, 12)
    holder.start()
    wait_until(lambda: "on_request" in stale.run_admin("fleet configuration").stdout,
               "the order's return")
    check_promise(not wrong_answer, wrong_answer)
