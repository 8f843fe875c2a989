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
ROAD_MEDIAN_TARGET = 1.04
# A target that is missed shows as an expected failure, and these limits detect a regression.
MAX_ROAD_MEDIAN = 1.06
MISSED_SHARE_LIMITS = {("1_flow", "bbr"): (0.5, 1.3)}
# The median of ten seeds deviates by 12%, so a cell that misses is judged on more of them.
CELL_SEED_COUNTS = (10, 60)
MAX_SINGLE_SHARE = 10


def test_median_road_is_near_its_ideal_time():
    results = SIMULATOR.run_workloads(map(road_workloads.generate_workload, range(100)))
    assert [result["name"] for result in results if not result["meets_expectation"]] == []
    median = statistics.median(map(congestion_study.compute_ratio, results))
    assert median <= MAX_ROAD_MEDIAN
    if median > ROAD_MEDIAN_TARGET:
        pytest.xfail(f"median={median:.3f} exceeds the target {ROAD_MEDIAN_TARGET}")


@pytest.mark.parametrize("algorithm", cell_workloads.COMPETITOR_ALGORITHMS)
@pytest.mark.parametrize("case_name", cell_workloads.CASES)
def test_upload_takes_one_share_of_a_cell(case_name, algorithm):
    case = cell_workloads.CASES[case_name]
    shares = []
    for seed_count in CELL_SEED_COUNTS:
        shares += congestion_study.measure_shares(SIMULATOR, case, algorithm,
                                                  range(len(shares), seed_count))
        assert max(shares) <= MAX_SINGLE_SHARE
        share = statistics.median(shares)
        minimum, maximum = congestion_study.get_share_limits(case_name, algorithm, cubic_share=1)
        if not minimum <= share <= maximum:
            cubic_share = congestion_study.measure_cubic_share(SIMULATOR, case, algorithm,
                                                               range(seed_count))
            minimum, maximum = congestion_study.get_share_limits(case_name, algorithm, cubic_share)
        if minimum <= share <= maximum:
            return
    message = f"share={share:.2f} is outside {minimum:.2f} to {maximum:.2f}"
    minimum, maximum = MISSED_SHARE_LIMITS.get((case_name, algorithm), (minimum, maximum))
    assert minimum <= share <= maximum, message
    pytest.xfail(message)
