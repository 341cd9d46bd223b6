# An export could take the mounts of a store back

**Symptom.** A store had revisions 1 and 3. After `export --tag stable --prune`, a new job got revision 1. A running mount stayed on 3, gave its new jobs
`EIO`, and passed `zenith probe` with advice to move the tag `export/highest`. The expiry of revision 3 at the origin took new jobs back too, without `--prune`.

**Cause.** When its highest revision decreased, the store took a new identifier. That gave new mounts another default cache, and so no record of their last revision.

**Fix.** Such an export is refused before it writes. A new store holds the older revision at the cost that `--prune` has anyway, a copy of what it keeps.
Exporting the newest revision unasked was rejected: a site that moves its tag back would get an unvalidated release.

**Test.** `test_export_never_takes_the_mounts_back`. [A later fix](store-mount-goes-backwards.md) replaced the refusal after an expiry.
