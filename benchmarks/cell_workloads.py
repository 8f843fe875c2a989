"""Workloads in which the truck shares one cell with other flows.

The seed varies the cell's rate and RTT, so that no result depends on the phase of one startup.
"""
import random
from dataclasses import dataclass

from road_workloads import Fields, draw_rate_steps

COMPETITOR_ALGORITHMS = ("reno", "cubic", "bbr")
DURATION_S = 28  # Of an upload that takes exactly one share.
SPREAD = 0.35  # The rate and the RTT differ from their nominal values by up to this fraction.
WIFI_MBIT = 10


@dataclass(frozen=True)
class CellCase:
    flow_count: int = 3
    modem_count: int = 3
    queue_ms: int = 100
    upload_delay_s: float = 0
    jitter_ms: int = 0
    is_volatile: bool = False
    has_policer: bool = False
    has_wifi: bool = False
    strips_options: bool = False


CASES = {
    "shared_cell": CellCase(),
    "stripped": CellCase(strips_options=True),
    "1_flow": CellCase(flow_count=1),
    "8_flows": CellCase(flow_count=8),
    "16_flows": CellCase(flow_count=16),
    "queue_20_ms": CellCase(queue_ms=20),
    "queue_50_ms": CellCase(queue_ms=50),
    "queue_250_ms": CellCase(queue_ms=250),
    "queue_500_ms": CellCase(queue_ms=500),
    "late_0.5_s": CellCase(upload_delay_s=0.5),
    "late_8_s": CellCase(upload_delay_s=8),
    "policer": CellCase(has_policer=True),
    "volatile": CellCase(is_volatile=True, queue_ms=500, jitter_ms=8),
    "beside_wifi": CellCase(modem_count=2, has_wifi=True),
    "jitter_20_ms": CellCase(queue_ms=20, jitter_ms=8),
    "jitter_policer": CellCase(has_policer=True, jitter_ms=8),
    "1_modem": CellCase(modem_count=1),
}


def generate_workload(case: CellCase, algorithm: str, seed: int) -> Fields:
    generator = random.Random(seed)
    rate_mbit = (15 if case.is_volatile else 30) * (1 + generator.uniform(-SPREAD, SPREAD))
    rtt_ms = 50 * (1 + generator.uniform(-SPREAD, SPREAD))
    cell: Fields = {"rate_mbit": rate_mbit, "queue_ms": case.queue_ms}
    if case.is_volatile:
        cell["rate_steps"] = draw_rate_steps(generator, rate_mbit, 0.7)
    if case.has_policer:
        cell |= {"rate_mbit": 100, "policer": {"rate_mbit": rate_mbit, "burst_bytes": 100_000}}
    middleboxes = [{"type": "strip_options", "scope": "all"}] if case.strips_options else []
    paths: list[Fields] = [
        {"name": f"modem_{index}", "rtt_ms": rtt_ms, "bottleneck": "cell",
         "jitter_ms": case.jitter_ms, "middleboxes": middleboxes}
        for index in range(case.modem_count)]
    upload_mbit = rate_mbit / (case.flow_count + 1)
    if case.has_wifi:
        paths.append({"name": "wifi", "rate_mbit": WIFI_MBIT, "rtt_ms": 15})
        upload_mbit += WIFI_MBIT
    return {"name": f"cell_{algorithm}_{seed}", "seed": seed, "timeout_s": 120,
            "upload_bytes": round(upload_mbit * 125_000 * DURATION_S),
            "upload_delay_s": case.upload_delay_s, "bottlenecks": {"cell": cell}, "paths": paths,
            "competing_flows": [
                {"path": f"modem_{index % case.modem_count}", "congestion_control": algorithm}
                for index in range(case.flow_count)]}
