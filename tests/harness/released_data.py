"""Writes the data directories of a release, which test_released_data.py opens.

    cd tests && python3 -m harness.released_data RELEASED_BINARY released_data/VERSION.tar.xz

It takes about three minutes. For 1 and for 3 servers the archive has a directory with `data-INDEX`
for each server, the `export` target, and the release's own answers in `expected.json`.
"""

import argparse
import json
import shutil
import tarfile
import tempfile
import time
from pathlib import Path

from harness.export_targets import DirectoryTarget
from harness.files import compute_sha256
from harness.ingest_tier import IngestTier, list_uploads, read_status
from harness.processes import wait_until
from harness.testbed import DEFAULT_TRUCK, Testbed

SERVER_COUNTS = (1, 3)
PARTIAL_FILE_SIZE = 8_000_000
REMOVED_FILE_SIZE = 700
REMOVED_NAMES = ("removed", "removed-after-eviction")
# The scrub replaces the journals by a table one minute after a start.
TABLE_DELAY_S = 65


def write_source_file(testbed: Testbed, name: str, size: int) -> Path:
    """The content compresses well, and differs by name, size and offset."""
    path = testbed.make_path("source") / name
    path.parent.mkdir()
    blocks = (f"{name} {size} {offset}".encode().ljust(1000) for offset in range(0, size, 1000))
    path.write_bytes(b"".join(blocks)[:size])
    return path


def restart_tier(tier: IngestTier, config: str) -> None:
    tier.kill()
    tier.config_path.write_text(config)
    tier.start()


def _save_file(tier: IngestTier, name: str, size: int) -> None:
    tier.send_files([write_source_file(tier.testbed, name, size)])


def _save_prefix(tier: IngestTier, name: str) -> None:
    client = tier.start_send([write_source_file(tier.testbed, name, PARTIAL_FILE_SIZE)])
    client.wait_for_event("committed")
    client.kill()
    time.sleep(3)  # Until every replica has the same prefix.


def _remove_file(tier: IngestTier, name: str) -> None:
    sha256 = compute_sha256(write_source_file(tier.testbed, name, REMOVED_FILE_SIZE))
    result = tier.servers[0].run_admin("remove", "--truck", DEFAULT_TRUCK, "--sha256", sha256, name)
    assert result.returncode == 0, result.stderr


def _export_uploads(tier: IngestTier, target: DirectoryTarget, settings: str) -> None:
    restart_tier(tier, '[cluster]\nexport_delay = "1s"\n[export]\npartial_idle_time = "1s"\n'
                 f"{settings}\n{target.get_config()}")
    wait_until(lambda: all(upload["export_key"] for upload in list_uploads(tier.servers[0])),
               "an export key for every upload")


def _fill_tier(tier: IngestTier, target: DirectoryTarget) -> None:
    _save_file(tier, "evicted", 70_000)
    _save_file(tier, "removed-after-eviction", REMOVED_FILE_SIZE)
    _save_prefix(tier, "evicted-prefix")
    _export_uploads(tier, target, "evict = true")
    tier.wait_for_metric("stored_bytes", 0)
    _remove_file(tier, "removed-after-eviction")

    restart_tier(tier, "")
    _save_file(tier, "exported", 5000)
    _save_prefix(tier, "exported-prefix")
    _export_uploads(tier, target, "evict = false")
    time.sleep(TABLE_DELAY_S)

    restart_tier(tier, "")
    for name, size in (("complete", 4097), ("complete", 100), ("empty", 0),
                       ("removed", REMOVED_FILE_SIZE)):
        _save_file(tier, name, size)
    _remove_file(tier, "removed")
    _save_prefix(tier, "prefix")


def _write_sample(testbed: Testbed, server_count: int, output_directory: Path) -> None:
    target = DirectoryTarget(testbed)
    tier = IngestTier(testbed, "", server_count, is_slow=True)
    _fill_tier(tier, target)
    expected = {"uploads": list_uploads(tier.servers[0]),
                "stored_bytes": [read_status(server)["metrics"]["stored_bytes"]
                                 for server in tier.servers]}
    tier.kill()
    for index, server in enumerate(tier.servers):
        shutil.copytree(server.data_directory, output_directory / f"data-{index}")
    shutil.copytree(target.directory, output_directory / "export")
    (output_directory / "expected.json").write_text(json.dumps(expected, indent=1))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("archive", type=Path)
    options = parser.parse_args()
    with (tempfile.TemporaryDirectory() as directory,
          tarfile.open(options.archive, "w:xz") as archive):
        for server_count in SERVER_COUNTS:
            with Testbed(Path(directory) / str(server_count), options.binary.resolve()) as testbed:
                output_directory = testbed.make_path("sample")
                _write_sample(testbed, server_count, output_directory)
                archive.add(output_directory, f"servers-{server_count}")


if __name__ == "__main__":
    main()
