# An import repeated its commit for each moved purged file

**Found.** By a model that tested the fixes after 0.5.0. No release has it.

**Symptom.** 300 moved purged files took 21 s instead of 1.2.

**Cause.** A file is known to be purged only once it is downloaded, and that fails the attempt.

**Fix.** After two such failures, the import downloads and checks all new files once.

**Tests.** `test_moved_purged_files_cost_no_attempt_each`.
