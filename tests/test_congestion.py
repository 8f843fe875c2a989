"""The time to saved on roads and the share of a cell, mostly in virtual time.

benchmarks/congestion_study.py prints the same measurements with their causes.
"""

import dataclasses
import itertools
import json
import statistics
import subprocess
import sys

import pytest

import cell_workloads
import congestion_study
import depot_workloads
import road_workloads
from harness import REPOSITORY_ROOT
from harness.testbed import get_default_binary

SIMULATOR = congestion_study.Simulator(get_default_binary(), "adaptive", job_count=4)
ROAD_MEDIAN_TARGET = 1.04
# A target that is missed shows as an expected failure, and these limits detect a regression.
MAX_ROAD_MEDIAN = 1.06
# A median of CELL_SEEDS has a standard error of up to 8%, so cells near a target miss by chance.
MAX_MISSED_CELL_COUNT = 8
MAX_SHARE_MISS_FACTOR = 1.35
CELL_SEEDS = range(40)
# Unlike a median, a maximum grows with the sample size. MAX_SINGLE_SHARE applies to this many runs.
SINGLE_SHARE_SEED_COUNT = 10
MAX_SINGLE_SHARE = 10
SINGLE_SHARE_TARGET = 4


def test_median_road_is_near_its_ideal_time():
    results = SIMULATOR.run_workloads(map(road_workloads.generate_workload, range(100)))
    assert [result["name"] for result in results if not result["meets_expectation"]] == []
    median = statistics.median(map(congestion_study.compute_ratio, results))
    assert median <= MAX_ROAD_MEDIAN
    if median > ROAD_MEDIAN_TARGET:
        pytest.xfail(f"median={median:.3f} exceeds the target {ROAD_MEDIAN_TARGET}")


def test_default_is_as_fast_as_bbr_where_the_truck_is_alone():
    ratios = congestion_study.measure_times_over_bbr(SIMULATOR, range(60))
    assert {name: ratio for name, ratio in ratios.items()
            if ratio > congestion_study.MAX_TIME_OVER_BBR} == {}


def measure_time_over_bbr(family, seed):
    workload = depot_workloads.generate_workload(seed, family)
    result = SIMULATOR.run_workload(workload)
    assert result["meets_expectation"]
    bbr_result = dataclasses.replace(SIMULATOR, algorithm="bbr").run_workload(workload)
    return result["elapsed_seconds"] / bbr_result["elapsed_seconds"]


@pytest.mark.parametrize(("family", "seed"), [
    ("crowded_wifi", 9_000_073), ("crowded_wifi", 227), ("arrival", 100)])
def test_own_loss_in_a_short_queue_is_not_taken_for_other_flows(family, seed):
    assert measure_time_over_bbr(family, seed) <= congestion_study.MAX_TIME_OVER_BBR


def test_rare_depot_is_as_fast_as_with_bbr():
    ratio = measure_time_over_bbr("arrival", 9_100_020)
    if ratio > congestion_study.MAX_TIME_OVER_BBR:
        pytest.xfail(f"ratio={ratio:.2f}; see journal/bugs/congestion_targets_are_missed.md")


def measure_cell(case_name, algorithm):
    """Returns the median share and its minimum and maximum target."""
    case = cell_workloads.CASES[case_name]
    shares = congestion_study.measure_shares(SIMULATOR, case, algorithm, CELL_SEEDS)
    max_share = max(shares[:SINGLE_SHARE_SEED_COUNT])
    assert max_share <= MAX_SINGLE_SHARE, f"{case_name}, {algorithm}: shares={shares}"
    share = statistics.median(shares)
    minimum, maximum = congestion_study.get_share_limits(case_name, algorithm, cubic_share=1)
    if not minimum <= share <= maximum:
        cubic_share = congestion_study.measure_cubic_share(SIMULATOR, case, algorithm, CELL_SEEDS)
        minimum, maximum = congestion_study.get_share_limits(case_name, algorithm, cubic_share)
    return share, minimum, maximum


def test_upload_takes_one_share_of_a_cell():
    shares = {}
    misses = []
    for cell in itertools.product(cell_workloads.CASES, cell_workloads.COMPETITOR_ALGORITHMS):
        share, minimum, maximum = measure_cell(*cell)
        shares[cell] = share
        message = f"{cell}: share={share:.2f} is outside the target {minimum:.2f} to {maximum:.2f}"
        assert minimum / MAX_SHARE_MISS_FACTOR <= share <= maximum * MAX_SHARE_MISS_FACTOR, message
        if not minimum <= share <= maximum:
            misses.append(message)
    plain_cells = itertools.product(("shared_cell", "stripped"), ("reno", "cubic"))
    assert 0.8 <= statistics.median(shares[cell] for cell in plain_cells) <= 1.2
    assert len(misses) <= MAX_MISSED_CELL_COUNT, misses
    if misses:
        pytest.xfail("; ".join(misses))


def test_policer_is_recognized_after_a_handshake_with_little_jitter():
    shares = congestion_study.measure_shares(SIMULATOR, cell_workloads.CASES["jitter_policer"],
                                             "cubic", range(7_000_000, 7_000_010))
    assert max(shares) <= MAX_SINGLE_SHARE, shares


def measure_share_beside_cubic(case_name, seed):
    [share] = congestion_study.measure_shares(SIMULATOR, cell_workloads.CASES[case_name], "cubic",
                                              range(seed, seed + 1))
    return share


@pytest.mark.parametrize(("case_name", "seed"), [
    ("jitter_policer", 7_200_130), ("jitter_20_ms", 7_200_007),
    ("16_flows", 117), ("16_flows", 123)])
def test_link_does_not_take_the_cell_that_its_neighbors_yield(case_name, seed):
    assert measure_share_beside_cubic(case_name, seed) <= SINGLE_SHARE_TARGET


@pytest.mark.parametrize(("case_name", "seed"), [("16_flows", 8_000_025),
                                                 ("queue_50_ms", 8_000_021)])
def test_rare_upload_takes_few_shares(case_name, seed):
    share = measure_share_beside_cubic(case_name, seed)
    assert share <= MAX_SINGLE_SHARE
    if share > SINGLE_SHARE_TARGET:
        pytest.xfail(f"share={share:.1f}; see journal/bugs/cell_shares_miss_their_limits.md")


def test_rare_upload_in_a_short_queue_takes_few_shares():
    share = measure_share_beside_cubic("queue_20_ms", 37)
    if share > SINGLE_SHARE_TARGET:
        pytest.xfail(f"share={share:.1f}; see journal/bugs/cell_shares_miss_their_limits.md")


@pytest.mark.privileged
def test_stripped_links_take_one_share_on_real_packets(tmp_path):
    subprocess.run(
        [sys.executable, REPOSITORY_ROOT / "benchmarks/compare.py",
         REPOSITORY_ROOT / "workloads/reference/stripped_shared_cell.json", "--kernel", "none",
         "--seeds", "5", "--jobs", "5", "--output-dir", tmp_path], check=True)
    shares = [json.loads(line)["share"]
              for line in (tmp_path / "results.jsonl").read_text().splitlines()]
    minimum, maximum = congestion_study.get_share_limits("stripped", "cubic", cubic_share=1)
    if not minimum <= statistics.median(shares) <= maximum:
        pytest.xfail(f"shares={shares}; see journal/bugs/cell_shares_miss_their_limits.md")
