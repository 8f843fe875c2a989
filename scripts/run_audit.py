#!/usr/bin/python3
"""Records a shift change under faults on this machine, and checks the documented promises.

Exits with 0 only if no check finds a violation and each check reports a tampered copy of the
record. Needs root, etcd, nftables, loop devices, 6 GB of disk and about 4 minutes.
"""

import argparse
import collections
import math
import statistics
import sys
import tempfile
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from audit.progress_checks import get_link_outage, get_longest_gap  # noqa: E402
from audit.record import Entry, Recorder, check_record, read_record, select_entries  # noqa: E402
from audit.tampering import TAMPERINGS, VARIANT_TAMPERINGS  # noqa: E402
from audit.variants import SCENARIOS  # noqa: E402
from harness import Testbed  # noqa: E402


def record_scenario(directory: Path, options: argparse.Namespace) -> Path:
    recorder = Recorder()
    recorder.add_entry("scenario", name=options.scenario)
    path = directory / "record.jsonl"
    print(f"writing logs and {path}", flush=True)
    with Testbed(directory) as testbed:
        testbed.callback(recorder.write_record, path)
        SCENARIOS[options.scenario](testbed, recorder, options.seed, options.export,
                                    options.old_binary).record_run()
    return path


def print_summary(record: list[Entry]) -> None:
    counts = collections.Counter(f"{entry['kind']} {entry.get('exit_code', '')}".strip()
                                 for entry in record)
    print("entries by kind and exit code:", dict(sorted(counts.items())))
    sends = select_entries(record, "send")
    gap_s = max(get_longest_gap(send, outage["start"], outage["end"]) for send in sends
                for outage in select_entries(record, "path_outage", truck=send["truck"]))
    print(f"longest commit gap during a path outage: {gap_s:.2f} s")
    connected = [send for send in sends if send["truck"] not in get_link_outage(record)["targets"]]
    gaps_s = []
    for fault in select_entries(record, "fault")[:-1]:
        if fault["fault"] != "link outage":
            fault_gaps_s = [get_longest_gap(send, fault["start"], fault["end"])
                            for send in connected
                            if send["start"] < fault["end"] and fault["start"] < send["end"]]
            gaps_s += fault_gaps_s
            print(f"longest commit gap during the {fault['fault']} from {fault['start']:.0f} s "
                  f"to {fault['end']:.0f} s: {max(fault_gaps_s):.2f} s")
    print(f"p99 of the longest gap, over {len(gaps_s)} pairs of a send and a server's fault: "
          f"{statistics.quantiles(gaps_s, n=100, method='inclusive')[-1]:.2f} s")
    print("seconds from the last commit to exit code 75:",
          sorted(round(get_longest_gap(send, 0, math.inf), 1) for send in sends
                 if send["exit_code"] == 75))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="for files, links and commands")
    parser.add_argument("--export", action="store_true", help="export to a directory, and evict")
    parser.add_argument("--directory", help="parent of the output; default: the temporary one")
    parser.add_argument("--record", type=Path, help="only check this record of an earlier run")
    parser.add_argument("--scenario", choices=SCENARIOS, default="shift-change")
    parser.add_argument("--old-binary", type=lambda text: Path(text).resolve(),
                        help="the release that the scenario 'upgrade' starts from")
    options = parser.parse_args()
    if (options.scenario == "upgrade") != bool(options.old_binary):
        parser.error("--scenario upgrade and --old-binary require each other")
    if options.scenario in ("altered-prefixes", "lost-objects") and not options.export:
        parser.error(f"--scenario {options.scenario} requires --export")
    record = read_record(options.record or record_scenario(
        Path(tempfile.mkdtemp(prefix="haul-audit-", dir=options.directory)).resolve(), options))
    print_summary(record)
    tamperings = dict(TAMPERINGS)
    for scenario in select_entries(record, "scenario"):
        tamperings |= VARIANT_TAMPERINGS.get(scenario["name"], {})
    is_clean = check_record(record, tamperings)
    print("audit passed" if is_clean else "audit FAILED")
    return 0 if is_clean else 1


if __name__ == "__main__":
    sys.exit(main())
