"""Decides whether a series levels off.

The first third of a run is its warm-up, and the rest has four equal windows. A series grows if the
last window's median exceeds the first one's by more than its tolerance.
"""

import dataclasses
import statistics
from collections.abc import Sequence

WARM_UP_FRACTION = 1 / 3
WINDOW_COUNT = 4


@dataclasses.dataclass(frozen=True)
class Tolerance:
    """The larger of the two applies."""

    relative: float
    absolute: float


@dataclasses.dataclass(frozen=True)
class Trend:
    window_medians: list[float]
    is_level: bool


def compute_trend(points: Sequence[tuple[float, float]], duration_s: float,
                  tolerance: Tolerance) -> Trend:
    """`points` are seconds and values. A series with an empty window is not level."""
    start_s = duration_s * WARM_UP_FRACTION
    window_s = (duration_s - start_s) / WINDOW_COUNT
    windows: list[list[float]] = [[] for _ in range(WINDOW_COUNT)]
    for time_s, value in points:
        if time_s >= start_s:
            windows[min(int((time_s - start_s) / window_s), WINDOW_COUNT - 1)].append(value)
    medians = [statistics.median(window) for window in windows if window]
    return Trend(medians, all(windows) and medians[-1] <= medians[0] + max(
        tolerance.relative * medians[0], tolerance.absolute))
