"""One member of a cluster has a mistyped export target."""

import shutil

import pytest

from harness import wait_until
from harness.export_checks import export_files, make_config, write_files
from harness.ingest_tier import IngestTier, read_status
from harness.s3_stub import S3Stub, make_error
from test_archive import remove_file, run_get
from test_archive_identity import wait_for_readiness


@pytest.mark.parametrize("change", [None, "cluster_id", "empty_disk"])
def test_a_member_with_a_mistyped_prefix_confirms_no_removal(testbed, change):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_config(stub, export_delay="1s"), 3)
    files = export_files(tier, {"clip": 1000})
    tier.wait_for_metric("exported_uploads", 3)
    server = tier.servers[2]
    server.process.kill()
    if change == "empty_disk":
        shutil.rmtree(server.data_directory)
    cluster_id = stub.objects[".haul/cluster-id"].content.decode().strip()
    settings = f'cluster_id = "{cluster_id}"' if change == "cluster_id" else ""
    tier.config_path.write_text(make_config(stub, settings) + 'prefix = "wrong"\n')
    server.start()
    wait_for_readiness(tier)
    assert run_get(server, "clip").returncode == 75
    assert tier.sum_metric("archive_lost_uploads") == 0
    assert remove_file(server, files).returncode == 75
    wait_until(lambda: not stub.list_keys(), "the purge by another replica")
    tier.wait_for_warning("export target has changed")
    assert not [key for key in list(stub.objects) if key.startswith("wrong")]


@pytest.mark.parametrize("evict", ["false", "true"])
def test_a_prefix_that_was_mistyped_before_the_first_export_confirms_no_removal(testbed, evict):
    stub = S3Stub(testbed)
    config = make_config(stub, f"evict = {evict}", export_delay="1s")
    tier = IngestTier(testbed, config, 3)
    server = tier.servers[2]
    tier.config_path.write_text(config + 'prefix = "wrong"\n')
    for _ in range(2):
        server.process.kill()
        server.start()
        tier.wait_for_warning("export target has changed")
    wait_for_readiness(tier)
    files = write_files(testbed, {"clip": 1000})
    tier.send_files(files)
    tier.wait_for_metric("exported_uploads", 3)
    [key] = [key for key in list(stub.objects) if "clip@" in key]
    stub.intercept_request = lambda request: (
        make_error(503, "SlowDown") if request.key == key else None)
    assert remove_file(server, files).returncode == 75
    stub.intercept_request = lambda request: None
    wait_until(lambda: key not in stub.objects, "the purge by another replica")
    assert not [key for key in list(stub.objects) if key.startswith("wrong")]
    tier.restart_with_config(config)
    wait_until(lambda: "target answers" in server.process.read_stderr(), "the corrected claim")


@pytest.mark.parametrize("has_empty_disk", [False, True])
def test_a_member_without_exported_files_refuses_a_mistyped_prefix(testbed, has_empty_disk):
    stub = S3Stub(testbed)
    tier = IngestTier(testbed, make_config(stub), 4)
    wait_until(lambda: all("target answers" in server.process.read_stderr()
                           for server in tier.servers), "every server to claim the archive")
    export_files(tier, {"clip": 1000})
    tier.wait_for_metric("exported_uploads", 3)
    [server] = [server for server in tier.servers
                if read_status(server)["metrics"]["exported_uploads"] == 0]
    server.process.kill()
    if has_empty_disk:
        shutil.rmtree(server.data_directory)
    tier.config_path.write_text(make_config(stub) + 'prefix = "wrong"\n')
    server.start()
    tier.wait_for_warning("export target has changed")
    assert not [key for key in list(stub.objects) if key.startswith("wrong")]
