# Another command's owner and mtime stay in an import

**Found.** By a model that tested ingestion.

**Symptom.** After `chown` and `touch`, imports were not refused, and unchanged catalogs kept the change.

**Cause.** The comparison ignored mtimes and most owners, so the changed tree passed for a repacked one and was reused.

**Fix.** It ignores only where content is stored. A directory's mtime alone is restored without a refusal, because adding and removing an entry changes it.

**Tests.** `test_change_of_another_command_is_refused_or_undone`.
