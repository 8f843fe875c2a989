"""Shows that the rules of check_history.py fire: check_rules.py history.jsonl...

Each mutation alters one correct entry of a record. Exit code 1 means that a mutation was not
reported, or that no record has an entry for it.
"""
import sys

from check_history import check_entry, group_by_name, read_entries
from check_operations import OperationChecker

# The operation, the fields that select an entry, their replacements, and a part of the violation.
MUTATIONS = [
    ("get", {"exit_code": 0, "mode": "hash"}, {"output_sha256": ""}, "P1 U1"),
    ("get", {"exit_code": 0, "mode": "hash"}, {"exit_code": 3}, "a saved file is absent"),
    ("get", {"exit_code": 0, "mode": "partial"}, {"output_sha256": ""}, "prefix has wrong bytes"),
    ("get", {"exit_code": 0, "mode": "partial"}, {"output_size": 0}, "below a reported offset"),
    ("get", {"is_final": True}, {"exit_code": 75}, "unavailable after"),
    ("get", {"exit_code": 0}, {"finds_damage": True, "exit_code": 75}, "unavailable after"),
    ("list", {"exit_code": 0}, {"rows": []}, "list omits"),
    ("send", {"exit_code": 0}, {"end": 10000}, "stalls"),
    ("send", {"exit_code": 0}, {"events": [[0, "opened", 0, None]]}, "resumes below"),
    ("agent_send", {}, {"exit_code": None}, "keeps a file"),
    ("policy_send", {}, {"exit_code": 1}, "fails permanently"),
    ("policy_get", {"exit_code": 0}, {"exit_code": 3}, "a held file is deleted"),
    ("policy_get", {"exit_code": 0}, {"exit_code": 3}, "without an order"),
    ("policy_get", {"exit_code": 0}, {"exit_code": 1}, "permanent failure"),
    ("policy_get", {"exit_code": 0}, {"output_sha256": ""}, "wrong bytes"),
    ("policy_get", {"exit_code": 3}, {"exit_code": 0}, "a deleted file is returned"),
    ("policy_get", {"exit_code": 3, "is_final": True}, {"exit_code": 0}, "expired file remains"),
    ("policy_remove", {"exit_code": 1}, {"exit_code": 0}, "a held file is deleted"),
    ("policy_remove", {"exit_code": 1}, {"stderr": ""}, "does not name the case"),
    ("hold_add", {"exit_code": 0}, {"rows": [{"version_count": 3}]}, "counts a file"),
    ("hold_add", {}, {"exit_code": 1}, "fails permanently"),
    ("hold_list", {"exit_code": 0}, {"rows": []}, "omits a hold"),
    ("hold_list", {"exit_code": 0}, {"start": 10000}, "shows a released hold"),
    ("retention_show", {"exit_code": 0}, {"rows": [{"rules": []}]}, "replaced rules"),
    ("policy_objects", {}, {"keys": []}, "has no object"),
    ("cursor_list", {"exit_code": 0}, {"rows": []}, "misses a completion"),
    ("cursor_list", {"exit_code": 0}, {"start": 10000}, "repeats a completion"),
    ("cursor_list", {}, {"operation": "repeated_command", "command": ""}, "stays unavailable"),
    ("verification", {"exit_code": 0}, {"exit_code": 1}, "exactly the lost objects"),
    ("verification", {"exit_code": 1}, {"exit_code": 0, "rows": []}, "exactly the lost objects"),
    ("verification", {}, {"exit_code": None}, "hangs"),
    ("archive_move", {}, {"is_verified": False}, "does not finish"),
    ("upgrade", {}, {"exit_codes": [-6]}, "does not exit with 0"),
    ("feature_metrics", {}, {"maxima": {"waiting_trucks": 0}}, "never used"),
    ("overload", {}, {"exit_code": 1}, "differs"),
    ("overload", {}, {"summary": {}}, "no file of the load"),
    ("overload", {}, {"final_waiting_count": 1}, "trucks wait"),
    ("intact_item", {}, {"is_done": False}, "P9"),
    ("intact_item", {}, {"start": -20}, "P9"),
    ("failing_items", {}, {"states": {"failing-unreadable": False}}, "is lost"),
    ("readiness", {"status": 503}, {"cause": ""}, "O7"),
    ("readiness", {"status": 503}, {"status": 200}, "C9"),
    ("invalid_query", {}, {"status": 206}, "O3"),
    ("range", {"status": 206}, {"output_sha256": ""}, "wrong bytes"),
    ("range", {"status": 206}, {"content_length": "0"}, "wrong headers"),
    ("range", {"status": 206}, {"status": 404}, "is absent"),
    ("range", {"status": 206}, {"status": 416}, "wrong status"),
    ("refused_send", {"limit": "quota"}, {"offsets": [1]}, "C11"),
    ("refused_send", {"limit": "size"}, {"exit_code": 0}, "U9"),
    ("refused_send", {"limit": "name"}, {"exit_code": 0}, "U9"),
    ("refused_send", {"limit": "duplicate"}, {"exit_code": 0}, "U5"),
    ("changed_send", {}, {"exit_code": 0}, "U4"),
    ("probe_get", {"state": "changed"}, {"is_equal": False}, "U4"),
    ("probe_get", {"state": "lost"}, {"exit_code": 3}, "X4"),
    ("probe_get", {"state": "resent"}, {"exit_code": 1}, "X3"),
    ("probe_get", {"state": "unrequested"}, {"exit_code": 0}, "A8"),
    ("probe_get", {"state": "requested"}, {"exit_code": 3}, "F3"),
    ("request", {"exit_code": 0}, {"exit_code": 3}, "F3"),
    ("list_requests", {}, {"patterns": []}, "F1"),
    ("configure", {"variant": "path"}, {"exit_code": 0}, "F6"),
    ("configuration_state", {"state": "rolled_back"}, {"state": "applied"}, "wrong state"),
    ("configuration_state", {}, {"start": -100}, "late"),
    ("webhook", {}, {"idempotency_key": ""}, "two ids"),
    ("exports", {"has_archive": True}, {"objects": {}}, "X1"),
    ("unmounted_archive", {}, {"paths": [".haul"]}, "X5"),
    ("rebuild", {}, {"rows": None}, "does not finish"),
    ("rebuild", {}, {"rows": []}, "changes"),
    ("second_process", {}, {"exit_code": None}, "C17"),
    ("revoked_stream", {}, {"later_byte_count": 1}, "S5"),
    ("fill_disks", {}, {"exit_code": 1}, "C11"),
    ("fill_disks", {}, {"free_bytes": 0}, "C16"),
    ("outage", {}, {"states": ["active"]}, "not drained"),
    ("outage", {"states": ["active"] * 2}, {"states": ["active", "drained"]}, "two are missing"),
]


