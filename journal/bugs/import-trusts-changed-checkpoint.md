# A resumed import trusts a changed checkpoint

**Found.** By a model that tested ingestion.

**Symptom.** After a removal below `.cvmfs-import`, the resumed import confirmed a release without that directory.

**Cause.** A checkpoint was trusted by its name.

**Fix.** A tag names the latest checkpoint. The directory is used only while it equals the one in that revision, and is otherwise replaced.

**Tests.** `test_changed_checkpoint_is_not_used`.

**Cost.** A changed checkpoint, or one of 0.5.0, is downloaded again. Two concurrent imports to one path now conflict at their checkpoints, and one continues.
