# Uploads were admitted after a failed measurement of the free space

**Found by** code review.

**Cause.** `Admission::measure_space()` ignored an error, and the waiting writer was judged by the last figure, however old.

**Fix.** The writer is refused with a temporary error that names the cause.

**Cost.** A server whose `fstatvfs` fails admits nothing meanwhile.

**Test.** `AdmissionTest.AdmitsNothingWhileTheFreeSpaceIsUnknown`.
