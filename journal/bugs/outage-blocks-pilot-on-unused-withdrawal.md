# One start in an outage blocks pilots on a withdrawn revision that none of them ran

**Found.** By a model that tested job starts.

**Symptom.** A mount with the pilots' cache, URL and tag follows the tag to revision 2, `tag --move-back` returns it to 1, and the mount adopts another publish. A pilot that starts in an outage is refused, and so is the next one after it, although revision 1 is cached. 0.5.0 refuses them from the withdrawal on.

**Cause.** `SelectInheritedRecord` returns the mount's newer record, and the pilot stores its `shown` number as its own, although that record's manifest withdraws it.

**Fix.** A new mount still adopts that manifest, but copies no number that it withdraws, unless the mount point's own record demands it.

**Cost.** One lookup of the tag in cached catalogs, at a start that inherits a record.

**Tests.** `test_pilot_starts_in_and_after_an_outage_if_only_a_mount_has_a_withdrawn_revision`. The case without a record of
`test_pilot_in_an_outage_is_refused_on_a_revision_whose_withdrawal_the_cache_has` expected the message of this bug. It now expects that the job reads nothing in the outage,
and the tag's revision afterwards.
