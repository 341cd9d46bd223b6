# A publish that overlapped a purge stored the purged attributes again

**Found.** By a model that tested the operators' tools, and by one that recorded requests under faults.

**Symptom.** The publish exited with code 4, but its catalog stayed on servers that reported the purge.

**Cause.** `UploadFilter` let every catalog pass.

**Fix.** It refuses a catalog of an overlapping session that the purge would have redacted.

**Tests.** `test_overlapping_publish_stores_no_purged_attribute`.
