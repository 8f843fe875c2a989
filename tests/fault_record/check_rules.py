"""Shows that each rule of check_probes.py fires: check_rules.py history.jsonl...

Each mutation alters one correct entry of a record. Exit code 1 means that a mutation was not
reported, or that no record has an entry for it.
"""
import sys

from check_history import group_by_name, read_entries
from check_probes import ProbeChecker

# The operation, the fields that select an entry, their replacements, and a part of the violation.
MUTATIONS = [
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


MUTATIONS += [
    ("webhook", {}, reuse_event_id, "one id"),
    ("exports", {}, delete_posts, "not posted"),
    ("exports", {"has_archive": True}, restore_removed_objects, "X6"),
]


def is_mutation_reported(entries, operation, selector, mutation, expected_text):
    checker = ProbeChecker(entries, group_by_name(entries))
    for entry in checker.entries[operation]:
        if not selector.items() <= entry.items() or checker.list_violations(entry):
            continue
        mutated = mutation(checker, entry) if callable(mutation) else entry | mutation
        if any(expected_text in " ".join(item) for item in checker.list_violations(mutated)):
            return True
    return False


if __name__ == "__main__":
    records = [read_entries(path) for path in sys.argv[1:]]
    unreported = [
        mutation
        for mutation in MUTATIONS
        if not any(is_mutation_reported(entries, *mutation) for entries in records)
    ]
    print(f"mutation_count={len(MUTATIONS)} unreported={unreported}")
    sys.exit(1 if unreported else 0)
