# A purge of a file with attributes took a subtree from a job on an expired revision

**Found.** By a model that tested purges. No release has it.

**Symptom.** After `rm`, `gc --keep 0` and `purge --content`, a job within the grace period got `EIO` below the file's catalog, also for files in other packs.

**Cause.** The purge listed every catalog with the file's attributes, but retained a redacted copy only for those of retained revisions.

**Fix.** It retains a copy of each.

**Cost.** Those copies stay until the revisions from before the purge expire.

**Tests.** `test_job_on_an_expired_revision_reads_other_packs_of_the_catalog`.
