"""An empty server with a wrong S3 setting cannot read the archive, so it refuses uploads."""

import pytest

from harness import wait_until
from harness.export_checks import check_target, wait_for_eviction, write_files
from harness.export_targets import S3Target
from harness.ingest_tier import IngestTier, read_status


class UnreadyTier(IngestTier):
    def start(self):
        """Does not wait for readiness."""
        for server in self.servers:
            server.start()


def check_refusal_and_correction(testbed, s3, wrong_config, cause, corrected_config):
    tier = UnreadyTier(testbed, wrong_config)
    [server] = tier.servers
    tier.wait_for_warning(cause)
    files = write_files(testbed, {"log": 2000})
    sender = tier.start_send(files)
    assert sender.wait() == 75, sender.describe()
    assert not read_status(server)["ready"]
    assert tier.sum_metric("stored_bytes") == 0
    assert s3.list_keys() == []
    assert server.process.stop() == 0
    assert "-secret" not in server.process.read_stderr()

    tier.restart_with_config(corrected_config)
    wait_until(lambda: read_status(server)["ready"], "readiness")
    tier.send_files(files)
    wait_for_eviction(tier)
    check_target(s3, server, files)


@pytest.mark.parametrize("setting, cause", [({"secret_access_key": "wrong-secret"}, "Signature"),
                                            ({"bucket": "absent"}, "NoSuchBucket")])
def test_empty_server_names_a_wrong_s3_setting_and_refuses_uploads(testbed, s3, setting, cause):
    check_refusal_and_correction(testbed, s3, s3.get_config(**setting), cause, s3.get_config())


def test_empty_server_names_an_untrusted_s3_certificate_and_refuses_uploads(testbed):
    s3 = S3Target(testbed, uses_tls=True)
    check_refusal_and_correction(testbed, s3, s3.get_config(), "certificate",
                                 s3.get_config() + f'ca_file = "{s3.certificate_path}"\n')
