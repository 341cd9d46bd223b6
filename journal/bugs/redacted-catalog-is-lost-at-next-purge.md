# After a second purge, an outage makes a redacted directory unreadable

**Found.** By a model that reviewed the caching of redacted catalogs. It is open.

**Symptom.** A job has read a directory whose catalog a purge has redacted. The mount adopts an unrelated purge, and the origin stops. A `stat` in that directory gives `EIO`.

**Cause.** The redacted listing is cached under the hash of the purge list, and the mount has not fetched the new list.

**Fix.** None was tried. Using the listing of an earlier list would again show a file that was published again without its attributes.

**Test.** `test_redacted_directory_is_readable_in_an_outage_after_another_purge`, which is expected to fail.
