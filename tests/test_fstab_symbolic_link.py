"""A server on an empty disk starts before the mount of its archive, which /etc/fstab names."""

import shutil

import pytest

from harness import wait_until
from harness.export_checks import export_files
from harness.ingest_tier import IngestTier, read_status
from harness.mounts import mount_ext4
from harness.namespaces import run_checked
from test_expected_failures import EXIT_ABSENT


@pytest.mark.privileged
@pytest.mark.parametrize("has_trigger", [False, True])
def test_missing_boot_mount_denies_no_archived_file(testbed, has_trigger):
    """X5, P10: without the trigger, the line has the path without its symbolic link."""
    parent, link = testbed.make_path("mnt"), testbed.make_path("link")
    mount_point = parent / "archive"
    (mount_point / ".haul").mkdir(parents=True)  # As release 0.2.0 leaves it.
    link.symlink_to(parent)
    mount_ext4(testbed, mount_point)
    tier = IngestTier(testbed, f'[export]\ndirectory = "{mount_point}"\n')
    server = tier.servers[0]
    export_files(tier, {"clip.mp4": 1000})
    tier.kill()
    shutil.rmtree(server.data_directory)
    for marker in testbed.get_credentials("server").glob(".data-directory-*"):
        marker.unlink()  # The host is replaced too.
    run_checked(["umount", "--lazy", mount_point])

    fstab = testbed.make_path("fstab")
    fstab.write_text(f"/dev/vdz {link if has_trigger else parent}/archive ext4 nofail 0 0\n")
    server.process = testbed.start_haul("serve", *server.arguments, wrapper=[
        "unshare", "--mount", "sh", "-ec", 'mount --bind "$0" /etc/fstab; exec "$@"', fstab])
    server.process.wait_while_running(lambda: server.process.is_listening(server.admin_port),
                                      "the admin listener")

    def has_settled():
        status = read_status(server)
        return status["ready"] or "not mounted" in str(status["warnings"])

    wait_until(has_settled, "readiness or a refusal")
    result = server.run_admin("get", "--truck", "truck-1", "clip.mp4")
    assert result.returncode != EXIT_ABSENT, result.stderr
