# A prefix with a dot segment hid the manifests

**Found by** an independent test of the connectors, `connectors/dot_prefix_hides_manifests.py`.

**How it showed.** With `prefix = "./fleet"`, `get` on a new host exited 3.

**Cause.** libcurl removes dot segments from a path, but not from the `prefix` parameter of a listing.

**Fix.** `normalize_prefix()` removes them once, as libcurl does, so existing objects keep their keys. That also corrects the listings of
versions and multipart uploads.

**Cost.** A prefix that leaves the bucket is refused at the start.

**Test.** `test_a_prefix_with_dot_segments_is_rebuilt`.
