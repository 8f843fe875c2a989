"""The faults of one round. Each ends before the next begins."""

import collections
import random
import shutil
import signal
import time
from collections.abc import Callable

from harness.etcd import Etcd
from harness.export_targets import S3Target
from harness.local_cluster import LocalCluster, ServerEntry
from steady_state.samples import read_request_counts

# These first servers are paused at most, so that a leak accumulates in them.
LONG_LIVED_SERVER_COUNT = 2


class FaultInjector:
    def __init__(self, cluster: LocalCluster, archive: S3Target, etcd: Etcd, seed: int) -> None:
        self.faults: list[Callable[[float], None]] = [
            self.kill_server, self.kill_archive, self.pause_server, self.wipe_server,
            self.kill_etcd, self.restart_server]
        # Of the archive's ended processes.
        self.request_counts: collections.Counter[str] = collections.Counter()
        self._cluster = cluster
        self._archive = archive
        self._etcd = etcd
        self._random = random.Random(seed)

    def kill_server(self, duration_s: float) -> None:
        self._cluster.restart_server(self._end_server(signal.SIGKILL, duration_s))

    def restart_server(self, duration_s: float) -> None:
        self._cluster.restart_server(self._end_server(signal.SIGTERM, duration_s))

    def wipe_server(self, duration_s: float) -> None:
        server = self._end_server(signal.SIGKILL, duration_s)
        shutil.rmtree(server["data_dir"])
        self._cluster.restart_server(server)

    def pause_server(self, duration_s: float) -> None:
        with self._cluster.pause_server(self._random.choice(self._cluster.servers)):
            time.sleep(duration_s)

    def kill_archive(self, duration_s: float) -> None:
        self.request_counts += read_request_counts(self._archive)
        self._archive.process.kill()
        time.sleep(duration_s)
        self._archive.start()

    def kill_etcd(self, duration_s: float) -> None:
        self._etcd.process.kill()
        time.sleep(duration_s)
        self._etcd.start()

    def _end_server(self, signal_number: int, duration_s: float) -> ServerEntry:
        server = self._random.choice(self._cluster.servers[LONG_LIVED_SERVER_COUNT:])
        self._cluster.end_server(server, signal_number)
        time.sleep(duration_s)
        return server
