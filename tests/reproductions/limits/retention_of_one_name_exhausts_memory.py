"""The expiry of many versions of one name exhausts the memory of three servers.

Promises: C15 (limits.memory is exceeded by at most about 10%) and P9 (one file or truck does not stop the others).
Steps: three servers with limits.memory = 1 GiB export VERSION_COUNT (default 1,200) versions of status.json to MinIO.
A retention rule then expires them, while another truck sends 1 kB files.
Expected: every server stays below 1.1 GiB, each of those files is saved within 5 s, and the versions are deleted.
--control gives each file its own name.
"""
from concurrent.futures import ThreadPoolExecutor

from harness import *

VERSION_COUNT = int(os.environ.get("VERSION_COUNT", 1200))
MEMORY_LIMIT = GIB
MAX_SEND_DURATION_S = 5
DELETION_TIMEOUT_S = 60 + VERSION_COUNT / 20


def check_promise(directory):
    minio = Minio(directory).start()
    cluster = Cluster(directory, tables=f"[limits]\nmemory = {MEMORY_LIMIT}\n" + minio.get_export_tables()).start()
    require_success(cluster.send_file("first.bin", b"first", truck="truck-2"))
    require_success(cluster.send_file("first.bin", b"first"))

    def send_version(index):
        require_success(cluster.send_file(f"status-{index}.json" if IS_CONTROL else "status.json", b"version %04d" % index))

    def count_objects():
        return sum(1 for _ in (directory / "minio" / Minio.BUCKET / "truck-1").glob("status*/**/xl.meta"))

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(send_version, range(VERSION_COUNT)))
    require_condition(lambda: count_objects() == VERSION_COUNT, 120, "the exports", interval_s=1)
    time.sleep(6)
    rules_path = directory / "retention.toml"
    rules_path.write_text('[[rule]]\npattern = "*.json"\nmax_age = "5s"\n')
    require_success(cluster.run_admin_command("retention set", rules_path, "--yes", "--allow-short", truck=None))
    results, start_time = [], time.monotonic()

    def send_other_file():
        results.append(cluster.send_file(f"other-{len(results)}.bin", os.urandom(1000), truck="truck-2", timeout_s=70))
        try:
            return count_objects() == 0
        except FileNotFoundError:  # MinIO has deleted a directory during the count.
            return False

    is_deleted = wait_until(send_other_file, DELETION_TIMEOUT_S, interval_s=0.5)
    slowest = max(results, key=lambda result: result.duration_s)
    peak_sizes = [server.get_resident_size("VmHWM") for server in cluster.servers]
    has_bug = (not is_deleted or max(peak_sizes) > 1.1 * MEMORY_LIMIT or slowest.duration_s > MAX_SEND_DURATION_S
               or any(result.returncode != 0 for result in results))
    return has_bug, (f"peak_rss_mib={[size // MIB for size in peak_sizes]} limit_mib={MEMORY_LIMIT // MIB} "
                     f"is_deleted={is_deleted} deletion_duration_s={time.monotonic() - start_time:.0f}; "
                     f"slowest send of truck-2: {describe_result(slowest)}")


run_isolated(check_promise)
