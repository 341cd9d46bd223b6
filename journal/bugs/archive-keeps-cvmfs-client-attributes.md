# A CernVM-FS client's attributes were published from an archive

**Found.** By a model that tested ingestion.

**Symptom.** `user.fqrn`, `user.proxy` and `user.revision` appeared in the tree.

**Cause.** Only the reader of directories dropped them.

**Fix.** The reader of archives drops them too.

**Tests.** `test_attributes_of_a_cvmfs_client_in_an_archive_are_dropped`.
