"""Checks of a record of outages.py. Each check yields its violations."""

import collections
import itertools
import math
from collections.abc import Callable, Iterator

from audit.record import Entry, select_entries


def compute_longest_gaps(record: list[Entry], window: Entry) -> dict[str, float]:
    """By truck, the longest time within `window` for which it had a file and saved none."""
    files = collections.defaultdict(list)
    for file in select_entries(record, "file"):
        if file["truck"] != "sender" or window["includes_send"]:
            files[file["truck"]].append((file["start"], file["end"] or math.inf))
    gaps = {}
    for truck, intervals in files.items():
        ends = sorted(end for _, end in intervals)
        gaps[truck] = max(
            min(end, window["end"])
            - max(previous, window["start"], min(first for first, last in intervals if last >= end))
            for previous, end in itertools.pairwise([0.0, *ends]))
    return gaps


def check_gaps(record: list[Entry]) -> Iterator[str]:
    for window in select_entries(record, "window"):
        for truck, gap_s in compute_longest_gaps(record, window).items():
            if gap_s > window["limit_s"]:
                yield f"{truck} saved nothing for {gap_s:.1f} s in {window}"


def check_spools(record: list[Entry]) -> Iterator[str]:
    for file in select_entries(record, "file", end=None):
        yield f"never saved: {file}"


def check_reads(record: list[Entry]) -> Iterator[str]:
    """A saved file is read intact, or is unavailable before the faults have ended."""
    for get in select_entries(record, "get"):
        is_intact = get["exit_code"] == 0 and get["sha256"] == get["expected_sha256"]
        if not is_intact and (get["is_final"] or get["exit_code"] != 75):
            yield f"wrong answer: {get}"


def delay_saves(record: list[Entry]) -> None:
    window = select_entries(record, "window")[0]
    for file in select_entries(record, "file", truck="agent-0"):
        file["end"] = window["end"] + 1


TAMPERINGS: dict[Callable[[list[Entry]], Iterator[str]], Callable[[list[Entry]], None]] = {
    check_gaps: delay_saves,
    check_spools: lambda record: select_entries(record, "file")[0].update(end=None),
    check_reads: lambda record: select_entries(record, "get")[0].update(exit_code=3),
}
