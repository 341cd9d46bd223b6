# The other names of a hard link keep their `st_nlink`

**Found.** By a model that reviewed the known issues, as K26. It is open.

**Symptom.** After one name is removed or changed, the others report too many links. Each name has its own locks.

**Cause.** Every name stores the count, and is an inode of its own.

**Fix.** A count that was too low [is fixed](moved-directory-separates-links.md#further-names), within the transaction's path. A correction after a removal
trades this wrong count for other faults:

- The format has no link with one name. The last name would become an ordinary file, and so get another inode number although nobody changed it.
- A rollback of the removed name could then not link the two again.
- Every removal or replacement would read the catalogs of what it removes, under the commit lock, and could change entries outside the publisher's prefix.

The first two need a new format version. Shared locks need [one node with several names](../links-and-attributes.md#one-inode-number-but-separate-inodes).

## Failed attempt

[A patch](../experiments/recount_hard_links.patch) makes each commit count the names again below every anchor that has gained or lost one. It passes
`test_link_count_follows_the_removal_of_a_name` and `tests/test_entry_metadata.py`, and was not kept:

- After `rm` of one of two names, a rollback of its directory gave two separate files with one link each. Today it restores the link. So the patch trades a wrong count for a lost link.
- `zenith rm` of 18 million entries without any hard link took 2.1 s instead of 0.2 s, in one run on a loaded machine. The origin does that work under its commit lock.
