# `list` can show a size that one disk has, and later less

**Found by** the developers' review of the version rules.

**No exact answer is possible.** The case needs a replica with more bytes than the others, and no other replica that can take them. Those bytes were either never committed, or were committed with a replica that has since lost its disk,
and the replicas' states are the same in both cases. The longer size may later fall, and the shorter one may be below an offset that a truck was told. Failing instead would let one version, on two full disks, hide every other file of the page.

The entry therefore gives the size as an upper bound, with `replicated: false`, and `get` of that version is unavailable. Nothing was changed.

An independent review found this sound for one exact number. It noted that reporting both bounds, or no size, would never be
wrong; that was not tried.
