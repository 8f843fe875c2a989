# A rebuild with a new id in the map denied every file

Found by an independent test of the operator's procedures. The manual's step for a late member made the same servers a second cluster.

Cause, fix and cost: [archive_agreement.md](../archive_agreement.md).

Tests: the script of this name.
