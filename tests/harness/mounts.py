"""File systems for tests, which need root."""

import shutil
import subprocess
from pathlib import Path

import pytest

from harness.namespaces import SEARCH_PATH, run_checked
from harness.testbed import Testbed


def mount_file_system(testbed: Testbed, directory: Path, *arguments: object) -> Path:
    """Runs `mount ARGUMENTS... directory`, or skips the test if the kernel refuses."""
    directory.mkdir(exist_ok=True)
    try:
        run_checked(["mount", *arguments, directory])
    except RuntimeError as error:
        pytest.skip(str(error))
    testbed.callback(lambda: subprocess.run(["umount", "--lazy", "--quiet", directory]))
    return directory


def mount_ext4(testbed: Testbed, directory: Path, *mkfs_arguments: object) -> Path:
    """Mounts a new file system of 32 MiB."""
    image = testbed.make_path("disk.img")
    run_checked([shutil.which("mkfs.ext4", path=SEARCH_PATH), "-q", *mkfs_arguments, image, "32M"])
    return mount_file_system(testbed, directory, "-o", "loop", image)


def mount_exfat(testbed: Testbed, directory: Path) -> Path:
    """Mounts a new file system of 64 MiB through FUSE, which needs no driver in the kernel."""
    image = testbed.make_path("disk.img")
    with image.open("wb") as file:
        file.truncate(64 << 20)
    run_checked([shutil.which("mkfs.exfat", path=SEARCH_PATH), image])
    return mount_file_system(testbed, directory, "-t", "exfat-fuse", "-o", "loop", image)


def make_hosts_wrapper(testbed: Testbed, hosts: str) -> list[object]:
    """Returns a command prefix that resolves names only from `hosts`, inside `ip netns exec`."""
    (testbed.directory / "hosts").write_text(hosts + "\n")
    (testbed.directory / "nsswitch.conf").write_text("hosts: files\n")
    return ["sh", "-ec", 'for name in hosts nsswitch.conf; do mount --bind "$0/$name" "/etc/$name"'
            '; done; exec "$@"', testbed.directory]
