"""The rules of check_history.py for the entries of policies.py."""
import math

from check_probes import EXIT_FAILURE, EXIT_NOT_FOUND, EXIT_UNAVAILABLE, ProbeChecker

MAX_AGE_S = 6
DISK_FAULTS = ("full_disk", "read_only", "write_error", "freeze")


def is_expiring(name):
    return name.endswith(".mp4") and not name.startswith("incident-")


def get_case(name):
    return name.split("/")[0]


def get_deletion_end(entry):
    """A deletion without a definite answer may take effect at any later time."""
    return entry["end"] if entry["exit_code"] in (0, EXIT_FAILURE, EXIT_NOT_FOUND) else math.inf


class PolicyChecker(ProbeChecker):
    def select_entries(self, operation, **fields):
        return [entry for entry in self.entries[operation] if fields.items() <= entry.items()]

    def get_hold_interval(self, case):
        """The time in which `case` was certainly held."""
        additions = self.select_entries("hold_add", case=case, exit_code=0)
        releases = self.select_entries("hold_release", case=case)
        return (min((entry["end"] for entry in additions), default=math.inf),
                min((entry["start"] for entry in releases), default=math.inf))

    def list_rule_intervals(self, is_enabled):
        """The times in which the rules may have been in that state."""
        changes = self.entries["retention_set"]
        starts = [entry["start"] for entry in changes if entry["is_enabled"] == is_enabled]
        return [
            (start, min((entry["end"] for entry in changes if entry["is_enabled"] != is_enabled
                         and entry["exit_code"] == 0 and entry["start"] > start), default=math.inf))
            for start in starts + [-math.inf] * (not is_enabled)
        ]

    def list_deletion_intervals(self, send):
        orders = self.select_entries("policy_erase", case=get_case(send["file"]))
        orders += self.select_entries("policy_remove", file=send["file"])
        intervals = [(order["start"], get_deletion_end(order)) for order in orders]
        if is_expiring(send["file"]):
            intervals += [(max(first, send["start"] + MAX_AGE_S), last)
                          for first, last in self.list_rule_intervals(True)]
        return intervals

    def check_absence(self, entry):
        """Needs an order or a rule since the file was last seen, outside of its hold."""
        [send] = self.select_entries("policy_send", file=entry["file"])
        seen_time = max(
            read["start"]
            for read in [send, *self.select_entries("policy_get", file=entry["file"], exit_code=0)]
            if read is send or read["end"] < entry["start"]
        )
        intervals = [(max(first, seen_time), min(last, entry["end"]))
                     for first, last in self.list_deletion_intervals(send)]
        intervals = [(first, last) for first, last in intervals if first < last]
        hold_start, hold_end = self.get_hold_interval(get_case(entry["file"]))
        if not intervals:
            yield "P8 retention", "a file is deleted without an order, a rule or its age"
        elif all(hold_start <= first and last <= hold_end for first, last in intervals):
            yield "P8 holds", "a held file is deleted"

    def check_policy_send(self, entry):
        if entry["exit_code"] not in (0, EXIT_UNAVAILABLE):
            yield "L1", "an upload fails permanently"

    def check_policy_get(self, entry):
        if entry["exit_code"] == EXIT_NOT_FOUND:
            yield from self.check_absence(entry)
        elif entry["exit_code"] == 0:
            if entry["output_sha256"] != entry["sha256"]:
                yield "P1", "wrong bytes"
            absences = self.select_entries("policy_get", file=entry["file"],
                                           exit_code=EXIT_NOT_FOUND)
            absences += self.select_entries("policy_remove", file=entry["file"], exit_code=0)
            if any(absence["end"] < entry["start"] for absence in absences):
                yield "U7", "a deleted file is returned"
            hold_start, hold_end = self.get_hold_interval(get_case(entry["file"]))
            is_held = hold_start < hold_end == math.inf
            if entry["is_final"] and is_expiring(entry["file"]) and not is_held:
                yield "retention", "an expired file remains after the faults have ended"
        elif entry["exit_code"] != EXIT_UNAVAILABLE:
            yield "L1", "a permanent failure or a hang"

    def check_policy_remove(self, entry):
        if entry["exit_code"] in (0, EXIT_NOT_FOUND):
            yield from self.check_absence(entry)
        elif entry["exit_code"] != EXIT_UNAVAILABLE and entry["case"] not in entry["stderr"]:
            yield "holds", "a refusal does not name the case"

    def check_hold_add(self, entry):
        if entry["exit_code"] not in (0, EXIT_UNAVAILABLE):
            yield "holds L1", "hold add fails permanently or hangs"
        if entry["exit_code"] != 0:
            return
        _, hold_end = self.get_hold_interval(entry["case"])
        names = {send["file"] for send in self.entries["policy_send"]
                 if get_case(send["file"]) == entry["case"] and send["start"] < entry["end"]}
        absent_names = {
            read["file"] for read in self.select_entries("policy_get", exit_code=EXIT_NOT_FOUND)
            if read["end"] < hold_end
        }
        if len(names - absent_names) < entry["rows"][0]["version_count"]:
            yield "holds", "hold add counts a file that is deleted"

    def check_hold_list(self, entry):
        cases = {row["case"] for row in entry["rows"]}
        for addition in self.entries["hold_add"] if entry["exit_code"] == 0 else []:
            case = addition["case"]
            hold_start, hold_end = self.get_hold_interval(case)
            if hold_start < entry["start"] and entry["end"] < hold_end and case not in cases:
                yield "holds", f"hold list omits a hold: {case}"
            if case in cases and any(
                release["exit_code"] in (0, EXIT_NOT_FOUND) and release["end"] < entry["start"]
                for release in self.select_entries("hold_release", case=case)
            ):
                yield "holds", f"hold list shows a released hold: {case}"

    def check_retention_show(self, entry):
        if entry["exit_code"] == 0 and not any(
            first < entry["end"] and entry["start"] < last
            for first, last in self.list_rule_intervals(bool(entry["rows"][0]["rules"]))
        ):
            yield "retention", "retention show prints replaced rules"

    def check_policy_objects(self, entry):
        for read in self.select_entries("policy_get", is_final=True):
            has_object = any(read["sha256"] in key for key in entry["keys"])
            if read["exit_code"] == 0 and not has_object:
                yield "X1", f"a kept file has no object: {read['file']}"
            elif read["exit_code"] == EXIT_NOT_FOUND and has_object:
                yield "X6 retention", f"a deleted file has an object: {read['file']}"

    def check_cursor_list(self, entry):
        if entry["exit_code"] != 0:
            return
        earlier_rows = [row for listing in self.select_entries("cursor_list", exit_code=0)
                        if listing["end"] <= entry["start"] for row in listing["rows"]]
        earlier_keys = {(row["upload_id"], row["truck"], row["name"], row["completion_sequence"])
                        for row in earlier_rows}
        for row in entry["rows"]:
            key = row["upload_id"], row["truck"], row["name"], row["completion_sequence"]
            if key in earlier_keys:
                yield "cursor", f"the cursor repeats a completion: {key}"
        # A version with `one copy` is not yet shown as complete, so only a later call prints it.
        if any(fault["start"] < entry["end"] and entry["start"] < fault["end"]
               for fault in self.entries["fault"] if fault["kind"] in DISK_FAULTS):
            return
        printed = {(row["truck"], row["name"], row["sha256"])
                   for row in earlier_rows + entry["rows"]}
        for (truck, name), history in self.names.items():
            for send in history.list_saved_sends(entry) if name.startswith("keep") else []:
                if (truck, name, send["sha256"]) not in printed:
                    yield "cursor", f"the cursor misses a completion: {truck}/{name}"
