# One start in an outage blocks pilots on a withdrawn revision that none of them ran

**Found.** By a model that tested job starts.

**Symptom.** A mount with the pilots' cache, URL and tag follows the tag to revision 2, `tag --move-back` returns it to 1, and the mount adopts another publish. A pilot that starts in an outage is refused, and so is the next one after it, although revision 1 is cached. 0.5.0 refuses them from the withdrawal on.

**Cause.** `SelectInheritedRecord` returns the mount's newer record, and the pilot stores its `shown` number as its own, although that record's manifest withdraws it.

**Fix.** Open.

**Tests.** tests/known_bugs/scripts/ingestion/outage_blocks_pilot_on_unused_withdrawal.py.
