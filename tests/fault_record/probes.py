"""Further clients of record_history.py. check_probes.py judges their entries."""
import hashlib
import http.client
import http.server
import json
import os
import random
import shutil
import signal
import ssl
import threading
import time
import urllib.parse

from harness import KIB, MIB, parse_json_lines, require_success, run_haul, wait_until

WEBHOOK_PORT, UNUSED_PORT = 7390, 7391
TRUCK_QUOTA, MAX_UPLOAD_SIZE, MINIMUM_FREE_SPACE = 250 * MIB, 260 * MIB, 32 * MIB
PROBE_TRUCK, FLEET_TRUCK = "probe-truck", "fleet-truck"
PROBE_TABLES = (
    f'[export.webhook]\nurl = "http://127.0.0.1:{WEBHOOK_PORT}/"\n'
    f"[storage]\ntruck_quota = {TRUCK_QUOTA}\nmax_upload_size = {MAX_UPLOAD_SIZE}\n"
    f"minimum_free_space = {MINIMUM_FREE_SPACE}\n"
)


def compute_sha256(content):
    return hashlib.sha256(content).hexdigest()


def send_http_request(connection, path, headers):
    """Returns the status (None without a response), the headers and the received body."""
    try:
        connection.request("GET", path, headers=headers)
        response = connection.getresponse()
    except (OSError, http.client.HTTPException):
        connection.close()
        return None, {}, b""
    body = bytearray()
    try:
        while chunk := response.read1(MIB):
            body += chunk
    except (OSError, http.client.HTTPException):
        pass
    connection.close()
    return response.status, response.headers, body


def start_webhook(recorder, select_status):
    class WebhookHandler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            body, status = self.rfile.read(int(self.headers["Content-Length"])), 400
            for event in parse_json_lines(body):
                status = select_status(event)
                recorder.record(
                    "webhook",
                    recorder.get_time(),
                    event=event,
                    status=status,
                    idempotency_key=self.headers["Idempotency-Key"],
                )
            self.send_response_only(status)
            self.end_headers()

    server = http.server.ThreadingHTTPServer(("127.0.0.1", WEBHOOK_PORT), WebhookHandler)
    server.socket.listen(128)
    threading.Thread(target=server.serve_forever, daemon=True).start()


