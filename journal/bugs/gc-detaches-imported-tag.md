# After `gc`, an imported tag is never moved or removed

**Found.** By a model that tested ingestion.

**Symptom.** The import reported that another command had set the tag, and skipped its removal silently.

**Cause.** It recognized its tags by the record of the commit that set them, which expires.

**Fix.** The origin stores that commit's publish id with the tag. For a tag that an origin up to 0.5.0 has set and whose record has expired, the import says
that it cannot tell.

**Tests.** `test_imported_tags_follow_their_source_after_gc`.
