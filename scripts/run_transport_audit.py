#!/usr/bin/python3
"""Records uploads on real packets, and checks P2 (failovers), P3 (joins) or P6 (cells).

Exits with 0 only if no check finds a violation and each check reports a tampered copy of the
record. Needs root, tcpdump and about two minutes; P2 and P6 need four idle processors.
"""

import argparse
import sys
import tempfile
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from audit import joins, links  # noqa: E402
from audit.record import Recorder, check_record, select_entries  # noqa: E402
from harness import Testbed  # noqa: E402

SCENARIOS = {"failovers": (links.record_failovers, links.FAILOVER_TAMPERINGS),
             "joins": (joins.record_joins, joins.TAMPERINGS),
             "cells": (links.record_cells, links.CELL_TAMPERINGS)}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--seed", type=int, default=1, help="for links, outages and files")
    parser.add_argument("--directory", help="parent of the output; default: the temporary one")
    options = parser.parse_args()
    directory = Path(tempfile.mkdtemp(prefix="haul-audit-", dir=options.directory)).resolve()
    print(f"writing logs and {directory / 'record.jsonl'}", flush=True)
    record_scenario, tamperings = SCENARIOS[options.scenario]
    recorder = Recorder()
    with Testbed(directory) as testbed:
        testbed.callback(recorder.write_record, directory / "record.jsonl")
        record_scenario(testbed, recorder, options.seed)
    record = recorder.entries
    if options.scenario == "failovers":
        gaps_s = sorted(upload["longest_gap_s"] for upload in links.list_failover_uploads(record))
        summary = f"longest gaps: median {gaps_s[len(gaps_s) // 2]:.2f} s, {gaps_s[-1]:.2f} s"
    elif options.scenario == "joins":
        summary = f"joins by outcome: {dict(joins.count_joins(record))}"
    else:
        summary = f"median shares: {links.compute_median_shares(record)}"
    is_clean = check_record(record, tamperings)
    print(f"audit {'passed' if is_clean else 'FAILED'}: "
          f"{len(select_entries(record, 'fault'))} faults; {summary}")
    return 0 if is_clean else 1


if __name__ == "__main__":
    sys.exit(main())