class Probes:
    """The run_* methods loop during the faults. The probe_* methods run once, after them."""

    def __init__(self, recorder, has_archive):
        self.recorder, self.cluster, self.has_archive = recorder, recorder.cluster, has_archive
        self.record, self.get_time = recorder.record, recorder.get_time
        self.archive_directory = self.cluster.directory / "archive-device"
        for truck in (PROBE_TRUCK, FLEET_TRUCK):
            self.cluster.get_credentials("truck", truck)
        credentials = self.cluster.get_credentials("operator", "operator")
        self.tls_context = ssl.create_default_context(cafile=credentials / "ca.pem")
        self.tls_context.load_cert_chain(credentials / "certificate.pem", credentials / "key.pem")
        self.tls_context.check_hostname = False
        addresses = json.dumps([server.listen for server in self.cluster.servers])
        self.agent = self.cluster.create_agent(
            f'servers = {addresses}\nspool.settle_time = "300ms"\n'
            'rule = [{pattern = "*", on_request = true}]\n',
            FLEET_TRUCK,
        )
        # An order overrides the agent's file, but not its command line.
        del self.agent.command[self.agent.command.index("--server"):]

    def start_clients(self):
        start_webhook(self.recorder, self.select_status)
        self.agent.start()
        calls = [
            (self.run_range_reader,),
            (self.run_refused_sender,),
            (self.run_changing_sender,),
            (self.run_requester,),
            (self.run_configurer,),
            *[(self.run_object_damager,)] * self.has_archive,
            *[(self.run_readiness_poller, server) for server in self.cluster.servers],
        ]
        return [self.recorder.start_thread(*call) for call in calls]

    def select_status(self, event):
        return 500 if self.recorder.is_running and random.random() < 0.1 else 204

    def run_admin(self, truck, *arguments, timeout_s=100):
        return run_haul(
            *arguments,
            *["--truck", truck, "--admin", random.choice(self.cluster.servers).admin],
            *["--credentials", self.cluster.get_credentials("operator", "operator")],
            timeout_s=timeout_s,
        )

    def record_result(self, operation, start, result, **fields):
        stderr = result.stderr.decode(errors="replace")[-400:]
        self.record(operation, start, exit_code=result.returncode, stderr=stderr, **fields)

    def read_file(self, truck, name, content, state):
        """`state` is a key of READ_RULES in check_probes.py."""
        start = self.get_time()
        result = self.run_admin(truck, "get", name, *["--partial"] * (state == "changed"))
        expected = content[:len(result.stdout)] if state == "changed" else content
        self.record_result(
            "probe_get", start, result, file=name, state=state, is_equal=result.stdout == expected
        )

    def list_uploads(self, truck, *arguments):
        return parse_json_lines(self.run_admin(truck, "list", "--json", *arguments).stdout)

    def run_readiness_poller(self, server):
        while self.recorder.is_running:
            start = self.get_time()
            connection = http.client.HTTPConnection(server.metrics, timeout=2)
            status, _, body = send_http_request(connection, "/readyz", {})
            self.record("readiness", start, server=server.name, status=status, cause=body.decode())
            time.sleep(1)

    def run_range_reader(self):
        while self.recorder.is_running:
            time.sleep(0.2)
            if not self.recorder.versions:
                continue
            version = random.choice(self.recorder.versions[-random.choice([10, 1000]):])
            first = random.randrange(version["size"] * 9 // 8 + 1)
            last = first + random.choice([0, 4096, MIB])
            query = urllib.parse.urlencode(
                {key: version[key] for key in ("truck", "name", "sha256")}
            )
            suffix = random.choice([""] * 18 + ["&unknown=1", f"&truck={version['truck']}"])
            server, start = random.choice(self.cluster.servers), self.get_time()
            status, headers, body = send_http_request(
                http.client.HTTPSConnection(server.admin, timeout=20, context=self.tls_context),
                f"/v1/upload/content?{query}{suffix}",
                {"Range": f"bytes={first}-{last}"},
            )
            self.record(
                "invalid_query" if suffix else "range",
                start,
                **version,
                server=server.name,
                range=[first, last],
                status=status,
                content_range=headers.get("Content-Range"),
                content_length=headers.get("Content-Length"),
                output_size=len(body),
                output_sha256=compute_sha256(body),
            )

    def run_refused_sender(self):
        sizes = {"quota": TRUCK_QUOTA + 1, "size": MAX_UPLOAD_SIZE + 1, "name": 1, "duplicate": 1}
        while self.recorder.is_running:
            limit, start = random.choice(list(sizes)), self.get_time()
            path = self.cluster.write_source(limit, b"")
            os.truncate(path, sizes[limit])
            arguments = ["--name", "n" * 4097] * (limit == "name")
            if limit == "duplicate":
                arguments = [self.cluster.write_source(limit, b"other")]
            arguments += self.cluster.get_truck_options(PROBE_TRUCK)
            result = run_haul("send", path, "--json", *arguments)
            offsets = [event["committed_offset"] for event in parse_json_lines(result.stdout)]
            self.record_result("refused_send", start, result, limit=limit, offsets=offsets)
            shutil.rmtree(path.parent)
            time.sleep(4)

    def run_changing_sender(self):
        while self.recorder.is_running:
            name, content = f"changed-{os.urandom(4).hex()}", os.urandom(3 * MIB)
            path, start = self.cluster.write_source(name, content), self.get_time()
            sender = self.cluster.start_sender(path, truck=PROBE_TRUCK)
            wait_until(lambda: sender.list_events("opened", "completed", "failed"), 70, 0.003)
            sender.handle.send_signal(signal.SIGSTOP)
            time.sleep(0.1)
            is_unsaved = sender.get_committed_offset() < len(content) and not sender.list_events(
                "completed", "failed"
            )
            with open(path, "r+b") as file:
                file.write(os.urandom(len(content)))
            sender.handle.send_signal(signal.SIGCONT)
            sender.handle.communicate()
            exit_code = sender.handle.returncode
            self.record("changed_send", start, exit_code=exit_code, is_unsaved=is_unsaved)
            self.read_file(PROBE_TRUCK, name, content, "changed")
            self.run_admin(PROBE_TRUCK, "erase", "--prefix", name, "--yes")
            shutil.rmtree(path.parent)
            time.sleep(4)

    def run_object_damager(self):
        """Deletes or corrupts an object, before or after the eviction, and sends its file again."""
        while self.recorder.is_running:
            time.sleep(1)
            name, content = f"damaged-{os.urandom(4).hex()}", os.urandom(100 * KIB)
            path = self.archive_directory / PROBE_TRUCK / f"{name}@{compute_sha256(content)}"
            result = self.cluster.send_file(name, content, truck=PROBE_TRUCK)
            if result.returncode != 0 or not wait_until(path.exists, 20, 0.005):
                continue
            time.sleep(random.choice([0, 0.05, 0.5, 3]))
            start, is_deletion = self.get_time(), random.random() < 0.5
            if is_deletion:
                path.unlink(missing_ok=True)
            else:
                path.write_bytes(content[::-1])
            self.record("damage_object", start, file=name, is_deletion=is_deletion)
            if random.random() < 0.5:
                self.read_file(PROBE_TRUCK, name, content, "lost")
            if self.cluster.send_file(name, content, truck=PROBE_TRUCK).returncode == 0:
                time.sleep(random.choice([0, 2]))
                self.read_file(PROBE_TRUCK, name, content, "resent")

    def run_requester(self):
        while self.recorder.is_running:
            name, content = f"requested-{os.urandom(4).hex()}", os.urandom(50 * KIB)
            has_match = random.random() < 0.7
            if has_match:
                (self.agent.spool_directory / name).write_bytes(content)
            time.sleep(2)
            self.read_file(FLEET_TRUCK, name, content, "unrequested")
            start = self.get_time()
            result = self.run_admin(FLEET_TRUCK, "request", "--wait", name, timeout_s=150)
            self.record_result("request", start, result, pattern=name, has_match=has_match)
            if result.returncode == 0:
                self.read_file(FLEET_TRUCK, name, content, "requested")
            start = self.get_time()
            result = self.run_admin(FLEET_TRUCK, "fleet", "requests", "--json")
            patterns = [row["pattern"] for row in parse_json_lines(result.stdout)]
            self.record_result("list_requests", start, result, patterns=patterns)

    def get_configuration_state(self, version):
        output = self.run_admin(FLEET_TRUCK, "fleet", "status", "--json").stdout
        for row in parse_json_lines(output):
            document = row["documents"].get("truck_configuration", {})
            if document.get("version") == version:
                return document["state"]
        return None

    def run_configurer(self):
        path = self.cluster.directory / "order.toml"
        while self.recorder.is_running:
            time.sleep(2)
            variant = random.choice(["valid"] * 6 + ["invalid", "path", "large", "unreachable"])
            path.write_text(
                {
                    "valid": f'spool.rescan_interval = "{random.randrange(20000, 60000)}ms"\n',
                    "invalid": "unknown_key = 1\n",
                    "path": f'spool_dir = "{self.cluster.directory}/other-spool"\n',
                    "large": "#" * (32 * KIB + 1),
                    "unreachable": f'servers = ["127.0.0.1:{UNUSED_PORT}"]\n',
                }[variant]
            )
            start = self.get_time()
            result = self.run_admin(FLEET_TRUCK, "fleet", "configure", path)
            self.record_result("configure", start, result, variant=variant)
            if result.returncode != 0:
                continue
            version, start = int(result.stdout.split()[2].rstrip(b";")), self.get_time()
            state = None
            while state in (None, "pending", "trial") and self.get_time() < start + 150:
                time.sleep(1)
                state = self.get_configuration_state(version)
            self.record("configuration_state", start, variant=variant, state=state)

    def probe_directory_lock(self, server):
        start = self.get_time()
        path = self.cluster.directory / "second-process.toml"
        text = server.config_path.read_text()
        for index, address in enumerate([server.listen, server.admin, server.metrics, server.peer]):
            text = text.replace(address, f"127.0.0.1:{UNUSED_PORT + 1 + index}")
        path.write_text(text)
        result = run_haul("serve", "--config", path, timeout_s=20)
        self.record_result("second_process", start, result)

    def probe_revocation(self, server):
        """Revokes a truck while it sends a stream, which continues 5 s after the reload."""
        start, authority_directory = self.get_time(), self.cluster.directory / "ca"
        sender = self.cluster.start_sender("-", "--name", "stream", truck="connected-truck")
        os.write(sender.handle.stdin.fileno(), os.urandom(KIB))
        if wait_until(lambda: sender.get_committed_offset() == KIB, 20):
            require_success(
                run_haul(
                    *["credentials", "revoke", "--name", "connected-truck"],
                    *["--dir", authority_directory],
                )
            )
            shutil.copy(authority_directory / "crl.pem", server.credentials)
            server.handle.send_signal(signal.SIGHUP)
            time.sleep(5)
            sender.handle.communicate(os.urandom(KIB))
            self.record(
                "revoked_stream",
                start,
                exit_code=sender.handle.returncode,
                later_byte_count=sender.get_committed_offset() - KIB,
            )
        sender.stop(signal.SIGKILL)

    def list_complete_uploads(self, trucks):
        """Returns None if a listing fails."""
        results = [self.run_admin(truck, "list", "--json") for truck in trucks]
        if any(result.returncode != 0 for result in results):
            return None
        rows = [row for result in results for row in parse_json_lines(result.stdout)]
        return [row for row in rows if row["complete"]]

    def probe_exports(self, trucks):
        """Records the listing and the archive once no server has export or webhook work left."""
        start = self.get_time()
        self.cluster.wait_for_exports()
        objects = {
            str(path.relative_to(self.archive_directory)): compute_sha256(path.read_bytes())
            for truck in trucks
            for path in self.archive_directory.glob(f"{truck}/*@*")
        }
        rows = self.list_complete_uploads(trucks)
        self.record("exports", start, rows=rows, objects=objects, has_archive=self.has_archive)

    def probe_rebuild(self, trucks):
        """Deletes every data directory, and records the first listing that succeeds."""
        start, previous_rows = self.get_time(), self.list_complete_uploads(trucks)
        self.cluster.restart_on_empty_disks()
        rows = None
        while rows is None and self.get_time() < start + 90:
            rows = self.list_complete_uploads(trucks)
        self.record("rebuild", start, previous_rows=previous_rows, rows=rows)

    def probe_free_space(self):
        """Leaves 150 MiB on each disk, and sends files of 4 MiB until one fails."""
        start, servers = self.get_time(), self.cluster.servers
        for server in servers:
            with open(server.disk_directory / "filler", "wb") as file:
                size = shutil.disk_usage(server.disk_directory).free - 150 * MIB
                os.posix_fallocate(file.fileno(), 0, max(size, 1))
        initial_bytes = min(shutil.disk_usage(server.disk_directory).free for server in servers)
        for index in range(50):
            result = self.cluster.send_file("file", os.urandom(4 * MIB), truck=f"filler-{index}")
            if result.returncode != 0:
                break
        self.record_result(
            "fill_disks",
            start,
            result,
            free_bytes=min(shutil.disk_usage(server.disk_directory).free for server in servers),
            minimum_bytes=min(initial_bytes, MINIMUM_FREE_SPACE),
        )
