# A directory that became a nested catalog was downloaded again

**Found.** By a model that tested ingestion.

**Symptom.** A checkpoint downloaded all of its unchanged files.

**Cause.** The planner gave a new nested catalog no predecessor.

**Fix.** The catalog that held the directory is its predecessor. A dissolved catalog is left to the final commit, which reuses its files.

**Tests.** `test_change_of_nesting_downloads_no_file_again`.
