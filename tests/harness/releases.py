"""The programs of earlier releases, and the stored data of every release."""

import tarfile
from pathlib import Path

import pytest

from harness.testbed import REPOSITORY_ROOT, Testbed

PREVIOUS_RELEASE = "0.2.1"


def get_previous_binary(release: str = PREVIOUS_RELEASE) -> Path:
    """Skips the test unless that release is built."""
    path = REPOSITORY_ROOT / "build/releases" / release / "haul"
    if not path.exists():
        pytest.skip("needs `scripts/build_release.sh`")
    return path


def extract_archive(testbed: Testbed, name: str, prefix: str = "") -> Path:
    """Returns a new directory with the paths of released_data/NAME.tar.xz that have `prefix`."""
    directory = testbed.make_path("sample")
    with tarfile.open(REPOSITORY_ROOT / f"tests/released_data/{name}.tar.xz") as archive:
        archive.extractall(directory, [member for member in archive
                                       if member.name.startswith(prefix)])
    return directory
