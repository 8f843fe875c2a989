"""Runs haul in private network, mount and PID namespaces. Requires root, HAUL and, for S3,
MINIO."""
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request
from pathlib import Path

HAUL = os.environ.get("HAUL", "haul")
IS_CONTROL = "--control" in sys.argv
ETCD_URL = "http://127.0.0.1:2379"


def run_isolated(function):
    """Calls function() in a temporary working directory; it returns (has_bug, observation)."""
    if os.getpid() != 1:
        command = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
        if subprocess.run([*command, "true"]).returncode:
            sys.exit(2)
        os.execvp("unshare", [*command, sys.executable, "-B", "-u", *sys.argv])
    directory = tempfile.mkdtemp(prefix="haul-recorded-")
    try:
        os.chdir(directory)
        run_command("ip", "link", "set", "lo", "up")
        run_command(HAUL, "credentials", "init", "--dir", "ca")
        has_bug, observation = function()
        print(("BUG: " if has_bug else "OK: ") + observation)
        exit_code = int(bool(has_bug))
    except BaseException as error:
        for path in Path(directory).glob("*.log"):
            print(f"--- {path.name}\n{path.read_text(errors='replace')[-900:]}")
        traceback.print_exc()
        print(f"ERROR: {error!r}")
        exit_code = 2
    for process in Process.instances:
        process.stop(signal.SIGKILL)
    shutil.rmtree(directory, ignore_errors=True)
    os._exit(exit_code)


def run_command(*arguments):
    result = subprocess.run(list(map(str, arguments)), capture_output=True, timeout=150)
    if result.returncode:
        raise RuntimeError(
            f"arguments={arguments} exit_code={result.returncode} stderr={result.stderr!r}"
        )
    return result


def run_haul(*arguments):
    return subprocess.run([HAUL, *map(str, arguments)], capture_output=True, timeout=150)


def wait_until(predicate, timeout_s):
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def require_condition(predicate, timeout_s, description):
    if not wait_until(predicate, timeout_s):
        raise TimeoutError(f"timeout_s={timeout_s} elapsed while waiting for: {description}")


def get_credentials(role, name):
    path = Path(f"credentials-{name}").absolute()
    if not path.exists():
        run_command(
            HAUL,
            "credentials",
            "issue",
            "--dir",
            "ca",
            "--role",
            role,
            "--name",
            name,
            "--output",
            path,
        )
    return path


def copy_directory(source, destination):
    shutil.rmtree(destination, ignore_errors=True)
    run_command("cp", "-a", source, destination)


def get_truck_options(servers, truck="truck-1"):
    return [
        "--network",
        "udp",
        "--credentials",
        get_credentials("truck", truck),
        "--server",
        ",".join(server.listen for server in servers),
    ]


class Process:
    instances = []

    def __init__(self, name, command, environment=None):
        self.name, self.command, self.environment, self.handle = (
            name,
            command,
            environment or {},
            None,
        )
        Process.instances.append(self)

    def start(self):
        with open(f"{self.name}.log", "ab") as log:
            self.handle = subprocess.Popen(
                list(map(str, self.command)),
                stdout=log,
                stderr=log,
                env=os.environ | self.environment,
            )
        return self

    def stop(self, signal_number=signal.SIGTERM):
        if self.handle:
            self.handle.send_signal(signal_number)
            self.handle.wait()


class Server(Process):
    def __init__(self, index=1, tables=""):
        name = f"ingest-{index}"
        self.listen, self.admin, self.metrics, self.peer = (
            f"127.0.0.1:{7400 + 10 * index + offset}" for offset in range(4)
        )
        self.data_directory = Path(f"data-{index}").absolute()
        Path(f"{name}.toml").write_text(
            f'listen = "{self.listen}"\nadmin_listen = "{self.admin}"\nmetrics_listen ='
            f' "{self.metrics}"\ndata_dir = "{self.data_directory}"\ncredentials ='
            f' "{get_credentials("server", name)}"\nnetwork = "udp"\nthreads = 1\nhandshake_threads'
            f' = 2\n{tables.replace("PEER", self.peer)}'
        )
        self.group_id = 4200 + index  # Identifies this server's sockets in firewall rules.
        super().__init__(
            name,
            [
                "setpriv",
                "--regid",
                self.group_id,
                "--clear-groups",
                HAUL,
                "serve",
                "--config",
                f"{name}.toml",
            ],
        )

    def get_metrics(self):
        try:
            text = (
                urllib.request.urlopen(f"http://{self.metrics}/metrics", timeout=2).read().decode()
            )
        except OSError:
            return {}
        rows = (line.rsplit(" ", 1) for line in text.splitlines() if line and line[0] != "#")
        return {key.removeprefix("haul_"): float(value) for key, value in rows}

    def is_ready(self):
        return self.get_metrics().get("ready") == 1

    def is_repaired(self):
        metrics = self.get_metrics()
        return (
            metrics.get("ready") == 1
            and not metrics.get("cluster_pending_repairs")
            and not metrics.get("cluster_audit_running")
        )

    def wait_until_ready(self):
        require_condition(self.is_ready, 60, f"haul_ready=1 on {self.name}")
        return self

    def run_admin_command(self, *arguments, truck="truck-1"):
        return run_haul(
            *arguments,
            "--admin",
            self.admin,
            "--credentials",
            get_credentials("operator", "operator"),
            *(["--truck", truck] if truck else []),
        )

    def list_rows(self):
        return [
            json.loads(line)
            for line in self.run_admin_command("list", "--json").stdout.splitlines()
        ]

    def send_file(self, name, content, must_succeed=True):
        path = Path(tempfile.mkdtemp(dir=".")) / name
        path.write_bytes(content)
        arguments = ["send", path, *get_truck_options([self])]
        return (run_command(HAUL, *arguments) if must_succeed else run_haul(*arguments)).returncode

    def remove_file(self, name):
        for row in self.list_rows():
            if row["name"] == name:
                result = self.run_admin_command("remove", "--upload-id", row["upload_id"], name)
                assert result.returncode == 0, f"remove: stderr={result.stderr!r}"

    def download_range(self, query, byte_range):
        """Returns the body of a successful and complete response, or None."""
        credentials = get_credentials("operator", "operator")
        result = subprocess.run(
            [
                "curl",
                "--silent",
                "--fail",
                "--noproxy",
                "*",
                "--max-time",
                "30",
                "--cacert",
                credentials / "ca.pem",
                "--cert",
                credentials / "certificate.pem",
                "--key",
                credentials / "key.pem",
                "--connect-to",
                f"::{self.admin}",
                "--range",
                byte_range,
                f"https://haul-server/v1/upload/content?truck=truck-1&{query}",
            ],
            capture_output=True,
        )
        return None if result.returncode else result.stdout


