# A purge of a file with attributes failed overlapping changes in its catalog

**Found.** By a model that tested purges. No release has it.

**Symptom.** A `publish` or `rm` of another name in that catalog failed if the purge came between its start and its commit.

**Cause.** The origin checks a change against its base tree, whose catalog the purge had deleted.

**Fix.** For a base from before a purge, the origin reads the redacted copy. That commit has its own catalog cache, since the original may be published again.

**Cost.** Such a commit decodes its catalogs again.

**Tests.** `test_change_in_the_purged_catalog_commits_across_the_purge`.
