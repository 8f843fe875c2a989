"""The checks of benchmarks/soak.py fail on what they must detect."""

import random
import sys

import pytest

from harness import REPOSITORY_ROOT

sys.path.append(str(REPOSITORY_ROOT / "benchmarks"))

from steady_state.ledger import Hold, Ledger, SavedFile  # noqa: E402
from steady_state.samples import TOLERANCES  # noqa: E402
from steady_state.trend import compute_trend  # noqa: E402

DURATION_S = 3600
MAX_AGE_S = 360
UPLOAD = {"truck": "a", "name": "b", "sha256": "c", "complete": True, "export_key": "key"}


@pytest.mark.parametrize("get_megabytes, is_level", [
    (lambda time_s: 200, True),
    (lambda time_s: 200 + min(time_s, 1000) / 5, True),
    (lambda time_s: 200 + time_s % 70, True),
    (lambda time_s: 200 + time_s / 60, False),
    (lambda time_s: 200 + time_s % 70 + time_s / 60, False),
    (lambda time_s: 200 if time_s < 3000 else 250, False),
], ids=["constant", "warm_up", "sawtooth", "leak", "leak_in_sawtooth", "late_step"])
def test_memory_is_level_unless_it_grows_after_the_warm_up(get_megabytes, is_level):
    generator = random.Random(1)
    points = [(time_s, (get_megabytes(time_s) + generator.uniform(-10, 10)) * 1e6)
              for time_s in range(0, DURATION_S, 7)]
    assert compute_trend(points, DURATION_S, TOLERANCES["memory_bytes"]).is_level == is_level


def test_series_that_ends_early_is_not_level():
    points = [(time_s, 1) for time_s in range(2900)]
    assert not compute_trend(points, DURATION_S, TOLERANCES["memory_bytes"]).is_level


@pytest.mark.parametrize("time_s, uploads, keys, hold, expected_error", [
    (200, [UPLOAD], ["key"], None, None),
    (200, [], ["key"], None, "not listed"),
    (200, [UPLOAD | {"sha256": "d"}], ["key"], None, "not listed"),
    (200, [UPLOAD], [], None, "not in the archive"),
    (700, [], [], None, None),
    (700, [UPLOAD], [], None, "remains"),
    (700, [], ["key"], None, "remains"),
    (700, [UPLOAD], ["key"], Hold(100), None),
    (700, [], [], Hold(100), "not listed"),
    (700, [], [], Hold(400), None),
    (900, [UPLOAD], ["key"], Hold(100, release_time=500), "remains"),
])
def test_ledger_reports_missing_and_remaining_files(time_s, uploads, keys, hold, expected_error):
    ledger = Ledger(MAX_AGE_S)
    ledger.files.append(SavedFile("a", "b", "c", start_time=0, saved_time=1, export_key="key"))
    ledger.holds = {"a": hold} if hold else {}
    ledger.check_files(uploads, keys, time_s, time_s + 1)
    assert len(ledger.errors) == bool(expected_error)
    assert all(expected_error in error for error in ledger.errors)
