# A file without a permitted link is listed as uploading

**Found by** an independent test of the console in Chromium.

**How it showed.** An `unmetered_only` file on a truck with only a modem showed "uploading".

**Cause.** Every finished file with a transfer had that state.

**Fix.** It is `queued` while its class lacks an unmetered link.

**Test.** `test_file_without_a_permitted_link_is_queued`.
