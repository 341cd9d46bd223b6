# An import exits with 0 without restoring a removed release

**Found.** By a model that tested ingestion.

**Symptom.** After `zenith rm` in its path, the import reported "imported already", also with `--allow overwrite`.

**Cause.** Only a new revision of the old repository led to the comparison.

**Fix.** A changed path plans the imported revision again, which is refused or restores it.

**Tests.** `test_change_of_another_command_is_refused_or_undone`.
