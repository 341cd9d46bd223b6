# A lagging mirror removes an imported tag

**Found.** By a model that tested ingestion.

**Symptom.** A pass that got the previous manifest deleted the tag, and `gc` then expired its revision for good.

**Cause.** A change of tags keeps the revision number, which was the only test for a lag.

**Fix.** Each commit records the revision and time of the newest manifest, [where `gc` cannot remove them](../import-records.md). An older manifest moves or
removes no tag.

**Tests.** `test_lagging_mirror_changes_no_tag_also_after_gc`.

**Cost.** With `--tags`, a manifest that was only signed again costs one empty revision.
