"""The orders, reports, revocations and CA of a release; see harness/released_fleet.py."""

import json
import random
import shutil
import time

import pytest

from harness import wait_until
from harness.fault_cluster import FAKETIME_LIBRARY
from harness.files import compute_sha256
from harness.ingest_tier import read_status
from harness.released_data import SampleTier, write_source_file
from harness.released_fleet import (HELD_FILE_SIZE, OFFLINE_TRUCK, REVOKED_TRUCKS, read_answers,
                                    run_command)
from harness.releases import extract_archive
from test_released_data import WRITING_SYSTEM_CALLS, interrupt_server

pytestmark = pytest.mark.skipif(not FAKETIME_LIBRARY, reason="libfaketime is not installed")


@pytest.fixture(params=["0.2.1", "0.3.0"])
def sample(testbed, monkeypatch, request):
    """The tier, not yet started, and the release's answers. Orders and certificates expire, so
    every process runs an hour after the sample's date."""
    directory = extract_archive(testbed, f"{request.param}-fleet")
    for path in directory.iterdir():
        path.rename(testbed.directory / path.name)
    expected = json.loads((testbed.directory / "servers-3/expected.json").read_text())
    offset_s = expected.pop("unix_seconds") + 3600 - int(time.time())
    for name, value in {"LD_PRELOAD": FAKETIME_LIBRARY, "FAKETIME": f"{offset_s:+}",
                        "FAKETIME_DONT_FAKE_MONOTONIC": 1, "FAKETIME_FORCE_MONOTONIC_FIX": 0,
                        "NO_FAKE_STAT": 1}.items():
        monkeypatch.setenv(name, str(value))
    return SampleTier(testbed, testbed.directory / "servers-3"), expected


def select_fields(actual, expected):
    """Omits the fields that the release did not have."""
    if isinstance(actual, dict) and isinstance(expected, dict):
        return {key: select_fields(actual[key], value) for key, value in expected.items()}
    if isinstance(actual, list) and isinstance(expected, list) and len(actual) == len(expected):
        return list(map(select_fields, actual, expected))
    return actual


def check_revocations(tier):
    path = write_source_file(tier.testbed, "clip", 100)
    for server in tier.servers:
        assert read_status(server)["metrics"]["revoked_certificates"] == len(REVOKED_TRUCKS)
    for truck in REVOKED_TRUCKS:
        client = tier.start_send([path], truck)
        assert client.wait() == 1 and "revoked" in client.read_stderr()
    tier.send_files([path], OFFLINE_TRUCK)


@pytest.mark.parametrize("seed", [None, 0, 1])
def test_gives_the_same_answers_also_after_kills_during_the_upgrade(testbed, sample, seed):
    tier, expected = sample
    assert testbed.run_haul("credentials", "list", "--dir",
                            testbed.authority_directory).stdout == expected.pop("certificates")
    if seed is not None:
        generator = random.Random(seed)
        for server in generator.choices(tier.servers, k=12):
            interrupt_server(server, generator.choice(WRITING_SYSTEM_CALLS),
                             generator.randint(1, 4))
    tier.start()
    for server in tier.servers:
        assert select_fields(read_answers(server), expected) == expected
    check_revocations(tier)


def test_an_agent_receives_the_pending_request_and_certificate(testbed, sample):
    tier, _ = sample
    tier.start()
    certificate_path = testbed.get_credentials("truck") / "certificate.pem"
    certificate = certificate_path.read_text()
    agent = tier.create_agent()
    write_source_file(testbed, "unrequested.raw", 10).rename(agent.spool / "unrequested.raw")
    agent.start()
    wait_until(lambda: agent.list_files() == {"unrequested.raw"}, "the requested file")
    assert tier.servers[0].fetch_sha256("held.raw") == compute_sha256(
        write_source_file(testbed, "held.raw", HELD_FILE_SIZE))
    wait_until(lambda: certificate_path.read_text() != certificate, "the renewal")


def replace_every_disk(tier):
    tier.start()
    for server in tier.servers:
        assert server.process.stop() == 0
        shutil.rmtree(server.data_directory)
        server.start()
        wait_until(lambda: read_status(server)["ready"], "the catch-up")
    check_revocations(tier)


@pytest.mark.parametrize("sample", ["0.3.0"], indirect=True)
def test_signed_revocations_outlive_every_disk(sample):
    replace_every_disk(sample[0])


@pytest.mark.parametrize("sample", ["0.2.1"], indirect=True)
def test_unsigned_revocations_outlive_every_disk_and_are_named_until_a_list_covers_them(testbed,
                                                                                        sample):
    tier, _ = sample
    replace_every_disk(tier)
    server, *peers = tier.servers

    def install_list(expected_count):
        """Each revocation has a serial number and a key hash."""
        shutil.copy(testbed.authority_directory / "crl.pem",
                    testbed.get_credentials("server", "server-0"))
        assert server.process.stop() == 0
        server.start()
        wait_until(lambda: all(len(read_status(peer)["unsigned_revocations"]) == 2 * expected_count
                               for peer in peers), "the list")

    assert len(read_status(server)["unsigned_revocations"]) == 2 * len(REVOKED_TRUCKS)
    install_list(1)
    serial = max(read_status(peers[0])["unsigned_revocations"], key=len)
    assert serial in run_command(peers[0], "status")
    arguments = ("credentials revoke", "--dir", testbed.authority_directory, "--serial")
    assert peers[0].run_admin(*arguments, serial + "0").returncode == 2
    run_command(peers[0], *arguments, serial.lower())
    install_list(0)
    assert "no signed list" not in run_command(peers[0], "status")
    check_revocations(tier)
