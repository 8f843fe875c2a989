"""The comparison of benchmarks/fleet/report.py, on synthetic records."""

import json
import re
import subprocess
import sys

from harness.testbed import REPOSITORY_ROOT

FAULTS = [(20, 30), (50, 60)]


def compare_records(directory, get_delay_s):
    """Returns the rise of p99 in percent by group, for the time to saved and without the link."""
    files = [{"event": "file", "truck": f"truck-{index % 100}", "arrival_s": index / 20,
              "ideal_s": 0.09, "saved_s": 0.1 + get_delay_s(index / 20)} for index in range(1600)]
    (directory / "load.jsonl").write_text("".join(json.dumps(file) + "\n" for file in files))
    output = subprocess.check_output(
        [sys.executable, REPOSITORY_ROOT / "benchmarks/run_fleet.py", "--output-dir", directory,
         "compare", *(f"{start_s},{end_s}" for start_s, end_s in FAULTS)], text=True)
    return [{name: int(rise) for name, rise in re.findall(r"  (.+): .* ([+-]\d+)%", section)}
            for section in output.split("minus ideal")]


def is_within_fault(time_s, duration_s=10):
    return any(start_s <= time_s < start_s + duration_s for start_s, _ in FAULTS)


def test_slow_first_files_do_not_hide_a_rise(tmp_path):
    total, _ = compare_records(tmp_path,
                               lambda time_s: 0.1 * (time_s < 5 or is_within_fault(time_s)))
    assert total["faulty"] == 100


def test_detects_a_wait_in_the_first_half_second_of_a_fault(tmp_path):
    total, _ = compare_records(tmp_path, lambda time_s: 0.1 * is_within_fault(time_s, 0.5))
    assert total["faulty"] == 100


def test_shows_a_rise_that_outlasts_the_first_fault(tmp_path):
    total, _ = compare_records(tmp_path, lambda time_s: 0.1 * (time_s >= FAULTS[0][0]))
    assert total["healthy, first"] == -50


def test_the_time_on_the_link_does_not_hide_a_rise(tmp_path):
    total, minus_ideal = compare_records(tmp_path, lambda time_s: 0.01 * is_within_fault(time_s))
    assert (total["faulty"], minus_ideal["faulty"]) == (10, 100)
