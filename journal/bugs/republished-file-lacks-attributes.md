# A mount shows a republished file without its attributes

**Found.** By a model that tested purges. No release has it.

**Symptom.** A file with attributes is purged, a job from before the purge lists its directory, and the same tree is published again. That mount shows the new file without attributes, and a new mount shows them.

**Cause.** `TreeReader::LoadCatalog` caches the redacted listing under the original's reference, and the new revision has that same catalog.

**Fix.** A redacted listing is cached under the original's hash together with that of the purge list. Publishing the catalog again removes it from that list, so no
reader of the new manifest finds the entry, and nothing needs to be invalidated. While the entry exists, the original is not requested again.

Rejected by reasoning: without any entry, each lookup of the job would request the deleted catalog. Dropping the entry when the list changes would have to precede the switch, and exclude loads in flight.

**Cost.** In a repository with a purge, one more hash and cache lookup for each catalog that is not in memory.

**Tests.** `test_mount_shows_the_attributes_of_a_catalog_that_it_has_read_redacted`. Its first version passed without the fix: two other files in the purged pack
were relocated, which gave the second publish another catalog.
