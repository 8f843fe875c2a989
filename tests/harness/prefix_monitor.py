"""Measures progress as the promises define it: growth of the files' prefixes at the server."""

import itertools
import sys
from pathlib import Path

from harness.namespaces import Namespace
from harness.processes import Event
from harness.testbed import Testbed

MAX_GAP_S = 2
MAX_OVERLOAD_ALLOWANCE_S = 1


def get_gap_limit_s(emulator_statistics: Event) -> float:
    """The emulator's lateness shows for how long an overloaded machine suspended processes."""
    return MAX_GAP_S + min(10 * float(emulator_statistics["max_lateness_s"]),
                           MAX_OVERLOAD_ALLOWANCE_S)


class PrefixMonitor:
    def __init__(self, testbed: Testbed, metrics_address: str, namespace: Namespace | None) -> None:
        script = Path(__file__).with_name("prefix_poller.py")
        self.process = testbed.start_process(
            "prefix-poller", [sys.executable, "-I", script, metrics_address], namespace)
        self.process.wait_for_event("prefix")

    def get_longest_gap_s(self, upload_bytes: int, end_time: float) -> float:
        """From the first byte until `upload_bytes` have arrived, or else until `end_time`."""
        events = [event for event in self.process.read_events("prefix") if event["byte_count"] > 0]
        if not events:
            return float("inf")
        times = [event["monotonic_s"] for event in events]
        if events[-1]["byte_count"] < upload_bytes:
            times.append(end_time)
        return max((float(end - begin) for begin, end in itertools.pairwise(times)), default=0)
