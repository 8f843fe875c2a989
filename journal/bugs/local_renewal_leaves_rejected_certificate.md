# A local renewal left an applied certificate order rejected

**Found by:** independent test of the agent, after public reports about other uploaders

**How it showed:** agent/local_renewal_leaves_rejected_certificate.py.

**Cause:** The stored certificate no longer fitted the truck's newer files, so it was dropped, tried again and rejected.

**Fix:** An order that was carried out stays `applied`, and only its text is forgotten.

**Cost:** None.

**Test:** `SettingsTrialTest.CertificateOfAReplacedKeyIsDroppedWithoutTheConfiguration`, which had expected `rejected` and
now expects `applied`.
