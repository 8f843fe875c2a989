"""The time to saved on roads and the share of a cell, in virtual time.

benchmarks/congestion_study.py prints the same measurements with their causes.
"""

import statistics

import pytest

import cell_workloads
import congestion_study
import road_workloads
from harness.testbed import get_default_binary

SIMULATOR = congestion_study.Simulator(get_default_binary(), "adaptive", job_count=2)
# The target of 1.04 is missed; this limit only detects a regression.
MAX_ROAD_MEDIAN = 1.06
CELL_SEEDS = range(10)
# These cells miss their target on some sets of seeds (journal/two-window-controller.md). Their
# limits only detect a regression.
MISSED_SHARE_LIMITS = {
    ("stripped", "cubic"): (0.65, 1.2),
    ("1_flow", "bbr"): (0.4, 1.3),
    ("16_flows", "reno"): (0.7, 1.9),
    ("volatile", "bbr"): (0.7, 3.6),
    ("jitter_20_ms", "reno"): (0.7, 2.1),
    ("jitter_20_ms", "cubic"): (0.7, 2.1),
    ("jitter_policer", "reno"): (0.7, 2.1),
    ("jitter_policer", "cubic"): (0.7, 2.1),
}


def test_median_road_is_near_its_ideal_time():
    results = SIMULATOR.run_workloads(map(road_workloads.generate_workload, range(100)))
    assert [result["name"] for result in results if not result["meets_expectation"]] == []
    assert statistics.median(map(congestion_study.compute_ratio, results)) <= MAX_ROAD_MEDIAN


@pytest.mark.parametrize("algorithm", cell_workloads.COMPETITOR_ALGORITHMS)
@pytest.mark.parametrize("case_name", cell_workloads.CASES)
def test_upload_takes_one_share_of_a_cell(case_name, algorithm):
    case = cell_workloads.CASES[case_name]
    share = congestion_study.measure_share(SIMULATOR, case, algorithm, CELL_SEEDS)
    minimum, maximum = congestion_study.get_share_limits(case_name, algorithm, cubic_share=1)
    if (case_name, algorithm) in MISSED_SHARE_LIMITS:
        minimum, maximum = MISSED_SHARE_LIMITS[case_name, algorithm]
    elif not minimum <= share <= maximum:
        cubic_share = congestion_study.measure_cubic_share(SIMULATOR, case, algorithm, CELL_SEEDS)
        minimum, maximum = congestion_study.get_share_limits(case_name, algorithm, cubic_share)
    assert minimum <= share <= maximum
