# `import-cvmfs` omits new copies of restored content

**Found.** By a model that reviewed [the import's check for purged content](import-republishes-purged-file.md). No release had it.

**Symptom.** A library is purged by mistake, and restored with `--allow purged-content`. Each later release with that library is imported without it, with a warning and exit code 0.

**Cause.** The purge list keeps a content's ID for ever, and the import now omits every file with such an ID.

**Fix.** A purge removes its content from every retained revision, so content that the newest revision has was published again. At its first match with the purge list, an import
lists such content, and does not omit it. A file with attributes that the previous import lacks stays omitted, since the purge may have been for those.

Rejected by reasoning: removing the ID at the origin would add work to every commit, and a transaction from before the purge needs the ID.

**Cost.** An import that meets purged content reads the catalogs that have changed since the first purge, or all of them once that revision has expired.

**Test.** `test_import_keeps_new_copies_of_restored_content`.
