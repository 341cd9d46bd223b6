# An import never restored a purged file in an unchanged catalog

**Found.** By a model that tested the operators' tools.

**Symptom.** `import-cvmfs --allow purged-content` exited with 0, and the file stayed absent.

**Cause.** The import reused the earlier import's tree, which the purge had rewritten.

**Fix.** It reads every catalog again if it allows purged content that the latest import may lack, or if a revision since that import has added such content. Its message records that it has omitted nothing, so this happens once. An import that resumes from checkpoints records nothing, so its repetition restores what they lack.

**Tests.** `test_purged_file_of_an_unchanged_catalog_is_restored_once`.
