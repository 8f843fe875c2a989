"""For each check, a change of the record that the check must report."""

from collections.abc import Callable, Iterator

from audit import data_checks, progress_checks, variant_checks
from audit.record import Entry, select_entries

Check = Callable[[list[Entry]], Iterator[str]]
Tampering = Callable[[list[Entry]], None]


def get_final_rows(record: list[Entry]) -> list[Entry]:
    return list(select_entries(record, "list", is_final=True)[-1]["rows"])


def get_saved_row(record: list[Entry]) -> Entry:
    """The final row of a file that an agent has deleted and no operator has removed."""
    identities = (set(map(data_checks.get_identity, select_entries(record, "spool")))
                  - set(map(data_checks.get_identity, select_entries(record, "remove"))))
    return next(row for row in get_final_rows(record)
                if data_checks.get_identity(row) in identities and row["complete"])


def update_last_entry(kind: str, conditions: Entry, /, **fields: object) -> Tampering:
    return lambda record: select_entries(record, kind, **conditions)[-1].update(fields)


def update_saved_row(**fields: object) -> Tampering:
    return lambda record: get_saved_row(record).update(fields)


def insert_removal(record: list[Entry]) -> None:
    time_s = select_entries(record, "list", is_final=True)[-1]["start"]
    record.append(get_saved_row(record)
                  | {"kind": "remove", "exit_code": 0, "start": time_s - 2, "end": time_s - 1})


def return_oldest_versions(record: list[Entry]) -> None:
    for get in select_entries(record, "get", exit_code=0, sha256=None, name="trip.log"):
        files = select_entries(record, "file", truck=get["truck"], name="trip.log")
        get["output_sha256"] = files[0]["sha256"]


def delete_failover_commits(record: list[Entry]) -> None:
    outage = select_entries(record, "path_outage")[0]
    for send in select_entries(record, "send", truck=outage["truck"]):
        send["events"] = [event for event in send["events"]
                          if not outage["start"] < event["time"] < outage["start"] + 3.1]


def delay_failure(record: list[Entry]) -> None:
    select_entries(record, "send", exit_code=75)[0]["end"] += 7


def delete_webhook_events(record: list[Entry]) -> None:
    for event in select_entries(record, "webhook", sha256=get_saved_row(record)["sha256"]):
        record.remove(event)


def erase_zone(record: list[Entry]) -> None:
    get_saved_row(record)["export_key"] = None
    for status in select_entries(record, "status", zone="a"):
        status["metrics"]["stored_bytes"] = 0


def insert_wrong_object(record: list[Entry]) -> None:
    record.append({"kind": "export", "key": "key", "sha256": "00", "object_sha256": "11"})


def insert_second_event(record: list[Entry]) -> None:
    event = select_entries(record, "webhook", sha256=get_saved_row(record)["sha256"])[0]
    record.append(event | {"id": "another", "completion_sequence": 1})


def insert_removed_object(record: list[Entry]) -> None:
    record.append({"kind": "remove", "exit_code": 0, "sha256": "00", "is_old_release": False})
    record.append({"kind": "object", "key": "truck-0/clip@00"})


def fail_final_reads(record: list[Entry]) -> None:
    for get in select_entries(record, "get"):
        get["exit_code"] = 1


def attach_forged_join(record: list[Entry]) -> None:
    select_entries(record, "load")[0]["summary"]["attached_forged_join_count"] += 1


def delete_entries(kind: str) -> Tampering:
    def delete_from_record(record: list[Entry]) -> None:
        record[:] = [entry for entry in record if entry["kind"] != kind]
    return delete_from_record


TAMPERINGS: dict[Check, Tampering] = {
    data_checks.check_returned_bytes: update_last_entry(
        "get", {"exit_code": 0, "is_partial": True}, output_sha256="00"),
    data_checks.check_listed_rows: update_saved_row(size=1 << 40),
    data_checks.check_durability: update_saved_row(complete=False),
    data_checks.check_provenance: insert_removal,
    data_checks.check_generations: update_saved_row(generation=99),
    data_checks.check_latest_version: return_oldest_versions,
    data_checks.check_final_agreement: update_saved_row(completion_sequence=0),
    data_checks.check_replica_count: erase_zone,
    data_checks.check_webhook: delete_webhook_events,
    data_checks.check_exported_objects: insert_wrong_object,
    data_checks.check_event_ids: insert_second_event,
    data_checks.check_removed_objects: insert_removed_object,
    progress_checks.check_path_failover: delete_failover_commits,
    progress_checks.check_deadline: delay_failure,
    progress_checks.check_send_results: update_last_entry("send", {"exit_code": 75}, exit_code=0),
    progress_checks.check_agents: update_last_entry("spool", {}, end=None),
    progress_checks.check_links: delete_entries("agent_log"),
    progress_checks.check_availability: update_last_entry("list", {}, exit_code=75),
    progress_checks.check_forged_joins: attach_forged_join,
    progress_checks.check_replacement: update_last_entry(
        "map", {}, states={"ingest-0": "draining"}),
    progress_checks.check_process_exits: update_last_entry("exit", {}, exit_code=-6),
}


def alter_failed_reads(record: list[Entry]) -> None:
    for get in select_entries(record, "get", exit_code=1):
        get["output_sha256"] = "00"


def delete_pause_commits(record: list[Entry]) -> None:
    pause = select_entries(record, "fault", fault="pause")[0]
    for send in select_entries(record, "send"):
        send["events"] = [event for event in send["events"]
                          if not pause["start"] < event["time"] < pause["start"] + 5.1]
        if send["end"] > pause["start"]:  # An exit counts as progress too.
            send["end"] = max(send["end"], pause["start"] + 5.1)


# The further checks of each scenario.
VARIANT_TAMPERINGS: dict[str, dict[Check, Tampering]] = {
    "upgrade": {variant_checks.check_upgrade: update_last_entry("upgrade", {}, exit_code=-6)},
    "altered-prefixes": {variant_checks.check_altered_prefixes: alter_failed_reads},
    "lost-objects": {variant_checks.check_restored_objects: fail_final_reads},
    "read-errors": {variant_checks.check_read_errors: update_last_entry(
        "read_errors", {}, damaged_upload_count=1)},
    "proxies": {variant_checks.check_server_failover: delete_pause_commits,
                variant_checks.check_spool_limit: delete_entries("agent_log")},
}
