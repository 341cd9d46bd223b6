# Under `hidepid`, one `open` spans two revisions

**Found.** By a model that tested the client.

**Symptom.** On an ordinary user's mount, a thread that is not dumpable followed an old symlink into the new revision. So did another user after a remount of
/proc.

**Cause.** The daemon assumed that it sees all threads of its user, and tested other users once. A hidden thread counted as exited.

**Fix.** Each lookup of a live symlink tests for `hidepid`. With it, the link is not cached, and a sender that /proc hides gets `EIO`. A link that the kernel
had cached before a remount stays cached.

**Tests.** `test_thread_that_hidepid_hides_follows_no_live_symlink`.

**Cost.** One `access` call for each lookup of a live symlink. Under `hidepid`, an ordinary user's mount gets a request for each use of one.
