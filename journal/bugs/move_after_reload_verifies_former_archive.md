# A move after a reload verified the former archive

Found by an independent test of the operator's procedures. Both commands exited with 0, and deleting the former archive lost files.

Cause, fix and cost: [archive_agreement.md](../archive_agreement.md).

Tests: the script of this name.
