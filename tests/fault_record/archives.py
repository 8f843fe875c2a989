"""The two kinds of archive of record_history.py, and the clients that depend on one."""
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

import boto3
import botocore.config
import botocore.exceptions

from harness import (MIB, Process, mount_ext4, mount_tmpfs, require_condition, run_command,
                     wait_until)

BUCKET, S3_ADDRESS = "uploads", "127.0.0.1:7380"
ACCESS_KEY_ID, SECRET_ACCESS_KEY = "haul-test", "haul-test-secret"
S3_ERRORS = (botocore.exceptions.BotoCoreError, botocore.exceptions.ClientError)
LARGE_TRUCK, SLOW_LINK_ADDRESS = "large-truck", "127.0.0.9"
MOVE_INTERVAL_S, PROCEDURE_TIMEOUT_S = 25, 240
# A verification needs every member, so continuous faults prevent its end.
VERIFICATION_FAULT_DURATION_S = 40


class DirectoryArchive:
    def __init__(self, directory):
        self.device_directory, self.path = directory / "archive-device", directory / "archive"
        mount_ext4(self.device_directory, "1G")
        self.path.mkdir()
        run_command("mount", "--bind", self.device_directory, self.path)

    def get_config(self):
        """Continues an [export] table."""
        return f'directory = "{self.path}"\n'

    def list_keys(self, prefix):
        paths = (self.device_directory / prefix).rglob("*")
        return [str(path.relative_to(self.device_directory)) for path in paths if path.is_file()]

    def delete_object(self, key):
        (self.device_directory / key).unlink()


class S3Archive:
    """MinIO. Each move selects the next prefix of one bucket. Requests outlast an outage."""

    def __init__(self, directory):
        mount_tmpfs(directory / "minio", "8g")
        self.location_index = 0
        self.process = Process(
            ["minio", "server", "--quiet", "--address", S3_ADDRESS, "--certs-dir",
             directory / "minio/certificates", directory / "minio/data"],
            directory / "minio.log",
        )
        self.process.environment = {
            "MINIO_ROOT_USER": ACCESS_KEY_ID, "MINIO_ROOT_PASSWORD": SECRET_ACCESS_KEY,
            "MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "GOMAXPROCS": "2",
        }
        self.process.start()
        self.client = boto3.Session().client(
            "s3", endpoint_url=f"http://{S3_ADDRESS}", region_name="us-east-1",
            aws_access_key_id=ACCESS_KEY_ID, aws_secret_access_key=SECRET_ACCESS_KEY,
            config=botocore.config.Config(retries={"total_max_attempts": 1}, proxies={}),
        )
        self.send_request("create_bucket")

    def send_request(self, method, **parameters):
        """Returns None if the object does not exist."""
        responses = []

        def attempt_request():
            try:
                responses.append(getattr(self.client, method)(Bucket=BUCKET, **parameters))
            except self.client.exceptions.NoSuchKey:
                responses.append(None)
            except S3_ERRORS:
                time.sleep(0.2)
            return responses

        require_condition(attempt_request, 120, f"method={method} parameters={parameters}")
        return responses[0]

    def get_config(self):
        return (
            f'[export.s3]\nendpoint = "http://{S3_ADDRESS}"\nbucket = "{BUCKET}"\n'
            f'prefix = "location-{self.location_index}/"\naccess_key_id = "{ACCESS_KEY_ID}"\n'
            f'secret_access_key = "{SECRET_ACCESS_KEY}"\n'
        )

    def list_keys(self, prefix, location_index=None):
        location = f"location-{self.location_index if location_index is None else location_index}/"
        keys, page = [], {"IsTruncated": True}
        while page["IsTruncated"]:
            page = self.send_request(
                "list_objects_v2", Prefix=location + prefix, StartAfter=keys[-1] if keys else ""
            )
            keys += [row["Key"] for row in page.get("Contents", [])]
        return [key.removeprefix(location) for key in keys]

    def delete_object(self, key):
        self.send_request("delete_object", Key=f"location-{self.location_index}/{key}")

    def copy_missing_objects(self, source_index):
        """Copies them to the next location."""

        def copy_object(key):
            self.send_request(
                "copy_object", Key=f"location-{source_index + 1}/{key}",
                CopySource={"Bucket": BUCKET, "Key": f"location-{source_index}/{key}"},
            )

        keys = set(self.list_keys("", source_index)) - set(self.list_keys("", source_index + 1))
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(copy_object, sorted(keys)))

    def delete_location(self, location_index):
        keys = [f"location-{location_index}/{key}" for key in self.list_keys("", location_index)]
        for index in range(0, len(keys), 500):
            objects = [{"Key": key} for key in keys[index:index + 500]]
            self.send_request("delete_objects", Delete={"Objects": objects})


