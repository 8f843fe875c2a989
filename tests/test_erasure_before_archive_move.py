"""Erasures between the first copy of an archive and `haul archive move`."""

import shutil

from harness import wait_until
from harness.erasure import run_erase
from harness.export_checks import export_files, make_config
from harness.export_targets import DirectoryTarget
from harness.ingest_tier import IngestTier

NAME = "confidential.mp4"
# Names are forgotten after 14 times catalog_delay.
SETTINGS = 'catalog_delay = "200ms"'


def list_hash_lists(target):
    return [path.name for path in target.directory.glob(".haul/checksums/*")]


def has_manifest(target):
    return any(path.is_file() for path in target.directory.glob(".haul/index/*/s/**/*"))


def has_name(target):
    try:
        return any(NAME.encode() in path.read_bytes()
                   for path in target.directory.glob(".haul/**/*") if path.is_file())
    except FileNotFoundError:
        return True  # A pass is running.


def test_verification_deletes_the_hash_list_of_a_forgotten_file(testbed):
    """The erasure follows the first copy."""
    source, destination = DirectoryTarget(testbed), DirectoryTarget(testbed)
    tier = IngestTier(testbed, make_config(source, SETTINGS))
    [server] = tier.servers
    export_files(tier, {NAME: 17 << 20, "other.mp4": 1000})
    assert list_hash_lists(source)
    wait_until(lambda: tier.sum_metric("cataloged_uploads") == 2 and not has_manifest(source),
               "the catalog to replace the manifests")

    def copy_archive():
        shutil.copytree(source.directory, destination.directory, dirs_exist_ok=True)

    assert server.process.stop() == 0
    copy_archive()
    tier.start()
    run_erase(server, "--prefix", NAME, "--yes")
    wait_until(lambda: tier.sum_metric("cataloged_uploads") == 1 and not has_name(source),
               "the archive to forget the name")
    assert not list_hash_lists(source)
    assert server.process.stop() == 0
    copy_archive()
    tier.restart_with_config(make_config(destination, SETTINGS))
    for command in ("archive move", "archive verify"):
        result = server.run_admin(command)
        assert result.returncode == 0, result.stderr

    assert not any("confidential" in key for key in destination.list_keys())
    assert not list_hash_lists(destination)
