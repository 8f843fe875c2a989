#!/usr/bin/python3
"""Records real agents on twelve local servers through a combined fault, and checks the record.

Exits with 0 only if no check finds a violation and each check reports a tampered copy of the
record. Needs etcd and about two minutes.
"""

import argparse
import sys
import tempfile
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from audit.outage_checks import TAMPERINGS, compute_longest_gaps  # noqa: E402
from audit.outages import OUTAGES, OutageScenario  # noqa: E402
from audit.record import Recorder, check_record, select_entries  # noqa: E402
from harness import Testbed  # noqa: E402


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("outage", choices=OUTAGES)
    parser.add_argument("--seed", type=int, default=1, help="for files, restarts and reads")
    parser.add_argument("--agents", type=int, default=24)
    parser.add_argument("--load-trucks", type=int, default=600, help="of `haul load`")
    parser.add_argument("--directory", help="parent of the output; default: the temporary one")
    options = parser.parse_args()
    directory = Path(tempfile.mkdtemp(prefix="haul-audit-", dir=options.directory)).resolve()
    print(f"writing logs and {directory / 'record.jsonl'}", flush=True)
    recorder = Recorder()
    with Testbed(directory) as testbed:
        testbed.callback(recorder.write_record, directory / "record.jsonl")
        OutageScenario(testbed, recorder, options.seed, options.agents,
                       options.load_trucks).record_run(OUTAGES[options.outage])
    record = recorder.entries
    for window in select_entries(record, "window"):
        gaps_s = sorted(compute_longest_gaps(record, window).values())
        print(f"each truck's longest gap from {window['start']:.0f} s to {window['end']:.0f} s: "
              f"median {gaps_s[len(gaps_s) // 2]:.1f} s, maximum {gaps_s[-1]:.1f} s")
    print(f"{len(select_entries(record, 'file'))} files, "
          f"{len(select_entries(record, 'get', exit_code=0))} reads, "
          f"{len(select_entries(record, 'get', exit_code=75))} unavailable")
    is_clean = check_record(record, TAMPERINGS)
    print("audit passed" if is_clean else "audit FAILED")
    return 0 if is_clean else 1


if __name__ == "__main__":
    sys.exit(main())
