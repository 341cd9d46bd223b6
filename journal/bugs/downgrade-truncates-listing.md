# A reload to 0.1.0 truncates a listing in progress

**Found.** By a model that tested upgrades.

**Symptom.** The listing ended without an error after 193 of 1,500 names.

**Cause.** 0.2.0 added a second layout of directory offsets without a new version of the shared state, so 0.1.0 accepts the mount and misreads them.

**Fix.** The supervisor refuses a reload to 0.1.0. A new version of the state would have refused 0.2.0 to 0.5.0 too, and 0.2.0 reports the number 0.1.0. So it
recognizes that release by its list of commands.

**Tests.** `test_listing_and_inode_numbers_outlast_a_downgrade`.

**Cost.** Each reload runs the new program once more, with `--help`.
