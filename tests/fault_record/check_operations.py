"""The rules of check_history.py for archives.py, failing_items.py, overload.py and the upgrade."""
from check_policies import PolicyChecker
from check_probes import EXIT_FAILURE, EXIT_UNAVAILABLE

# Seconds without any server's fault until an intact item is saved, exported or posted.
MAX_ITEM_DELAY_S = 15


class OperationChecker(PolicyChecker):
    def check_repeated_command(self, entry):
        yield "P7 C2", f"a repeated command stays unavailable: {entry['command']}"

    def check_verification(self, entry):
        if entry["exit_code"] not in (0, EXIT_FAILURE, EXIT_UNAVAILABLE):
            yield "verify", "archive verify hangs"
        elif entry["exit_code"] != EXIT_UNAVAILABLE:
            keys = [defect["key"] for row in entry["rows"] for defect in row["defects"]]
            if keys != entry["lost_keys"] or bool(entry["exit_code"]) != bool(keys):
                yield "verify", "archive verify does not name exactly the lost objects"

    def check_archive_move(self, entry):
        if not entry["is_verified"]:
            yield "move", "an archive move does not finish"

    def check_upgrade(self, entry):
        if any(entry["exit_codes"]):
            yield "upgrade", "a server of the previous release does not exit with 0"

    def check_feature_metrics(self, entry):
        for name, value in entry["maxima"].items():
            if not value:
                yield "coverage", f"the run never used a selected feature: {name}"

    def check_overload(self, entry):
        if entry["exit_code"] != 0:
            yield "overload P1", "a server never answers, or a file of the load differs"
        if not entry["summary"].get("verified_file_count"):
            yield "overload", "no file of the load is saved and read back"
        if entry["final_waiting_count"]:
            yield "overload", "trucks wait after the load has ended"

    def check_intact_item(self, entry):
        if not entry["is_done"] or self.count_faultless_seconds(entry) > MAX_ITEM_DELAY_S:
            yield "P9", f"a failing item stops an intact one at stage={entry['stage']}"

    def check_failing_items(self, entry):
        for name, is_failing in entry["states"].items():
            if not is_failing:
                yield "P8 P9", f"a failing item is lost or does not fail: {name}"
