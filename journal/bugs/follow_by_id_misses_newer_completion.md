# `get --follow --upload-id` missed a newer completion

See [follow_misses_newer_completion](follow_misses_newer_completion.md), which has the same cause and test.