def start_cluster(server_count=3, tables="", use_etcd=False):
    """The text of tables continues the [cluster] table."""
    source = f'etcd = ["{ETCD_URL}"]' if use_etcd else 'map = "map.json"'
    servers = [
        Server(index + 1, f'[cluster]\n{source}\npeer_listen = "PEER"\n{tables}')
        for index in range(server_count)
    ]
    Path("map.json").write_text(
        json.dumps(
            {
                "servers": [
                    {"name": server.name, "listen": server.listen, "peer": server.peer}
                    for server in servers
                ]
            }
        )
    )
    if use_etcd:
        Process(
            "etcd",
            [
                "etcd",
                "--data-dir",
                "etcd",
                "--listen-client-urls",
                ETCD_URL,
                "--advertise-client-urls",
                ETCD_URL,
            ],
        ).start()
        require_condition(
            lambda: run_haul("cluster", "init", "--etcd", ETCD_URL, "--map", "map.json").returncode
            == 0,
            30,
            "cluster init",
        )
    for server in servers:
        server.start()
    require_condition(lambda: all(server.is_repaired() for server in servers), 60, "ready servers")
    return servers


def add_drop_rules(table, matches):
    run_command(
        "nft",
        f"add table inet {table}; add chain inet {table} output {{ type filter hook output priority"
        " 0; }; "
        + "; ".join(f"add rule inet {table} output {match} drop" for match in matches),
    )


def delete_drop_rules(table):
    run_command("nft", f"delete table inet {table}")


def isolate_server(isolated, servers):
    """Drops its peer traffic in both directions, until delete_drop_rules("peers")."""
    add_drop_rules(
        "peers",
        [
            ("" if server is isolated else f"meta skgid {isolated.group_id} ")
            + f"tcp dport {server.peer.split(':')[1]}"
            for server in servers
        ],
    )


def create_agent(servers, configuration='spool.settle_time = "100ms"\n', suffix=""):
    Path(f"spool{suffix}").mkdir(exist_ok=True)
    Path("agent.toml").write_text(configuration)
    return Process(
        f"agent{suffix}",
        [
            HAUL,
            "agent",
            "--config",
            "agent.toml",
            "--spool-dir",
            f"spool{suffix}",
            "--state-dir",
            f"state{suffix}",
            *get_truck_options(servers),
        ],
    )


def save_spool_file(path, content):
    Path(path).write_bytes(content)
    require_condition(lambda: not Path(path).exists(), 40, f"the agent to save {path}")


class Archive(Process):
    """MinIO with the bucket `uploads`."""

    ENDPOINT = "http://127.0.0.1:9000"
    TABLE = (
        f'[export.s3]\nendpoint = "{ENDPOINT}"\nbucket = "uploads"\naccess_key_id ='
        ' "example"\nsecret_access_key = "example-secret"\n'
    )

    def __init__(self):
        import boto3
        import botocore.config

        super().__init__(
            "minio",
            [os.environ["MINIO"], "server", "--quiet", "--address", "127.0.0.1:9000", "minio"],
            {
                "MINIO_ROOT_USER": "example",
                "MINIO_ROOT_PASSWORD": "example-secret",
                "MINIO_BROWSER": "off",
                "MINIO_UPDATE": "off",
                "HOME": os.getcwd(),
            },
        )
        self.client = boto3.client(
            "s3",
            endpoint_url=self.ENDPOINT,
            aws_access_key_id="example",
            region_name="us-east-1",
            aws_secret_access_key="example-secret",
            config=botocore.config.Config(retries={"max_attempts": 0}, proxies={}),
        )
        self.start()
        self.client.create_bucket(Bucket="uploads")

    def is_ready(self):
        try:
            return bool(self.client.list_buckets())
        except Exception:
            return False

    def start(self):
        super().start()
        require_condition(self.is_ready, 60, "MinIO")

    def list_keys(self):
        return [
            entry["Key"]
            for entry in self.client.list_objects_v2(Bucket="uploads").get("Contents", [])
        ]


def wait_for_eviction(servers, version_count):
    require_condition(
        lambda: sum(bool(row.get("export_key")) for row in servers[0].list_rows()) == version_count
        and all(server.get_metrics().get("stored_bytes") == 0 for server in servers),
        60,
        "export and eviction",
    )
