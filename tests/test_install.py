"""The tree that `cmake --install` writes. scripts/test_package.sh tests the Debian package."""

import gzip
import shutil

import pytest

from harness import write_random_file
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


def test_truck_program_saves_files_and_has_no_server_or_test_code(testbed):
    program = testbed.binary.with_name("haul-truck")
    if not program.exists():
        pytest.skip("needs a complete build directory")
    symbols = run_checked(["nm", "--demangle", program])
    assert "haul::agent::" in symbols
    assert [name for name in ("storage", "cluster", "exporter", "emulator", "simulation", "load")
            if f"haul::{name}::" in symbols] == []
    assert not any(name in run_checked(["ldd", program]) for name in ("libcurl", "libprometheus"))

    server = testbed.start_server()
    spool_directory = testbed.make_path("spool")
    spool_directory.mkdir()
    hashes = {"sent": write_random_file(testbed.directory / "sent", 100_000),
              "queued": write_random_file(spool_directory / "queued", 200_000)}
    options = ["--network", "udp", "--server", server.address,
               "--credentials", testbed.get_credentials("truck")]
    run_checked([program, "send", testbed.directory / "sent", *options])
    run_checked([program, "agent", "--once", "--spool-dir", spool_directory,
                 "--state-dir", testbed.make_path("state"), *options])
    assert {name: server.fetch_sha256(name) for name in hashes} == hashes
    assert "FILE" in run_checked([program, "config", "check", "agent", "--help"])
