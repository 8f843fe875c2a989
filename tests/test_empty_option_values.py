"""An option with an empty value, as a shell makes from --prefix="$PREFIX"."""

import pytest

from harness.export_checks import write_files
from harness.ingest_tier import IngestTier, list_uploads
from harness.policy import remove_upload
from harness.testbed import DEFAULT_TRUCK
from test_expected_failures import check_promise

EXIT_USAGE = 2


@pytest.mark.parametrize("has_trigger", [False, True])
def test_empty_prefix_does_not_consume_the_next_option(testbed, has_trigger):
    """H1: the hold covers every name, or the command is refused."""
    tier = IngestTier(testbed, "")
    [server] = tier.servers
    tier.send_files(list(write_files(testbed, {"clip.mp4": 10})))
    prefix_arguments = ["--prefix="] if has_trigger else ["--prefix", ""]
    hold = server.run_admin("hold add", "--case=1", f"--truck={DEFAULT_TRUCK}", *prefix_arguments,
                            "--since=2020-01-01T00:00Z")
    if has_trigger and hold.returncode == EXIT_USAGE:
        return
    assert hold.returncode == 0, hold.stderr
    removal = remove_upload(server, list_uploads(server)[0])
    check_promise(removal.returncode == 1, f"{removal.returncode=} after {hold.stdout}")
