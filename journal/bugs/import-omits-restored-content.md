# `import-cvmfs` omits new copies of restored content

**Found.** By a model that reviewed [the import's check for purged content](import-republishes-purged-file.md). It is open, and 0.5.0 does not have it.

**Symptom.** A library is purged by mistake, and restored with `--allow purged-content`. Each later release with that library is imported without it, with a warning and exit code 0.

**Cause.** The purge list keeps a content's ID for ever, and the import now omits every file with such an ID.

**Fix.** None was tried. The origin would have to remove the ID when a commit brings the content back. The check stays, because without it an import publishes a secret again.

**Test.** `test_import_keeps_new_copies_of_restored_content`, which is expected to fail.
