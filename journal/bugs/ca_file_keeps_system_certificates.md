# `ca_file` kept the system's certificates

**Found by:** independent test of the connectors

**How it showed:** connectors/ca_file_keeps_system_certificates.py. S3, webhook and etcd certificates from a system authority
were accepted despite `ca_file`, `etcd_ca` and `--etcd-ca`.

**Cause:** libcurl trusts `CURLOPT_CAPATH` beside `CURLOPT_CAINFO`, and Debian's build defaults it to /etc/ssl/certs.

**Fix:** Both clients clear `CURLOPT_CAPATH` when a file is configured, as the admin client already did.

**Cost:** A deployment that relied on both must add the system's authority to the file.

**Test:** `test_ca_file_replaces_the_system_certificates` and `test_etcd_ca_replaces_the_system_certificates` in
tests/test_certificate_authority.py.
