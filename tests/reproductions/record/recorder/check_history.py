"""Checks a record of record_history.py against the promises. Usage: check_history.py FILE...

A violation breaks a promise. A note is an event that the manual allows under some conditions, or
a known issue. Exit code 1 means at least one violation.
"""
import collections
import functools
import json
import sys

from content import MARKER_SIZE, RETENTION_AGE_S, compute_sha256, generate_content

INFINITY = float("inf")
# An answer may be "unavailable" for this long after a fault has ended.
RECOVERY_TIME_S = 20
MAX_SILENCE_S, MAX_AGENT_STALL_S = 68, 13
Observation = collections.namedtuple(
    "Observation", "start end truck name upload_id seed offset is_complete sequence source")


@functools.lru_cache(maxsize=20000)
def hash_range(seed, offset, size):
    return compute_sha256(generate_content(seed, offset + size)[offset:])


class Checker:
    def __init__(self, entries):
        self.entries = collections.defaultdict(list)
        for entry in sorted(entries, key=lambda entry: entry["start"]):
            self.entries[entry["operation"]].append(entry)
        self.findings, self.counts = {}, collections.Counter()
        self.run = self.entries["run"][0]
        self.versions = {version["seed"]: version for version in self.entries["version"]}
        self.seed_by_sha256 = {version["sha256"]: seed for seed, version in self.versions.items()}
        self.unique_seeds = {(version["truck"], version["name"]): seed
                             for seed, version in self.versions.items() if version["kind"] == "growing"}
        self.attempts_by_seed, self.attempts_by_name = (collections.defaultdict(list) for _ in range(2))
        for attempt in self.entries["attempt"]:
            self.attempts_by_seed[attempt["seed"]].append(attempt)
            self.attempts_by_name[attempt["truck"], attempt["name"]].append(attempt)
        self.full_restores = [fault for fault in self.entries["fault"] if fault["kind"] == "restore_all"]
        self.index_policies()
        self.index_observations()

    def report_finding(self, rule, subject, time, text, is_note=False):
        faults = [f"{fault['kind']}{fault['targets']}@{fault['start']:.1f}-{fault['end']:.1f}"
                  for fault in self.list_faults(time - 12, time)]
        self.findings.setdefault((is_note, rule, str(subject)), f"t={time:.2f} {text} faults={faults}")

    def list_faults(self, start, end):
        return [fault for fault in self.entries["fault"] if fault["start"] < end and fault["end"] > start]

    def index_policies(self):
        self.holds, self.removals, self.retention_intervals = {}, collections.defaultdict(list), []
        for entry in self.entries["hold_add"]:
            hold = self.holds.setdefault(entry["parameters"]["case"], {
                "request": entry["start"], "start": INFINITY, "end": INFINITY, "release": INFINITY, "is_uncertain": False})
            hold["is_uncertain"] |= entry["status"] is None
            if entry["status"] == 200:
                hold.update(start=entry["end"], deleted_ids=[row["upload_id"] for row in entry["response"]["deleted_uploads"]])
        for entry in self.entries["hold_release"]:
            hold = self.holds[entry["parameters"]["case"]]
            hold["end"] = min(hold["end"], entry["start"])
            hold["release"] = entry["end"] if entry["status"] == 200 else INFINITY
        for entry in self.entries["remove"]:
            if entry["status"] not in (403, 404):
                self.removals[entry["parameters"]["truck"]].append(entry | entry["parameters"])
        for entry in self.entries["erase"]:
            self.removals[entry["truck"]].append(entry | {"status": 200 if entry["exit_code"] in (0, 1) else None})
        for entry in self.entries["retention_set"]:
            is_open = self.retention_intervals and self.retention_intervals[-1][1] == INFINITY
            if entry["is_enabled"] and not is_open:
                self.retention_intervals.append([entry["start"], INFINITY])
            elif not entry["is_enabled"] and entry["exit_code"] == 0 and is_open:
                self.retention_intervals[-1][1] = entry["end"]

    def index_observations(self):
        """Collects every statement that a version has an offset or is complete."""
        rows = [(entry, entry["truck"], row) for entry in self.entries["list"] for row in entry.get("rows", [])]
        rows += [(entry, entry["parameters"]["truck"], entry["response"]) for entry in self.entries["find"] if entry["status"] == 200]
        rows += [(entry, entry["parameters"]["truck"], entry | {"name": entry["parameters"]["name"], "complete": bool(entry["sha256"])})
                 for entry in self.entries["content"] if entry["status"] in (200, 206)]
        self.seed_by_id, self.export_times = {}, {}
        for entry, truck, row in rows:
            seeds = {self.seed_by_sha256.get(row["sha256"]), self.unique_seeds.get((truck, row["name"]))} - {None}
            seeds |= {row["seed"]} if row.get("seed") and row["body_offset"] == 0 else set()
            if row["sha256"] and row["sha256"] not in self.seed_by_sha256 and not row["name"].endswith(".gap"):
                self.report_finding("P1 a sealed version was never sent", row["upload_id"], entry["end"], f"{truck} {row}")
            for seed in seeds:
                if self.seed_by_id.setdefault((truck, row["name"], row["upload_id"]), seed) != seed:
                    self.report_finding("U14 one upload id has two contents", row["upload_id"], entry["end"], f"{truck} {row}")
                version = self.versions.get(seed, {})
                if version.get("truck") != truck or (version["name"] != row["name"] and version["kind"] != "log"):
                    self.report_finding("P1 content under another name", seed, entry["end"], f"{truck} {row}")
                elif row["complete"] and (row["committed_offset"], row["sha256"]) != (version["size"], version["sha256"]):
                    self.report_finding("U1 a complete version has another size or hash", seed, entry["end"], f"{truck} {row}")
                if row.get("export_key") and row["complete"]:
                    for key in ((seed, None), (seed, row["upload_id"])):
                        self.export_times[key] = min(entry["end"], self.export_times.get(key, INFINITY))
        self.observations = collections.defaultdict(list)
        for entry, truck, row in rows:
            if row["committed_offset"] is not None:
                self.observations[truck, row["name"]].append(Observation(
                    entry["start"], entry["end"], truck, row["name"], row["upload_id"], self.find_seed(truck, row),
                    row["committed_offset"], bool(row["complete"]), row.get("completion_sequence") or 0, entry["operation"]))
        self.saved_names = collections.defaultdict(set)
        for (truck, name), observations in self.observations.items():
            for item in observations:
                self.saved_names[item.seed] |= {name} if item.is_complete else set()
        for attempt in self.entries["attempt"]:
            events = [event for event in attempt["events"] if event["event"] != "failed"]
            if attempt["client"] == "agent" and attempt["exit_code"] == 0:
                events = [{"time": attempt["end"], "event": "completed", "committed_offset": attempt["size"]}]
            names = self.saved_names[attempt["seed"]]
            name = attempt["name"] if attempt["name"] in names or not names else min(names)
            for event in events:
                self.observations[attempt["truck"], name].append(Observation(
                    attempt["start"], event["time"], attempt["truck"], name, event.get("upload_id"), attempt["seed"],
                    event["committed_offset"], event["event"] == "completed", event.get("completion_sequence") or 0, attempt["client"]))
        for observations in self.observations.values():
            observations.sort(key=lambda item: item.end)

    def find_seed(self, truck, row):
        return self.seed_by_id.get((truck, row["name"], row["upload_id"]))

    def is_lost_in_full_restore(self, evidence, read_end):
        """No listing shows whether the archive has logged a repeated completion of an exported version."""
        is_repeated = sum(attempt["start"] < evidence.end for attempt in self.attempts_by_seed[evidence.seed]) > 1
        return any(evidence.start < fault["end"] and read_end > fault["start"] and (
            self.export_times.get((evidence.seed, evidence.upload_id), INFINITY) > fault["start"]
            or is_repeated and any(0 < fault["end"] - attempt["end"] < RECOVERY_TIME_S for attempt in self.attempts_by_seed[evidence.seed])
        ) for fault in self.full_restores)

    def may_be_deleted(self, evidence, read_end):
        """Whether an order or a rule may have deleted what `evidence` shows, before read_end."""
        hold = self.holds.get(evidence.name.split("/")[0])
        is_held = hold and hold["start"] < read_end < hold["end"] and evidence.upload_id not in hold["deleted_ids"]
        if is_held and evidence.start > hold["start"]:
            return False
        deadline = hold["start"] if is_held else read_end
        sha256 = self.versions.get(evidence.seed, {}).get("sha256")
        is_client = evidence.source in ("send", "stream", "agent")
        for removal in self.removals[evidence.truck]:
            is_match = evidence.name.startswith(removal["prefix"]) if "prefix" in removal else (
                removal["name"] == evidence.name and sha256 in (None, removal["sha256"]))
            if is_match and removal["start"] < deadline and (
                    removal["end"] > evidence.start or removal["status"] is None or (removal["status"] != 200 and not is_client)):
                return True
        attempts = self.attempts_by_name[evidence.truck, evidence.name]
        if evidence.truck == "aged-1":
            # The earliest time at which the last save that `evidence` proves can have happened.
            saves = [attempt.get("last_write", attempt["start"]) for attempt in attempts if attempt["exit_code"] == 0
                     and (attempt["end"] <= evidence.start or (is_client and evidence.is_complete and attempt["start"] == evidence.start))]
            save_time = max(saves + [attempts[0]["start"]]) if attempts else 0
            return any(entry["start"] < read_end and entry["cutoff"] > save_time for entry in self.entries["erase_before"])
        if not evidence.name.endswith(".mp4") or not attempts:
            return False
        save_time = attempts[0]["start"]
        if is_client and evidence.is_complete:
            save_time = max(attempt.get("last_write", attempt["start"]) for attempt in attempts if attempt["start"] <= evidence.start)
        return any(max(start, save_time + RETENTION_AGE_S) < min(end, deadline) for start, end in self.retention_intervals)

    def is_void(self, evidence, read_end):
        return self.is_lost_in_full_restore(evidence, read_end) or self.may_be_deleted(evidence, read_end)

    def list_evidence(self, truck, name, read_start):
        """The latest observation of each version and offset that precedes read_start."""
        latest = {}
        for item in self.observations[truck, name]:
            if item.end >= read_start:
                break
            if item.offset > 0 or item.is_complete:
                key = item.upload_id, item.seed, item.source in ("send", "stream", "agent")
                latest[key] = [item] + [other for other in latest.get(key, [])
                                        if (other.offset, other.is_complete, other.sequence) > (item.offset, item.is_complete, item.sequence)
                                        or other.start > item.start][:3]
        return [item for items in latest.values() for item in items]

    def covers_evidence(self, truck, row, evidence):
        if evidence.upload_id:
            is_same = row["upload_id"] == evidence.upload_id
        else:
            is_same = self.find_seed(truck, row) in (evidence.seed, None)
        return is_same and (row["committed_offset"] is None or (
            row["committed_offset"] >= evidence.offset and bool(row["complete"]) >= evidence.is_complete
            and (row.get("completion_sequence") or INFINITY) >= evidence.sequence))

    def report_regression(self, entry, evidence, shown):
        rule = "H1 a held version is missing" if evidence.name.split("/")[0] in self.holds else "P4/P7/U8 an answer shows less than an earlier one"
        self.report_finding(rule, (evidence.truck, evidence.name, evidence.seed or evidence.upload_id), entry["end"],
                    f"{entry['operation']}@{entry['start']} at {entry['server']} {entry.get('parameters', '')} shows {shown}; earlier {evidence}")

    def check_listings(self):
        names_by_truck = collections.defaultdict(list)
        for truck, name in list(self.observations):
            names_by_truck[truck].append(name)
        for entry in self.entries["list"]:
            if entry["status"] != 200:
                continue
            truck, rows_by_name = entry["truck"], collections.defaultdict(list)
            for row in entry["rows"]:
                rows_by_name[row["name"]].append(row)
            keys = [(row["name"], row["upload_id"]) for row in entry["rows"]]
            if keys != sorted(set(keys)) or not all(name.startswith(entry["prefix"]) for name in rows_by_name):
                self.report_finding("K6 a listing is unordered, repeats a row or ignores its prefix", entry["start"], entry["end"], truck)
            for name in (name for name in names_by_truck[truck] if name.startswith(entry["prefix"])):
                rows = rows_by_name[name]
                for evidence in self.list_evidence(truck, name, entry["start"]):
                    self.counts["durability"] += 1
                    if any(self.covers_evidence(truck, row, evidence) for row in rows):
                        continue
                    if not self.is_void(evidence, entry["end"]):
                        self.report_regression(entry, evidence, [row for row in rows if evidence.seed == self.find_seed(truck, row)
                                                                 or evidence.upload_id == row["upload_id"]])
                    elif evidence.is_complete and not self.is_lost_in_full_restore(evidence, entry["end"]) and not any(
                            self.find_seed(truck, row) == evidence.seed for row in rows):
                        self.check_absence_lasts(evidence.seed, entry, "an earlier listing lacks it")
                complete_rows = [row for row in rows if row["complete"]]
                if complete_rows and all(row["complete"] is not None for row in rows):
                    latest = max(complete_rows, key=lambda row: row["completion_sequence"])
                    self.check_order(entry, truck, name, self.find_seed(truck, latest))

    def check_absence_lasts(self, seed, entry, cause):
        version, attempts = self.versions.get(seed), self.attempts_by_seed[seed]
        earlier = [attempt for attempt in attempts if attempt["start"] < entry["end"]]
        if not version or not earlier or earlier[-1]["exit_code"] != 0 or earlier[-1]["end"] > entry["start"]:
            return
        next_start = min((attempt["start"] for attempt in attempts if attempt["start"] >= entry["end"]), default=INFINITY)
        self.counts["removal"] += 1
        for item in self.observations[version["truck"], version["name"]]:
            if item.seed == seed and item.is_complete and item.start > entry["end"] and item.end < next_start:
                is_restored = any(entry["start"] < fault["end"] and item.end > fault["start"] for fault in self.full_restores)
                return self.report_finding("U7 a removed version has returned" + " after restore_all" * is_restored, seed, item.end,
                                   f"{cause} at {entry['start']}-{entry['end']}; later {item}")

    def check_removals(self):
        for entry in self.entries["remove"]:
            if entry["status"] == 200:
                self.check_absence_lasts(self.seed_by_sha256[entry["parameters"]["sha256"]], entry, "remove succeeded")
                hold = self.holds.get(entry["parameters"]["name"].split("/")[0])
                evidence = self.list_evidence(entry["parameters"]["truck"], entry["parameters"]["name"], entry["start"])
                if hold and entry["end"] < hold["end"] and any(item.start > hold["start"] and not self.is_void(item, entry["end"]) for item in evidence):
                    self.report_finding("H1 remove succeeded under a hold", entry["start"], entry["end"], entry["parameters"])
        for entry in self.entries["erase"]:
            for seed, version in self.versions.items() if entry["exit_code"] == 0 else []:
                if version["truck"] == entry["truck"] and version["name"].startswith(entry["prefix"]):
                    self.check_absence_lasts(seed, entry, "erase succeeded")

    def check_erasures_by_date(self):
        for entry in (entry for entry in self.entries["erase_before"] if entry["exit_code"] == 0):
            summary = entry["rows"][-1]
            kept_count = summary["postdated_count"] + summary["backdated_count"] + summary["undated_count"]
            listing = next((item for item in self.entries["list"] if item["start"] >= entry["end"] and item["truck"] == "aged-1"
                            and not item["prefix"] and item["status"] == 200), None)
            old_rows = [row for row in (listing or {}).get("rows", []) if all(
                attempt["exit_code"] == 0 and attempt["end"] < entry["cutoff"] - 1.5 for attempt in self.attempts_by_name["aged-1", row["name"]]
                if attempt["start"] < listing["end"])]
            self.counts["erase_before"] += 1
            if len(old_rows) > kept_count:
                self.report_finding("R7 erase --before left an uncounted old version", entry["start"], entry["end"], f"{summary} {old_rows[:2]}")

    def check_orders(self):
        for entry in (entry for entry in self.entries["order_read"] if entry["exit_code"] in (0, 3)):
            orders = [order for order in self.entries["order"] if order["truck"] == entry["truck"] and order["exit_code"] == 0 and order["end"] < entry["start"]]
            if orders and not any(fault["end"] > orders[-1]["start"] for fault in self.full_restores):
                self.counts["orders"] += 1
                if entry["counter"] < orders[-1]["counter"]:
                    self.report_finding("F1 an order is missing", orders[-1]["counter"], entry["end"], f"{entry} after {orders[-1]}")

    def check_chunks(self):
        for entry in self.entries["archive_objects"]:
            for key, header in entry.get("chunk_headers", {}).items():
                names = [name for _, name in self.attempts_by_name if name in header]
                rows = [row for item in self.entries["list"] if item.get("is_final") for row in item.get("rows", []) if row["name"] in names]
                self.counts["chunks"] += 1
                if header and all(row["complete"] for row in rows):
                    self.report_finding("Q5 a chunk outlives its " + ("export" if rows else "removal"), names, entry["end"], key)

    def check_order(self, entry, truck, name, seed):
        """`seed` was given as the latest version, so no later attempt may be known as complete."""
        attempts = self.attempts_by_name[truck, name]
        starts = [attempt["start"] for attempt in attempts if attempt["seed"] == seed and attempt["start"] < entry["end"]]
        if not starts:
            return
        self.counts["order"] += 1
        for evidence in self.list_evidence(truck, name, entry["start"]):
            is_client = evidence.source in ("send", "stream", "agent")
            attempt_start = evidence.start if is_client else min((item["start"] for item in self.attempts_by_seed[evidence.seed]), default=0)
            if evidence.is_complete and attempt_start > max(starts) and not self.is_void(evidence, entry["end"]):
                is_log = self.versions[seed]["kind"] == "log"
                is_restored = any(fault["start"] < entry["end"] and fault["end"] > max(starts) for fault in self.full_restores)
                self.report_finding("U6/A5 an older " + ("log" if is_log else "version") + " is the latest" + " after restore_all" * is_restored,
                            (truck, name, seed), entry["end"],
                            f"{entry['operation']}@{entry['start']} at {entry['server']} {entry.get('parameters', '')} gives {seed} of attempt {max(starts)}; later {evidence}")

    def check_lookups(self):
        for entry in self.entries["find"] + self.entries["content"]:
            parameters = entry["parameters"]
            truck, name, row = parameters["truck"], parameters["name"], None
            if entry["status"] in (200, 206):
                row = entry.get("response") or entry | {"name": name, "complete": bool(entry["sha256"])}
                if not row["complete"] and "partial" not in parameters or parameters.get("sha256", row["sha256"]) != row["sha256"]:
                    self.report_finding("O1 the answer does not match the request", entry["start"], entry["end"], entry)
                if not {"sha256", "upload_id"} & set(parameters):
                    self.check_order(entry, truck, name, self.find_seed(truck, row))
            elif entry["status"] != 404:
                continue
            for evidence in self.list_evidence(truck, name, entry["start"]):
                self.counts["durability"] += 1
                sha256 = self.versions.get(evidence.seed, {}).get("sha256")
                if row:
                    is_less = (row["upload_id"] == evidence.upload_id or (
                        not evidence.upload_id and evidence.source != "agent" and evidence.seed == self.find_seed(truck, row))
                               ) and not self.covers_evidence(truck, row, evidence)
                else:
                    is_less = (evidence.is_complete or "partial" in parameters) and parameters.get("sha256", sha256) == sha256 and (
                        parameters.get("upload_id", evidence.upload_id) == evidence.upload_id)
                if is_less and not self.is_void(evidence, entry["end"]):
                    self.report_regression(entry, evidence, row and (row["upload_id"], row["committed_offset"], row["complete"]))

    def check_bytes(self):
        for entry in self.entries["content"]:
            if entry["status"] in (200, 206) and entry["body_size"]:
                truck, name = entry["parameters"]["truck"], entry["parameters"]["name"]
                seed = self.find_seed(truck, {"name": name, "upload_id": entry["upload_id"]})
                self.counts["bytes"] += 1
                if seed not in self.versions:
                    if entry["body_size"] >= MARKER_SIZE and not name.endswith(".gap"):
                        self.report_finding("P1 bytes of no version", entry["upload_id"], entry["end"], entry)
                elif entry["body_sha256"] != hash_range(seed, entry["body_offset"], entry["body_size"]) or (
                        entry["committed_offset"] > self.versions[seed]["size"]):
                    self.report_finding("P1 altered bytes", entry["upload_id"], entry["end"], entry)
                if entry["status"] == 200 and entry["is_whole"] and entry["body_size"] != entry["committed_offset"]:
                    self.report_finding("O2 a whole body has another size", entry["upload_id"], entry["end"], entry)
        for entry in self.entries["follow"]:
            version = self.versions.get(entry["seed"])
            if entry["body_size"] >= MARKER_SIZE and (not version or entry["body_sha256"] != hash_range(entry["seed"], 0, entry["body_size"])):
                self.report_finding("O1 get --follow gave altered bytes", entry["start"], entry["end"], entry)
            if entry["exit_code"] == 0 and (not version or entry["body_size"] != version["size"]):
                self.report_finding("O1 get --follow succeeded with a prefix", entry["start"], entry["end"], entry)

    def is_single_fault(self, start, end):
        """Whether at most one server and no archive was affected shortly before `end`."""
        faults = [fault for fault in self.list_faults(start - RECOVERY_TIME_S / 2, end)
                  if not fault["kind"].startswith(("agent", "cut_trucks", "etcd", "cut_etcd"))]
        targets = {target.split()[-1] for fault in faults for target in fault["targets"]}
        return len(targets) <= 1 and not any(fault["kind"].startswith("archive") for fault in faults)

    def check_attempts(self):
        for attempt in self.entries["attempt"]:
            subject, events = (attempt["truck"], attempt["name"], attempt["seed"], attempt["start"]), attempt["events"]
            probe = Observation(attempt["start"], attempt["end"], attempt["truck"], attempt["name"], None, attempt["seed"], 0, False, 0, "list")
            if attempt["exit_code"] == "undrained":
                self.report_finding("M5 a spool did not drain", subject, attempt["end"], attempt["path"])
            if attempt["client"] == "agent":
                continue
            times = [attempt["start"]] + [event["time"] for event in events] + [attempt["end"]]
            if max(later - earlier for earlier, later in zip(times, times[1:])) > MAX_SILENCE_S:
                self.report_finding("P5/U2 send was silent", subject, attempt["end"], events[-2:])
            error = events[-1].get("error") if events else None
            if attempt["exit_code"] not in (0, 75, -9) and not self.is_void(probe, attempt["end"]):
                self.report_finding("L1 send failed permanently", subject, attempt["end"], f"{attempt['client']} {attempt['exit_code']} {events[-2:]}")
            elif attempt["exit_code"] == 75 and not self.is_void(probe, attempt["end"]):
                self.report_finding("send exited with 75", subject, attempt["end"], f"{attempt['client']} start={attempt['start']} {error}", is_note=True)
            if attempt["exit_code"] == 0 and (events[-1]["event"], events[-1].get("sha256")) != ("completed", attempt["sha256"]):
                self.report_finding("U15 send succeeded without its completion", subject, attempt["end"], events[-1:])
            for event in (event for event in events if event["event"] == "opened"):
                self.counts["resumption"] += 1
                earlier = [item for item in self.observations[attempt["truck"], attempt["name"]]
                           if item.seed == attempt["seed"] and item.offset > event["committed_offset"]
                           and (item.end < attempt["start"] or (item.source == attempt["client"] and item.end < event["time"]))
                           and not self.is_void(item, event["time"])]
                if earlier:
                    is_allowed = not self.is_single_fault(attempt["start"], event["time"])
                    self.report_finding("P4 an upload resumed below its commit" + " under several faults" * is_allowed, subject, event["time"],
                                f"{event} after {earlier[-1]}", is_note=is_allowed)

    def check_availability(self):
        for operation in ("list", "find", "content", "remove", "hold_add", "hold_list", "retention_show"):
            for entry in self.entries[operation]:
                message = entry.get("message") or entry.get("response", {}).get("message")
                is_removable = str(entry.get("parameters", {}).get("name")).startswith(("remove", "case"))
                if entry["status"] not in (None, 200, 206, 403, 404, 503):
                    self.report_finding(f"P10 status {entry['status']} without damage", entry.get("parameters"), entry["end"], f"{operation} {message}")
                elif entry["status"] in (None, 503) and entry.get("is_final"):
                    self.report_finding("M5 unavailable after the faults", entry.get("parameters") or entry["truck"], entry["end"], f"{operation} {message}")
                elif entry["status"] == 503 and not is_removable and not self.list_faults(entry["start"] - RECOVERY_TIME_S, entry["end"]):
                    self.report_finding("unavailable without a recent fault", int(entry["end"] / 10), entry["end"], f"{operation} {entry.get('parameters')} {message}", is_note=True)
        for entry in self.entries["termination"]:
            if entry["end"] - entry["start"] > 20:
                self.report_finding("O6 SIGTERM took over 20 s", entry["start"], entry["end"], entry)
        for entry in self.entries["crash"]:
            self.report_finding("a process exited", entry["start"], entry["end"], entry)
        for entry in self.entries["unrepaired"] + self.entries["stuck_handoff"]:
            self.report_finding(f"C5/C8/M5 {entry['operation']} without a fault", entry["start"], entry["end"], entry.get("metrics") or entry["states"])
        for entry in self.entries["stuck_removal"]:
            self.report_finding("C20 remove --lost did not end", entry["start"], entry["end"], entry["states"])
        for entry in self.entries["membership"]:
            if entry["exit_code"] not in (0, 75):
                self.report_finding("a membership change failed", (entry["exit_code"], entry["message"][:30]), entry["end"], entry, is_note=True)

    def check_agent_progress(self):
        """An agent must save some file within MAX_AGENT_STALL_S, unless a fault excuses the delay."""
        for truck in {attempt["truck"] for attempt in self.entries["attempt"] if attempt["client"] == "agent"}:
            attempts = [attempt for attempt in self.entries["attempt"] if attempt["truck"] == truck and attempt["client"] == "agent"]
            for attempt in (attempt for attempt in attempts if attempt["exit_code"] == 0):
                rotations = [entry["end"] for entry in self.entries["rotation"] if entry["seed"] == attempt["seed"]]
                start = max(rotations + [attempt["start"]])
                faults = [fault for fault in self.list_faults(start, attempt["end"])
                          if not fault["kind"].startswith("agent") or truck in fault["targets"][0]]
                # The longest period in which at most one fault was active, of one server.
                times = sorted([start, attempt["end"]] + [time for fault in faults for time in (fault["start"], fault["end"]) if start < time < attempt["end"]])
                longest_s = current_s = 0
                for begin, end in zip(times, times[1:]):
                    targets = [target for fault in faults if fault["start"] < end and fault["end"] > begin for target in fault["targets"]]
                    current_s = current_s + end - begin if len(targets) <= 1 and truck not in "".join(targets) else 0
                    longest_s = max(longest_s, current_s)
                self.counts["progress"] += 1
                if longest_s > MAX_AGENT_STALL_S and attempt["size"] < 2 << 20:
                    self.report_finding("C3/P7 an agent's file waited under at most one fault", (truck, int(attempt["end"] / 10)), attempt["end"],
                                f"{attempt['path']} {start=} {longest_s=:.1f}", is_note=True)

    def check_policy_reads(self):
        for entry in self.entries["hold_list"]:
            cases = {hold["case"] for hold in entry["response"].get("holds", [])}
            for case, hold in self.holds.items() if entry["status"] == 200 else []:
                self.counts["holds"] += 1
                if hold["start"] < entry["start"] and entry["end"] < hold["end"] and case not in cases:
                    self.report_finding("H1/H6 a hold is missing", case, entry["end"], hold)
                if hold["release"] < entry["start"] and case in cases and not hold["is_uncertain"]:
                    self.report_finding("H4 a released hold is listed", case, entry["end"], hold)
        for entry in self.entries["retention_show"]:
            change = [item for item in self.entries["retention_set"] if item["start"] < entry["end"]][-1]
            if entry["status"] == 200 and change["exit_code"] == 0 and bool(entry["response"]["rules"]) != change["is_enabled"]:
                self.report_finding("R2/H6 the rules differ from the last change", change["start"], entry["end"], entry["response"])

    def check_cursor(self):
        """A successful call has printed every completion that precedes it, or an earlier call has."""
        pending = sorted((item for items in self.observations.values() for item in items
                          if item.is_complete and item.source in ("send", "stream")), key=lambda item: -item.end)
        printed = collections.defaultdict(int)
        for entry in (entry for entry in self.entries["cursor"] if entry["exit_code"] == 0):
            for truck, name, upload_id, sequence in entry["rows"]:
                printed[truck, name, upload_id] = max(sequence or 0, printed[truck, name, upload_id])
            while pending and pending[-1].end < entry["start"]:
                item = pending.pop()
                self.counts["cursor"] += 1
                if printed[item.truck, item.name, item.upload_id] < item.sequence and not self.is_void(item, entry["end"]):
                    is_late = any(row[:3] == [item.truck, item.name, item.upload_id] and (row[3] or 0) >= item.sequence
                                  for later in self.entries["cursor"] if later["exit_code"] == 0 for row in later["rows"])
                    self.report_finding("K5 the cursor " + ("printed a completion late" if is_late else "missed a completion"),
                                item.upload_id, entry["end"], f"call at {entry['start']}; {item}", is_note=is_late)

    def check_final_state(self):
        listings = collections.defaultdict(list)
        for entry in self.entries["list"]:
            if entry.get("is_final") and entry["status"] == 200:
                listings[entry["truck"]].append([row for row in entry["rows"] if not row["name"].endswith(".mp4")])
        rows = [row | {"truck": truck, "seed": self.find_seed(truck, row)} for truck, items in listings.items() for row in items[-1]]
        complete_rows, end = [row for row in rows if row["complete"]], self.entries["export_backlog"][0]["end"]
        for truck, items in listings.items():
            for other in (other for other in items if other != items[0]):
                self.report_finding("C2 the final listings differ", truck, end, [row for row in other + items[0] if (row in other) != (row in items[0])][:4])
        if backlog := self.entries["export_backlog"][0]["backlog"]:
            self.report_finding("M5/X1 exports or events remain", "", end, backlog)
        printed = collections.Counter(tuple(row) for entry in self.entries["cursor"] if entry["exit_code"] == 0 for row in entry["rows"])
        printed_ids = {row[:3] for row in printed}
        events = [entry["event"] for entry in self.entries["webhook"] if entry["status"] == 200]
        posted_ids = {(event["truck"], event["name"], event["upload_id"]) for event in events if event["event"] == "completed"}
        for row, count in printed.items():
            if count > 1:
                self.report_finding("K5 the cursor repeated a completion", row, end, count, is_note=bool(self.full_restores))
        removed_ids = {(event["truck"], event["name"], event["upload_id"]) for event in events if event["event"] == "removed"}
        listed_ids = {(row["truck"], row["name"], row["upload_id"]) for row in rows}
        for item in (item for items in self.observations.values() for item in items if item.is_complete and item.upload_id):
            key = item.truck, item.name, item.upload_id
            if key not in listed_ids and not item.name.endswith(".mp4") and not self.full_restores:
                if key not in removed_ids:
                    self.report_finding("X14 a removal has no event", key, item.end, item)
                if key not in posted_ids:
                    self.report_finding("X7 the completion of a removed version has no event", key, item.end, item, is_note=True)
        event_subjects = {}
        for entry in self.entries["webhook"]:
            subject = [entry["event"][key] for key in ("event", "truck", "name", "upload_id")]
            if entry["key"] != entry["event"]["id"] or event_subjects.setdefault(entry["key"], subject) != subject:
                self.report_finding("X7 an event id is ambiguous", entry["key"], entry["end"], entry["event"])
        disk_seeds = [set(seeds) for seeds in self.entries["disk_seeds"][0]["seeds"].values()]
        objects = self.entries["archive_objects"][0]["objects"] if self.run["has_archive"] else {}
        for row in complete_rows:
            key = row["truck"], row["name"], row["upload_id"]
            self.counts["final"] += 1
            if self.entries["cursor"][-1]["exit_code"] == 0 and key not in printed_ids:
                self.report_finding("K5 the cursor missed a completion", key, end, row)
            if key not in posted_ids:
                self.report_finding("X7 a completion has no event", key, end, row)
            # An export may follow the final listing.
            object_keys = [row["export_key"]] if row["export_key"] else [key for key in objects if key.startswith(f"{row['truck']}/{row['name'].split('.')[0]}")]
            if self.run["has_archive"] and not any(objects.get(key, [None])[0] == row["sha256"] for key in object_keys):
                self.report_finding("X1 a complete version has no intact object", key, end, row)
        for row in (row for row in rows if row["seed"] and (row["committed_offset"] or 0) >= MARKER_SIZE):
            copy_count = sum(row["seed"] in seeds for seeds in disk_seeds)
            is_archived = self.run["has_archive"] and self.run["evicts"] and any(item[1] == row["seed"] for item in objects.values())
            if copy_count < min(3, len(disk_seeds)) and not is_archived:
                self.report_finding("M5/C1 fewer than three copies", row["seed"], end, f"{copy_count=} {row}", is_note=not row["complete"] and self.run["has_archive"])
        listed_seeds = {row["seed"] for row in rows}
        for seed, version in self.versions.items():
            attempts = self.attempts_by_seed[seed]
            if seed in listed_seeds or version["name"].endswith(".mp4") or not attempts or any(item["exit_code"] != 0 for item in attempts):
                continue
            if leftovers := [key for key, item in objects.items() if item[1] == seed]:
                removals = [removal["end"] for removal in self.removals[version["truck"]] if removal["status"] == 200
                            and removal.get("sha256") == version["sha256"] and removal["start"] > attempts[-1]["end"]]
                self.report_finding("X6 a removed version has an object" if removals or not self.full_restores else "restore_all left an unlisted object",
                            seed, end, f"{removals=} {leftovers}", is_note=bool(self.full_restores) and not removals)
            if any(seed in seeds for seeds in disk_seeds):
                self.report_finding("O4 a removed version has bytes on a disk", seed, end, f"{version['truck']} {version['name']}", is_note=True)
        for entry in self.entries["verification"]:
            if entry["exit_code"] != 0:
                self.report_finding("V1 the verification of an intact archive failed", "", end, entry["message"])
        for seed, count in collections.Counter(row["seed"] for row in complete_rows).items():
            if seed and count > 1:
                self.report_finding(f"a {self.versions[seed]['kind']} was saved twice", seed, self.attempts_by_seed[seed][-1]["end"],
                            [(row["truck"], row["name"], row["completion_sequence"]) for row in complete_rows if row["seed"] == seed], is_note=True)
            if seed and self.versions[seed]["name"] not in self.saved_names[seed]:
                self.report_finding("A6 a log was saved under its rotated name", seed, self.attempts_by_seed[seed][-1]["end"],
                            f"{self.versions[seed]['truck']} {self.saved_names[seed]}", is_note=True)
        for row in (row for row in rows if row["name"].endswith(".gap")):
            self.report_finding("G2 a renamed log has a gap record", row["upload_id"], end, row, is_note=True)

    def check_promises(self):
        for check in (self.check_bytes, self.check_listings, self.check_lookups, self.check_removals, self.check_attempts,
                      self.check_erasures_by_date, self.check_chunks, self.check_orders, self.check_availability, self.check_agent_progress, self.check_cursor, self.check_policy_reads):
            check()
        if self.entries["disk_seeds"]:
            self.check_final_state()
        return self.findings


