# `submit` deletes a file that is still being written if it gets no lease (open)

**Found by** an independent test of the agent's clients.

**How it shows.** The caller does not own the source, lacks `CAP_LEASE`, and the source is on another file system. `submit --wait` copies
the present bytes, deletes the source and exits with 0. The writer's later bytes go to a deleted inode. The same call by the owner exits
with 2, "open for writing".

**Cause.** `has_writer()` (`src/truck/local/file_move.cc:38`) takes a refused lease for a closed file, whereas the agent keeps a file in
that case. A move within one file system is safe, since the agent checks again.

**Test.** `test_submit_keeps_an_open_file_on_which_it_gets_no_lease` in `tests/test_submit_open_file.py`.

**Fix.** A copy is refused if the caller may not take a lease. A file system without leases is still trusted, with the comparison of the size and date after the copy, since a refusal would end every submission from it.
