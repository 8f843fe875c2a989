"""The tree that `cmake --install` writes. scripts/test_package.sh tests the Debian package."""

import gzip
import shutil

import pytest

from harness.monitoring import MonitoredServer
from harness.namespaces import run_checked


def complete_words(prefix, *words):
    script = '''source "$0"; COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1))
                _haul_complete; echo "${COMPREPLY[*]}"'''
    return run_checked(["bash", "-c", script, prefix / "share/bash-completion/completions/haul",
                        prefix / "bin/haul", *words]).split()


def test_installed_tree_saves_a_file_and_describes_itself(testbed, monkeypatch):
    build_directory = testbed.binary.parent
    if not (build_directory / "src/truck/library/libhaul.so").exists():
        pytest.skip("needs a complete build directory")
    prefix = testbed.make_path("prefix")
    run_checked(["cmake", "--install", build_directory, "--prefix", prefix])
    testbed.binary = prefix / "bin/haul"
    monkeypatch.chdir(prefix)
    server = MonitoredServer(testbed)
    digest = server.save_file(size=1_000_000)
    assert server.fetch_sha256("file.bin") == digest

    man_page = gzip.decompress((prefix / "share/man/man1/haul.1.gz").read_bytes()).decode()
    assert '.SS "haul credentials issue"' in man_page and r"\-\-spool\-dir" in man_page
    assert complete_words(prefix, "cred") == ["credentials"]
    assert complete_words(prefix, "serve", "--data") == ["--data-dir"]
    assert complete_words(prefix, "credentials", "issue", "--role", "t") == ["truck"]
    units = list((prefix / "lib/systemd/system").iterdir())
    assert len(units) == 2
    assert all(f"ExecStart={testbed.binary} " in unit.read_text() for unit in units)
    if shutil.which("systemd-analyze"):
        run_checked(["systemd-analyze", "verify", "--man=no", *units])
