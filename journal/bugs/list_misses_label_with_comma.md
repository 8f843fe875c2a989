# `list --label` split a value at its commas

**Found by** an independent test of names as found in the field: exit code 2, or an empty list, for a label that `submit` accepts.

**Cause and fix.** The option lacked `disable_splitting()`, which the other label options have.

**Test.** The reproduction of this name.
