# A resumed import lacked purged files that it should have restored or named

**Found.** By a model that tested a fix.

**Symptom.** With `--allow purged-content`, or after a second publish of the content, it exited with 0 without the file. After a purge between the two commands it printed no warning.

**Cause.** The final commit took the trees of the earlier command's checkpoints unread.

**Fix.** If anything was ever purged, a resumed import reads those catalogs again, and takes only the content from the checkpoints.

**Tests.** `test_resumed_import_checks_its_checkpoints_for_purged_files`.