def reuse_event_id(checker, entry):
    return entry | {"event": entry["event"] | {"name": "other"}}


def delete_posts(checker, entry):
    checker.entries["webhook"] = []
    return entry


def restore_removed_objects(checker, entry):
    keys = ["{truck}/{name}@{sha256}".format(**version) for version in checker.entries["version"]]
    return entry | {"objects": dict.fromkeys(keys) | entry["objects"]}


def return_requested_version(checker, entry):
    return entry | {"exit_code": 0, "output_sha256": entry["sha256"]}


def return_first_version(checker, entry):
    versions = checker.names[entry["truck"], entry["name"]].versions
    return entry | {"output_sha256": next(iter(versions))}


def restore_expired_objects(checker, entry):
    return entry | {"keys": [read["sha256"] for read in checker.entries["policy_get"]]}


def advance_expiry(checker, entry):
    """Moves a read of an expired file to just after its upload."""
    [send] = checker.select_entries("policy_send", file=entry["file"])
    return entry | {"start": send["end"], "end": send["end"]}


MUTATIONS += [
    ("get", {"exit_code": 3, "mode": "hash"}, return_requested_version, "removed version"),
    ("get", {"exit_code": 0, "mode": "latest"}, return_first_version, "older version"),
    ("policy_get", {"exit_code": 3}, advance_expiry, "without an order"),
    ("policy_objects", {}, restore_expired_objects, "a deleted file has an object"),
    ("webhook", {}, reuse_event_id, "one id"),
    ("exports", {}, delete_posts, "not posted"),
    ("exports", {"has_archive": True}, restore_removed_objects, "X6"),
]


def list_violations(checker, entry):
    return [*check_entry(entry, checker.names), *checker.list_violations(entry)]


def is_mutation_reported(entries, operation, selector, mutation, expected_text):
    checker = OperationChecker(entries, group_by_name(entries))
    for entry in checker.entries[operation]:
        if not selector.items() <= entry.items() or list_violations(checker, entry):
            continue
        mutated = mutation(checker, entry) if callable(mutation) else entry | mutation
        if any(expected_text in " ".join(item) for item in list_violations(checker, mutated)):
            return True
    return False


if __name__ == "__main__":
    records = [read_entries(path) for path in sys.argv[1:]]
    unreported = [
        mutation
        for mutation in MUTATIONS
        if not any(is_mutation_reported(entries, *mutation) for entries in records)
    ]
    for mutation in unreported:
        print(f"unreported: {mutation}")
    print(f"mutation_count={len(MUTATIONS)} unreported_count={len(unreported)}")
    sys.exit(1 if unreported else 0)