def run_archive_moves(recorder, injector):
    """Follows the five steps of docs/export.md, and deletes the former archive."""
    cluster, archive = recorder.cluster, recorder.cluster.archive
    # Records move into segments only between the moves.
    while not wait_until(lambda: not recorder.is_running, MOVE_INTERVAL_S):
        start, source_index = recorder.get_time(), archive.location_index
        archive.copy_missing_objects(source_index)
        former_config = archive.get_config()
        archive.location_index += 1
        for server in cluster.servers:
            injector.restart_with_config(
                server, server.config_path.read_text().replace(former_config, archive.get_config())
            )
        deadline = recorder.get_time() + PROCEDURE_TIMEOUT_S
        exit_code = recorder.repeat_command("archive_switch", "archive", "move")["exit_code"]
        is_verified = False
        with injector.suspend_faults_after(VERIFICATION_FAULT_DURATION_S):
            while exit_code == 0 and not is_verified and recorder.get_time() < deadline:
                archive.copy_missing_objects(source_index)
                entry = recorder.record_command("move_verification", "archive", "verify", "--json")
                is_verified = entry["exit_code"] == 0
        if is_verified:
            archive.delete_location(source_index)
        recorder.record("archive_move", start, is_verified=is_verified)
        if not is_verified:
            return


def run_verifications(recorder):
    """Not while a client damages or moves the archive."""
    while recorder.is_running:
        time.sleep(5)
        recorder.record_command("verification", "archive", "verify", "--json", lost_keys=[])


def finish_upgrade_verification(recorder, injector):
    """No record moves into a segment until a verification has passed."""
    with injector.suspend_faults_after(VERIFICATION_FAULT_DURATION_S):
        recorder.repeat_command("verification", "archive", "verify", "--json", lost_keys=[])


def probe_verification(recorder, key):
    """Verifies the intact archive, and again without the evicted object `key`."""
    recorder.repeat_command("verification", "archive", "verify", "--json", lost_keys=[],
                            is_final=True)
    recorder.cluster.archive.delete_object(key)
    recorder.repeat_command("verification", "archive", "verify", "--json", lost_keys=[key],
                            is_final=True)


def run_large_sender(recorder):
    """Sends files of several chunks at 3 MB/s, so that faults occur between their commits."""
    run_command("nft", "-f", "-", input=(
        "table inet slow_link {\nchain c {\ntype filter hook input priority 0;\n"
        f"ip saddr {SLOW_LINK_ADDRESS} limit rate over 3 mbytes/second drop\n}}\n}}\n"
    ).encode())
    while recorder.is_running:
        name = f"{random.choice(['keep', 'keep', 'remove'])}-large-{os.urandom(4).hex()}"
        version = recorder.create_version(LARGE_TRUCK, name, random.randrange(9 * MIB, 36 * MIB))
        recorder.streams.append(version)
        for kill_delay_s in random.choice([[None], [random.uniform(3, 8), None]]):
            recorder.send_version(
                version, kill_delay_s=kill_delay_s,
                arguments=["--interface", f"modem={SLOW_LINK_ADDRESS}"],
            )


def record_feature_metrics(recorder, names):
    """Records the highest value of each metric in `names`, since a restart resets counters."""
    start, maxima = recorder.get_time(), dict.fromkeys(names, 0)
    while recorder.is_running:
        time.sleep(1)
        for server in recorder.cluster.servers:
            metrics = server.get_metrics()
            maxima = {name: max(value, metrics.get(name, 0)) for name, value in maxima.items()}
    recorder.record("feature_metrics", start, maxima=maxima)
