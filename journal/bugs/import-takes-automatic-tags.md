# The import takes automatic tags for releases

**Found.** By a model that compared the code with the source of CernVM-FS.

**Symptom.** With `--tags`, workers adopted one obsolete tree for each `generic-DATE` tag, and the tags kept those from `gc`.

**Cause.** Only the two trunk tags were omitted.

**Fix.** Such names are omitted too. Those that 0.5.0 has imported are removed when the old repository removes them.

**Tests.** `test_automatic_tags_are_not_imported`.