def read_entries(path):
    with open(path) as file:
        return [json.loads(line) for line in file if line.endswith("\n")]


def check_file(path, max_examples=3):
    """Prints the findings, and returns (violation_count, summary)."""
    checker, by_rule = Checker(read_entries(path)), collections.defaultdict(list)
    for (is_note, rule, subject), text in checker.check_promises().items():
        by_rule[is_note, rule].append(f"{subject} {text}")
    for (is_note, rule), texts in sorted(by_rule.items()):
        print(f"{'NOTE' if is_note else 'VIOLATION'} {rule}: count={len(texts)}")
        for text in texts[:max_examples]:
            print("   ", text[:1100])
    violation_count = sum(len(texts) for (is_note, _), texts in by_rule.items() if not is_note)
    saved_count = sum(attempt["exit_code"] == 0 for attempt in checker.entries["attempt"])
    read_count = sum(entry["status"] in (200, 206, 404) for key in ("list", "find", "content") for entry in checker.entries[key])
    return violation_count, (f"{violation_count=} fault_count={len(checker.entries['fault'])} {saved_count=} {read_count=} "
                             f"comparisons={dict(checker.counts)}")


if __name__ == "__main__":
    results = [check_file(path) for path in sys.argv[1:]]
    print(*(summary for _, summary in results), sep="\n")
    sys.exit(any(count for count, _ in results))
