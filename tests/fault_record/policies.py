"""The clients of record_history.py --policies: holds, retention and a listing cursor."""
import os
import random
import shutil
import threading
import time

from check_policies import MAX_AGE_S, is_expiring
from harness import parse_json_lines, run_haul, wait_until

POLICY_TRUCKS = ["policy-truck-1", "policy-truck-2"]
RULES = (
    '[[rule]]\npattern = "incident-*"\nmax_age = "3650d"\n'
    f'[[rule]]\npattern = "*.mp4"\nmax_age = "{MAX_AGE_S}s"\n'
)


class PolicyClients:
    """Each name is sent once. Only these clients use the suffix .mp4, which the rule matches."""

    def __init__(self, recorder):
        self.recorder, self.cluster = recorder, recorder.cluster
        self.files, self.held_cases = [], []

    def start_clients(self):
        functions = [self.run_cases, self.run_cases, self.run_cases, self.run_rule_changes,
                     self.run_sender, self.run_reader, self.run_cursor_reader]
        return [self.recorder.start_thread(function) for function in functions]

    def send_file(self, truck, name):
        content, start = os.urandom(random.choice([100, 20000, 200000])), self.recorder.get_time()
        path = self.cluster.write_source("source", content)
        result = run_haul("send", path, "--name", name, "--json",
                          *self.cluster.get_truck_options(truck))
        shutil.rmtree(path.parent)
        file = {"truck": truck, "file": name}
        if result.returncode == 0:
            file["sha256"] = parse_json_lines(result.stdout)[-1]["sha256"]
            self.files.append(file)
        self.recorder.record("policy_send", start, **file, exit_code=result.returncode)

    def read_file(self, file, is_final=False):
        run = self.recorder.repeat_command if is_final else self.recorder.record_command
        run("policy_get", "get", "--truck", file["truck"], file["file"], **file, is_final=is_final)

    def erase_case(self, truck, case, delay_s=0):
        time.sleep(delay_s)
        self.recorder.record_command(
            "policy_erase", "erase", "--truck", truck, "--prefix", case, "--yes", case=case
        )

    def list_case_files(self, case):
        return [file for file in self.files if file["file"].startswith(case)]

    def run_cases(self):
        """Each hold races with an erasure or with the rule, and precedes a further upload."""
        while self.recorder.is_running:
            truck, case = random.choice(POLICY_TRUCKS), f"case-{os.urandom(4).hex()}"
            for index in range(3):
                self.send_file(truck, f"{case}/early-{index}.mp4")
            has_erasure = random.random() < 0.6
            time.sleep(random.uniform(0, 2) if has_erasure else MAX_AGE_S + random.uniform(-1, 0.5))
            if has_erasure:
                erasure = threading.Thread(target=self.erase_case, args=(truck, case))
                erasure.start()
                time.sleep(random.uniform(0, 0.06))
            self.recorder.repeat_command(
                "hold_add", "hold", "add", "--json", "--case", case, "--truck", truck,
                "--prefix", case, case=case,
            )
            if has_erasure:
                erasure.join()
            self.send_file(truck, f"{case}/late.mp4")
            for file in self.list_case_files(case):
                self.read_file(file)
            for file in random.sample(self.list_case_files(case), bool(self.list_case_files(case))):
                self.recorder.record_command(
                    "policy_remove", "remove", "--truck", truck, "--sha256", file["sha256"],
                    file["file"], **file, case=case,
                )
            self.erase_case(truck, case)
            self.held_cases.append(case)
            if len(self.held_cases) > 6:
                self.release_case(self.held_cases.pop(random.randrange(5)))

    def release_case(self, case):
        for file in self.list_case_files(case):
            self.read_file(file)
        self.recorder.repeat_command("hold_release", "hold", "release", "--case", case, case=case)

    def set_rules(self, is_enabled):
        path = self.cluster.directory / "retention.toml"
        path.write_text(RULES * is_enabled)
        self.recorder.repeat_command(
            "retention_set", "retention", "set", path, "--yes", "--allow-short",
            is_enabled=is_enabled,
        )

    def run_rule_changes(self):
        is_enabled = True
        while self.recorder.is_running:
            self.set_rules(is_enabled)
            wait_until(lambda: not self.recorder.is_running, 30 if is_enabled else 2 * MAX_AGE_S)
            is_enabled = not is_enabled

    def run_sender(self):
        while self.recorder.is_running:
            pattern = random.choice(["plain-{}.mp4", "plain-{}.mp4", "incident-{}.mp4", "{}.log"])
            self.send_file(random.choice(POLICY_TRUCKS), pattern.format(os.urandom(4).hex()))
            time.sleep(1)

    def read_policies(self, is_final=False):
        run = self.recorder.repeat_command if is_final else self.recorder.record_command
        run("hold_list", "hold", "list", "--json", is_final=is_final)
        run("retention_show", "retention", "show", "--json", is_final=is_final)

    def run_reader(self):
        while self.recorder.is_running:
            time.sleep(0.15)
            if random.random() < 0.1:
                self.read_policies()
            elif self.files:
                self.read_file(random.choice(self.files[-random.choice([10, 40, 1000]):]))

    def read_cursor(self, is_final=False):
        run = self.recorder.repeat_command if is_final else self.recorder.record_command
        run("cursor_list", "list", "--json", "--prefix", "keep", "--cursor-file",
            self.cluster.directory / "list.cursor", is_final=is_final)

    def run_cursor_reader(self):
        while self.recorder.is_running:
            time.sleep(2)
            self.read_cursor()

    def has_expiring_files(self):
        for truck in POLICY_TRUCKS:
            result = self.cluster.run_admin_command("list", "--json", truck=truck)
            if result.returncode != 0 or any(
                is_expiring(row["name"]) and row["name"].split("/")[0] not in self.held_cases
                for row in parse_json_lines(result.stdout)
            ):
                return True
        return False

    def read_final_state(self):
        self.read_policies(is_final=True)
        for file in self.files:
            self.read_file(file, is_final=True)

    def probe_final_state(self):
        """Reads everything once the rule has deleted what it may."""
        self.set_rules(True)
        wait_until(lambda: not self.has_expiring_files(), 90, 1)
        self.read_cursor(is_final=True)
        self.read_final_state()
        if self.cluster.archive:
            self.cluster.wait_for_exports()
            start = self.recorder.get_time()
            keys = [key for truck in POLICY_TRUCKS for key in self.cluster.archive.list_keys(truck)]
            self.recorder.record("policy_objects", start, keys=keys)
