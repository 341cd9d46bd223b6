# An import of changed catalogs had no checkpoints

**Found.** By a model that tested ingestion.

**Symptom.** An interrupted import downloaded all new files again if they were spread over existing catalogs.

**Cause.** Each changed catalog was compared with `--checkpoint-size` by itself.

**Fix.** Their new files add up.

**Tests.** `test_new_files_of_changed_catalogs_add_up_to_checkpoints`.
