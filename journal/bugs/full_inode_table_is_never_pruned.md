# A full inode table was never pruned

**Found by** a model, from the code.

**How it showed.** Under `ulimit -f` of 100 MiB, `du` failed at 441,637 inodes. Every new name then gave `EIO`, also after a reload.

**Cause.** The threshold for a drop came from the memory limit alone. Nothing kept a walk from outrunning a drop either.

**Fix.** The threshold is at most a third of what the table holds, and a table without room for a long name counts as over it. At one and a half times the threshold, lookups of new names wait until the drop has ended, and listings create no inodes.

**Tests.** `test_walk_of_more_files_than_a_table_under_ulimit_holds`, `InodeTableTest.SmallStorageExceedsItsLimitBeforeItIsFull` and `MountServerTest.LookupsOfNewNamesWaitForASlowDrop`.
