# A copied directory had a reserve without blocks

**Found by** an independent test of the operator's tools, `operations/sparse_copy_loses_reserve.py`: after `cp -a --sparse=always`,
`remove` failed on a full disk.

**Cause.** The reserve consists of zeros, so the copy is a hole, and the store only checked that the file exists.

**Fix.** Each start overwrites the reserve in place, before its first journal record. In the background, that write could race with the
journal that takes the file.

**Cost.** A start writes 4 MiB more.

**Test.** `FullDiskTest.AllocatesAReserveThatACopyMadeSparse`.
