"""The seeded simulations, and the commands that drive them.

A failing seed prints the command that reproduces it. HAUL_FIRST_SEED selects other seeds, and
HAUL_WORKLOAD_DIR other workloads.
"""

import json
import math
import os
import re
from pathlib import Path

import pytest

from harness import REPOSITORY_ROOT

FIRST_SEED = int(os.environ.get("HAUL_FIRST_SEED", "1"))
# Several batches, so that pytest can run them in parallel.
BATCH_COUNT = 4
SEED_COUNTS = {"transport": 3000, "cluster": 60, "agent": 60, "retention": 20}
# These pause for longer than P2 allows; see "Known issues" in README.md.
KNOWN_P2_FAILURE_SEEDS = [835]
WORKLOAD_DIRECTORY = Path(os.environ.get("HAUL_WORKLOAD_DIR", REPOSITORY_ROOT / "workloads"))
MAX_DELIVERY_GAP_S = 2
UNDERPASS = REPOSITORY_ROOT / "workloads/underpass.json"


@pytest.mark.parametrize("batch_index", range(BATCH_COUNT))
@pytest.mark.parametrize("suite", SEED_COUNTS)
def test_random_seeds_keep_the_promises(testbed, suite, batch_index):
    count = SEED_COUNTS[suite] // BATCH_COUNT
    result = testbed.run_haul("stress", suite, "--seed", FIRST_SEED + batch_index * count,
                              "--count", count, timeout_s=1200)
    known_seeds = [seed for seed in KNOWN_P2_FAILURE_SEEDS
                   if f"FAILED haul stress transport --seed {seed}: P2:" in result.stdout]
    if known_seeds and f"haul: {len(known_seeds)} of {count} seeds failed" in result.stderr:
        pytest.xfail(f"P2 fails in seeds {known_seeds}")
    assert result.returncode == 0, result.stdout
    assert f"{count} seeds passed" in result.stdout


def check_seed_with_known_pause(testbed, *arguments):
    result = testbed.run_haul("stress", *arguments)
    if re.match(r"haul: (at [\d.]+ s: )?P2:", result.stderr):
        pytest.xfail(result.stderr.strip())
    assert result.returncode == 0, result.stdout


# One seed per open cause; see journal/bugs/pause_{after_rate_collapse,attempts_without_gain}.md
@pytest.mark.parametrize("seed", [4265, 41002347, 41003304, 41003916, 41008563, 41010343])
def test_rare_transport_seed_does_not_pause(testbed, seed):
    check_seed_with_known_pause(testbed, "transport", "--seed", seed)


# These pass only with the checker's allowances; see journal/bugs/transport_checks_were_weakened.md.
@pytest.mark.parametrize("seed", [748, 761, 1036, 1223, 1284, 1321, 2198])
def test_transport_seed_does_not_pause_by_the_literal_promise(testbed, seed):
    check_seed_with_known_pause(testbed, "transport", "--literal", "--seed", seed)


# See journal/bugs/tls_stream_pauses.md.
@pytest.mark.parametrize("seed", [30004741, 30015617, 70035702])
def test_rare_tls_stream_seed_does_not_pause(testbed, seed):
    check_seed_with_known_pause(testbed, "stream", "--tls", "--seed", seed)


@pytest.mark.parametrize("suite", SEED_COUNTS)
def test_one_seed_gives_the_same_run_in_every_process(testbed, suite):
    first, second = (testbed.run_haul("stress", suite, "--seed", 7).stdout for _ in range(2))
    assert first and first == second


@pytest.mark.parametrize("path", sorted(WORKLOAD_DIRECTORY.glob("*.json")), ids=lambda p: p.stem)
def test_workload_ends_as_expected_without_a_pause(testbed, path):
    result = testbed.run_haul("simulate", path, "--json")
    summary = json.loads(result.stdout)
    assert result.returncode == 0 and summary["meets_expectation"], summary
    # An upper bound on the time for which every path is down.
    total_outage_s = min(sum(outage.get("for_s") or math.inf
                             for outage in link.get("outages", []))
                         for link in json.loads(path.read_text())["paths"])
    assert summary["longest_delivery_gap_seconds"] <= total_outage_s + MAX_DELIVERY_GAP_S


def test_report_is_self_contained_and_shows_names_as_text(testbed):
    workload = json.loads(UNDERPASS.read_text()) | {"name": "<script>x</script>"}
    report_path = testbed.make_path("report.html")
    result = testbed.run_haul("simulate", testbed.write_workload(workload), "--report", report_path)
    assert result.returncode == 0, result.stderr
    page = report_path.read_text()
    assert page.count("<svg") >= 4
    assert "&#60;script&#62;x" in page
    assert not re.search(r"<script|<link|\b(src|href)=", page)


def test_check_history_reports_lost_data(testbed):
    version = {"truck": "truck-1", "name": "clip", "sha256": "ab"}
    path = testbed.make_path("history.jsonl")
    path.write_text("\n".join(json.dumps(version | record) for record in [
        {"operation": "upload", "size": 9, "outcome": "succeeded", "reports": [],
         "invoked_ns": 1, "answered_ns": 2},
        {"operation": "get", "outcome": "not_found", "invoked_ns": 3, "answered_ns": 4}]))
    result = testbed.run_haul("check-history", path)
    assert result.returncode == 1
    assert result.stdout.startswith("lost data: truck=truck-1 name=clip")


def test_check_history_names_a_malformed_line(testbed):
    path = testbed.make_path("history.jsonl")
    path.write_text('\n{"operation": "copy"}\n')
    result = testbed.run_haul("check-history", path)
    assert result.returncode == 2
    assert 'line 2: operation is "copy"' in result.stderr


# Each failed under an earlier generator. They now draw other runs, so they are no regression tests;
# journal/simulation-seeds.md names what covers each bug.
@pytest.mark.parametrize("seed", [61002154, 91000727, 91001163, 93000870, 93004390, 95000099,
                                  120001168, 120004723, 140002979])
def test_further_cluster_seed_keeps_the_promises(testbed, seed):
    result = testbed.run_haul("stress", "cluster", "--seed", seed, timeout_s=1200)
    assert result.returncode == 0, result.stdout


def test_later_saves_of_an_evicted_file_get_events_after_a_late_intent(testbed):
    result = testbed.run_haul("stress", "cluster", "--seed", 252, timeout_s=600)
    assert result.returncode == 0, result.stderr
