# An import's checkpoint opens private directories

**Found.** By a model that tested ingestion.

**Symptom.** Any user read the files of a nested catalog below a directory of mode 0750, at `.cvmfs-import/HASH`.

**Cause.** A checkpoint holds such a catalog without its ancestors, and its directory had mode 0755.

**Fix.** `.cvmfs-import` belongs to root with mode 0700. One that 0.5.0 has left is replaced.

**Tests.** `test_checkpoints_are_private_outlast_gc_and_leave_no_trace`.
