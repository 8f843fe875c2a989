"""The record: one JSON object per observation, with `kind`, and times in seconds of one clock."""

import hashlib
import json
import time
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import Any

Entry = dict[str, Any]
MAX_PRINTED_VIOLATIONS = 5


def generate_content(seed: str, size: int) -> bytes:
    """The result for a smaller `size` is a prefix, so the checker can recompute any prefix."""
    return hashlib.shake_128(seed.encode()).digest(size)


def select_entries(record: list[Entry], kind: str, **fields: object) -> list[Entry]:
    return [entry for entry in record if entry["kind"] == kind
            and all(entry[name] == value for name, value in fields.items())]


def read_record(path: Path) -> list[Entry]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def check_record(record: list[Entry], tamperings: Mapping[
        Callable[[list[Entry]], Iterator[str]], Callable[[list[Entry]], object]]) -> bool:
    """Prints each check's verdict. True if all pass, and each reports its tampered record."""
    is_clean = True
    serialized_record = json.dumps(record)
    for check, tamper_record in tamperings.items():
        violations = list(check(record))
        tampered_record = json.loads(serialized_record)
        tamper_record(tampered_record)
        is_sensitive = bool(set(check(tampered_record)) - set(violations))
        print(f"{check.__name__}: {len(violations)} violations; tampering "
              f"{'detected' if is_sensitive else 'NOT DETECTED'}")
        for violation in violations[:MAX_PRINTED_VIOLATIONS]:
            print(f"    {violation}")
        is_clean &= is_sensitive and not violations
    return is_clean


class Recorder:
    """Any thread may add entries. Time 0 is the last call of reset_clock()."""

    def __init__(self) -> None:
        self.entries: list[Entry] = []
        self.origin_s = time.monotonic()

    def reset_clock(self) -> None:
        self.origin_s = time.monotonic()

    def get_time(self) -> float:
        return time.monotonic() - self.origin_s

    def sleep_until(self, time_s: float) -> None:
        time.sleep(max(0, time_s - self.get_time()))

    def add_entry(self, kind: str, **fields: object) -> Entry:
        entry: Entry = {"kind": kind} | fields
        self.entries.append(entry)
        return entry

    def write_record(self, path: Path) -> None:
        path.write_text("".join(json.dumps(entry) + "\n" for entry in self.entries))
