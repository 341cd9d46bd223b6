# A failed export from a store left a directory

**Symptom.** Exporting a path that the source store lacks, as a tree or image, failed with the right message, but left `TARGET.partial`.

**Cause.** That directory is kept for resuming, although an export from a store fetches nothing into it.

**Fix.** Such an export removes the directory after a failure, if it has created it.

**Test.** `test_path_outside_the_source_store_creates_nothing`.
