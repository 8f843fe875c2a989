# The error for a bucket in another region did not name that region

**Found by** a review of the S3 client.

**How it showed.** The message said to check `endpoint` and `region`, but not what they should be.

**Cause.** Only the response's code and message were reported.

**Fix.** The message has the region and the host that the response names.

**Test.** `test_an_error_names_the_region_of_the_bucket` in `tests/test_object_stores.py`.
