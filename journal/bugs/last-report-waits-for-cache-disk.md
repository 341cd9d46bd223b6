# An unmounted daemon waited for a hung cache disk

**Found.** By a model that reviewed [the saving of unsent uses](usage-misses-reads.md). No release had it.

**Symptom.** With a frozen cache file system and a healthy proxy, `zenith mount --foreground` outlived `umount` until the thaw, 25 s later. 0.5.0 ended after 0.03 s.

**Cause.** Every mount with a use since its last report wrote a file before it waited for the proxy's answer.

**Fix.** It waits 0.5 s for the answer first, and writes only without one. That leaves 1.5 s of the 2 s after which the supervisor kills it. If the proxy fails and the disk
hangs, the daemon still waits, as for any other pending write.

**Test.** `test_mount_whose_last_report_is_accepted_writes_no_uses_to_its_cache`.
