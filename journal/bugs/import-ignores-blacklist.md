# The import ignores CernVM-FS's blacklist

**Found.** By a model that compared the code with the source of CernVM-FS.

**Symptom.** A revision with a revoked certificate or number was imported and signed.

**Cause.** Only the whitelist was read.

**Fix.** Each pass applies `/etc/cvmfs/blacklist` and every `--cvmfs-blacklist`, also to tagged revisions.

**Tests.** `test_blacklist_revokes_certificates_and_revisions`.
