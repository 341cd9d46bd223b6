# One tag or old catalog stops a whole import

**Found.** By a model that tested ingestion.

**Symptom.** Every pass failed for a tag that was created again on an older revision, a tagged revision that the mirror lacks, a 403 for a collected catalog, or
an entry with over 64 KiB of attributes. `--follow` exited for a collected object in its first pass.

**Cause.** The plan did not foresee those refusals.

**Fix.** Both tags are reported and skipped, a 403 counts as an absent old catalog, `--allow unsupported-entry` omits that entry, and `--follow` retries if the
manifest is readable.

**Tests.** `test_tags_that_cannot_be_imported_stop_no_other`, `test_old_catalog_that_is_forbidden_counts_as_collected`,
`test_entry_with_too_many_attributes_is_refused_by_name` and `test_follow_outlasts_a_collected_object_in_its_first_pass`.
