# A hold through a member without [export] was lost

Found by an independent test of the operator's procedures. The member confirmed it without a manifest, so a restore lost it, and `erase` deleted the file.

Cause, fix and cost: [archive_agreement.md](../archive_agreement.md).

Tests: `MissingExportTargetTest`, and the script of this name.
