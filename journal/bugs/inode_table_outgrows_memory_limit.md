# The inode table outgrew a memory limit, and every new daemon was killed

**Found by** a model, from the code.

**How it showed.** Under 128 MiB, jobs walked releases of 170,000 files, each with another length of names. The table grew to 116 MiB, and since it survives the daemon, each replacement was killed as it started.

**Cause.** The allocator had one free list per record size, and never merged or returned records. A drop counts only the records in use.

**Fix.** Adjacent free records form a gap, a record takes the first gap that fits, and a gap at the end returns to the kernel. A freed ID may now lie inside another record, so a bitmap tells which IDs are records. Absent names get at most half of the inode limit. See [the options](../mount-bounds.md#the-inode-table).

**Tests.** `InodeTableTest.FreedMemoryServesNamesOfAnyLength`, `FreedMemoryAtTheEndReturnsToTheKernel`, `FreedIdInsideAnotherRecordNamesNoNode` and `ChainOfRecordsStaysReadableForEarlierVersions`.
