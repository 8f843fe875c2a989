"""A real etcd with one member."""

import shutil
from collections.abc import Sequence
from pathlib import Path

from harness.namespaces import Namespace, run_checked
from harness.ports import reserve_port
from harness.processes import Process
from harness.testbed import Testbed


class Etcd:
    """Starts at construction. After its process ends, start() runs it again on the same data.

    With `has_tls`, clients must present `certificate`, which is also the server's and its own CA.
    """

    def __init__(self, testbed: Testbed, host: str = "127.0.0.1",
                 namespace: Namespace | None = None, has_tls: bool = False,
                 arguments: Sequence[object] = ()) -> None:
        self.testbed = testbed
        self.namespace = namespace
        self.url = f"{'https' if has_tls else 'http'}://{host}:{reserve_port()}"
        self.certificate, self.key = testbed.make_path("etcd.pem"), testbed.make_path("etcd.key")
        self._server_arguments = list(arguments)
        self._client_arguments: list[object] = ["--endpoints", self.url]
        if has_tls:
            self._enable_tls(host)
        self.data_directory = testbed.make_path("etcd-data")
        peer_url = f"http://127.0.0.1:{reserve_port()}"
        self._peer_url = peer_url
        self._member_arguments = ["--data-dir", self.data_directory,
                                  "--initial-advertise-peer-urls", peer_url,
                                  "--initial-cluster", f"default={peer_url}"]
        self.process: Process
        self.start()

    def start(self) -> None:
        """Returns once it answers linearizable reads."""
        self.process = self.testbed.start_process("etcd", [
            "etcd", *self._member_arguments, "--logger", "zap", "--log-level", "error",
            "--heartbeat-interval", 20, "--election-timeout", 100,
            "--listen-client-urls", self.url, "--advertise-client-urls", self.url,
            "--listen-peer-urls", self._peer_url, *self._server_arguments], self.namespace)
        self.process.wait_while_running(lambda: self.run_etcdctl("get", "absent") == 0, "etcd")

    def use_credentials(self, user: str) -> None:
        """Runs later etcdctl commands as `user`, which is NAME:PASSWORD."""
        self._client_arguments += ["--user", user]

    def save_snapshot(self) -> Path:
        path = self.testbed.make_path("etcd-snapshot")
        assert self.run_etcdctl("snapshot", "save", path) == 0
        return path

    def replace_data(self, snapshot: Path | None) -> None:
        """Restarts it from `snapshot`, or empty."""
        self.process.kill()
        shutil.rmtree(self.data_directory)
        if snapshot:
            run_checked(["etcdctl", "snapshot", "restore", snapshot, *self._member_arguments])
        self.start()

    def read_value(self, key: str) -> str:
        return run_checked(["etcdctl", *self._client_arguments, "get", "--print-value-only",
                            key]).strip()

    def has_key(self, key: str) -> bool:
        return bool(run_checked(["etcdctl", *self._client_arguments, "get", "--keys-only",
                                 key]).strip())

    def replace_value(self, key: str, value: str) -> None:
        """Keeps the key's lease."""
        assert self.run_etcdctl("put", "--ignore-lease", key, value) == 0

    def _enable_tls(self, host: str) -> None:
        run_checked(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/O=etcd",
                     "-addext", f"subjectAltName=IP:{host}", "-out", self.certificate,
                     "-keyout", self.key])
        self._server_arguments += ["--cert-file", self.certificate, "--key-file", self.key,
                                   "--client-cert-auth", "--trusted-ca-file", self.certificate]
        self._client_arguments += ["--cacert", self.certificate, "--cert", self.certificate,
                                   "--key", self.key]

    def run_etcdctl(self, *arguments: object) -> int:
        return self.testbed.start_process(
            "etcdctl", ["etcdctl", *self._client_arguments, *arguments], self.namespace).wait()
