"""The seeded simulations, and the commands that drive them.

A failing seed prints the command that reproduces it. HAUL_FIRST_SEED selects other seeds.
"""

import json
import os
import re

import pytest

from harness import REPOSITORY_ROOT

FIRST_SEED = int(os.environ.get("HAUL_FIRST_SEED", "1"))
# Several batches, so that pytest can run them in parallel.
BATCH_COUNT = 4
SEED_COUNTS = {"transport": 3000, "cluster": 60}
UNDERPASS = REPOSITORY_ROOT / "workloads/underpass.json"


@pytest.mark.parametrize("batch_index", range(BATCH_COUNT))
@pytest.mark.parametrize("suite", SEED_COUNTS)
def test_random_seeds_keep_the_promises(testbed, suite, batch_index):
    count = SEED_COUNTS[suite] // BATCH_COUNT
    result = testbed.run_haul("stress", suite, "--seed", FIRST_SEED + batch_index * count,
                              "--count", count, timeout_s=1200)
    assert result.returncode == 0, result.stdout
    assert f"{count} seeds passed" in result.stdout


@pytest.mark.parametrize("suite", SEED_COUNTS)
def test_one_seed_gives_the_same_run_in_every_process(testbed, suite):
    first, second = (testbed.run_haul("stress", suite, "--seed", 7).stdout for _ in range(2))
    assert first and first == second


def test_report_is_self_contained_and_shows_names_as_text(testbed):
    workload = json.loads(UNDERPASS.read_text()) | {"name": "<script>x</script>"}
    report_path = testbed.make_path("report.html")
    result = testbed.run_haul("simulate", testbed.write_workload(workload), "--report", report_path)
    assert result.returncode == 0, result.stderr
    page = report_path.read_text()
    assert page.count("<svg") >= 4
    assert "&lt;script&gt;x" in page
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
