"""The programs of earlier releases."""

from pathlib import Path

import pytest

from harness.testbed import REPOSITORY_ROOT


def get_released_binary(version: str) -> Path:
    """Skips the test unless that release is built."""
    path = REPOSITORY_ROOT / "build/releases" / version / "haul"
    if not path.exists():
        pytest.skip(f"needs `scripts/build_release.sh {version}`")
    return path


def get_previous_binary() -> Path:
    return get_released_binary("0.2.1")
