"""A drain that outlasts a restart of the agent, during which a file grows."""

import signal

from harness.files import compute_sha256
from test_drain_results import start_agent, start_drain, wait_for_polls
from test_expected_failures import check_promise, expect_failure
from test_waiter_replacement import run_short_drain


@expect_failure()
def test_drain_succeeds_for_a_file_that_grows_during_a_restart(testbed, has_trigger):
    """D7: without the trigger, the file is unchanged during the restart."""
    agent = start_agent(testbed)
    agent.route.server.process.send_signal(signal.SIGSTOP)
    path = agent.add_file("trip.csv", 1000)
    drain = start_drain(agent, "600s")

    def wait_for_scan():
        drain.wait_while_running(lambda: path.name in run_short_drain(agent), "a scan")
        wait_for_polls(drain)

    wait_for_scan()
    assert agent.process.stop() == 0
    if has_trigger:
        with path.open("a") as file:
            file.write("last row\n")
    sha256 = compute_sha256(path)
    agent.start()
    wait_for_scan()
    agent.route.server.process.send_signal(signal.SIGCONT)
    exit_code = drain.wait()
    agent.wait_until_empty()
    assert agent.route.server.fetch_sha256(path.name) == sha256
    check_promise(exit_code == 0, drain.describe())
