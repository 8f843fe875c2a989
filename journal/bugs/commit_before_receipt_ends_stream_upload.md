# A commit that overtook its receipt ended `send -`

**Found by** an independent test of the clients (`clients/commit_before_receipt_ends_stream_upload.py`). Release 0.2.0 has it too.

**How it showed.** With overlapping outages of 1.5 s on two links, `send -` exited with 1 against a healthy server: "the server needs offset=N again".
The rest of the stream was lost. Regular files only sent some bytes twice.

**Cause.** A server withholds `Receipt` on a stalled connection, but not `Committed`. The pipe then freed the committed bytes, while the scheduler,
which knew only the receipts, assigned one of their ranges to another connection.

**Fix.** A commit also advances the prefix of the upload's ranges (`Opening::handle_commit`). A server of either release has advanced its
reassembler to that offset before it reports it.

**Failed attempt.** The script's schedule did not fail in virtual time. A search over round trips and the distance between the two outages failed in 18 of 39
cases, so the test varies that distance.

**Cost.** One comparison for each commit.

**Test.** `SourceTest.CommittedBytesAreNotReadAgainWhileTheirReceiptIsMissing`, seen to fail without the fix. The script passes 2 of 2 with it.
