# Finding the latest versions of a time range's names

**Problem.** `get --output-dir --since` gives a name's plain path only to its latest version, which may lie outside the range. One query for each name doubled the number of
requests, and ran on a quarter of the download's connections: 10,000 small files took 13.3 s instead of 6.2 s.

**Decision.** The client lists the names again without the range (`check_latest_versions`).

- A page starts at the next undecided name, so other names are skipped. Its limit is 16 times the number of entries that mattered in the previous page, and at least 4.
  Adjacent names thus share full pages, and scattered ones cost one small page each.
- Batches of 16 to 500 names run on the connections that the download then uses.
- The server is still asked where `completion_sequence` does not decide: a version with one copy, an ordinal from an upgrade, a tie, or a page that has failed.
- A file of one range is fetched on the worker's own thread. A thread for each file was a third of the client's processor time, in 0.3.0 too.

**Rejected.** One listing of the whole prefix grows with the truck's history. Requesting the content by name costs nothing extra, but a repeated command, which requests no content,
would need the queries again. A mark in the server's pages changes the API, and the server would have to read the segments that the range lets it skip.

**Measured** in [cost-of-the-fixes.md](cost-of-the-fixes.md).

**Tests.** `LatestVersionsTest`, and `test_time_range_gives_an_earlier_version_its_upload_id`.
