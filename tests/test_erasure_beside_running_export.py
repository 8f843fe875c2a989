"""A truck saves a file while `erase --truck` runs."""

import fcntl
import os

import pytest

from harness import wait_until
from harness.export_checks import export_files, wait_for_eviction, write_files
from harness.ingest_tier import list_uploads
from harness.s3_stub import make_error
from test_catalog import start_tier


@pytest.mark.parametrize("has_trigger", [False, True])
def test_erase_does_not_call_the_object_of_a_saved_file_unrecorded(testbed, has_trigger):
    """O4: with the trigger, the archive throttles the manifest of the later file."""
    stub, tier = start_tier(testbed, 1, settings="")
    server = tier.servers[0]
    export_files(tier, {"earlier.mp4": 10})
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor, "rb") as reader:
        # The full pipe stops the command after its listing, as a long erasure would.
        with open(write_descriptor, "wb", buffering=0) as writer:
            writer.write(bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
            erasure = testbed.start_haul("erase", *server.get_admin_arguments(), "--truck",
                                         "truck-1", "--yes", stdout=writer)
        wait_until(lambda: not stub.list_keys(), "the deletion")
        if has_trigger:
            stub.intercept_request = lambda request: (
                make_error(503, "SlowDown") if "/s/" in request.key and b"later.mp4" in request.body
                else None)
        tier.send_files(list(write_files(testbed, {"later.mp4": 20})))
        [key] = wait_until(stub.list_keys, "the later object")
        reader.read()
    erasure.wait()
    stub.intercept_request = lambda request: None
    wait_for_eviction(tier)
    assert [upload["export_key"] for upload in list_uploads(server)] == [key]
    assert key not in erasure.read_stderr(), erasure.describe()
    # A slow export outlasts the checks without the trigger too.
    assert erasure.wait() in ([75] if has_trigger else [0, 75]), erasure.describe()
