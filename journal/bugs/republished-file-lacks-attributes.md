# A mount shows a republished file without its attributes

**Found.** By a model that tested purges. No release has it.

**Symptom.** A file with attributes is purged, a job from before the purge lists its directory, and the same tree is published again. That mount shows the new file without attributes, and a new mount shows them.

**Cause.** `TreeReader::LoadCatalog` caches the redacted listing under the original's reference, and the new revision has that same catalog.

**Fix.** Open. Two options are untried. Without that cache entry, each lookup of the job would request the deleted catalog again. Dropping the entry when a manifest changes the purge list must precede the switch, and exclude loads in flight.

**Tests.** tests/known_bugs/scripts/ingestion/republished_file_lacks_attributes.py.
