"""Compares the servers' listings and the archive with the files that trucks have saved."""

import collections
import dataclasses
import math
from collections.abc import Collection, Iterable

from harness.processes import Event

# After its commit, a file must be in the archive. After its expiry, it must be gone.
EXPORT_TIMEOUT_S = 120
DELETION_TIMEOUT_S = 300


@dataclasses.dataclass
class SavedFile:
    """Its completion lies between the two monotonic times."""

    truck: str
    name: str
    sha256: str
    start_time: float
    saved_time: float
    export_key: str | None = None


@dataclasses.dataclass
class Hold:
    """Covers a whole truck, certainly from `start_time` on. No command has released it yet if
    `release_time` is infinite."""

    start_time: float
    release_time: float = math.inf


class Ledger:
    def __init__(self, max_age_s: float) -> None:
        self.files: list[SavedFile] = []
        self.holds: dict[str, Hold] = {}
        self.errors: list[str] = []
        self.counts: collections.Counter[str] = collections.Counter()
        self._max_age_s = max_age_s

    def is_required(self, file: SavedFile, time: float) -> bool:
        """Whether retention cannot have deleted `file` by `time`."""
        expiry_time = file.start_time + self._max_age_s
        hold = self.holds.get(file.truck)
        return time < expiry_time or bool(
            hold and hold.start_time < expiry_time and hold.release_time == math.inf)

    def check_files(self, uploads: Iterable[Event], keys: Collection[str], start_time: float,
                    end_time: float) -> None:
        """`uploads` and the archive's `keys` were listed between the two times.

        Forgets the files that are deleted or wrong.
        """
        listed = {(upload["truck"], upload["name"], upload["sha256"]): upload
                  for upload in uploads if upload["complete"]}
        remaining_files = []
        for file in self.files:
            upload = listed.get((file.truck, file.name, file.sha256))
            if upload and upload["export_key"]:
                file.export_key = upload["export_key"]
            is_listed, is_archived = upload is not None, file.export_key in keys
            if error := self._find_error(file, is_listed, is_archived, start_time, end_time):
                self.errors.append(f"{error}: {file}")
            elif is_listed or is_archived:
                remaining_files.append(file)
                self.counts["held_beyond_max_age"] += (
                    self.is_required(file, end_time)
                    and file.saved_time + self._max_age_s < start_time)
            else:
                self.counts["deleted" if file.export_key else "deleted_without_seen_export"] += 1
        self.files = remaining_files

    def _find_error(self, file: SavedFile, is_listed: bool, is_archived: bool, start_time: float,
                    end_time: float) -> str | None:
        if self.is_required(file, end_time):
            if not is_listed:
                return "a held or unexpired file is not listed"
            if not is_archived and start_time > file.saved_time + EXPORT_TIMEOUT_S:
                return "a held or unexpired file is not in the archive"
        hold = self.holds.get(file.truck)
        expiry_time = max(file.saved_time + self._max_age_s, hold.release_time if hold else 0)
        if (is_listed or is_archived) and start_time > expiry_time + DELETION_TIMEOUT_S:
            return f"an expired file remains ({is_listed=}, {is_archived=})"
        return None
