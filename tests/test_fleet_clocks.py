"""Orders and reports when a server's clock is ahead."""

import os

import pytest

from harness.fault_cluster import FAKETIME_LIBRARY
from harness.monitoring import MonitoredServer

pytestmark = pytest.mark.skipif("HAUL_BINARY" in os.environ,
                                reason="sanitizers allow no preloaded library")


def restart_server(server, monkeypatch, clock_offset):
    assert server.process.stop() == 0
    with monkeypatch.context() as environment:
        environment.setenv("LD_PRELOAD", str(FAKETIME_LIBRARY))
        environment.setenv("FAKETIME", clock_offset)
        environment.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
        environment.setenv("FAKETIME_FORCE_MONOTONIC_FIX", "0")
        server.start()
    server.wait_for_metric("ready")


def test_request_outlives_a_clock_that_was_far_ahead(testbed, monkeypatch):
    server = MonitoredServer(testbed)
    assert server.run_admin("request", "--truck", "truck-1", "clip.mp4").returncode == 0
    restart_server(server, monkeypatch, "+40d")
    assert "clip.mp4" not in server.run_admin("fleet requests").stdout
    restart_server(server, monkeypatch, "+0d")
    assert "pending" in server.run_admin("fleet requests").stdout
