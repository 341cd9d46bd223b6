# A skipped tag hides an import's exit code 3

**Found.** By a model that tested the import.

**Symptom.** An unconfirmed import exited with 1 and "all else was" imported.

**Cause.** The problems with tags took precedence over the exit code.

**Fix.** Exit code 3 comes first.

**Tests.** `test_skipped_tag_does_not_hide_an_unconfirmed_import`.
