# `getxattr` of a live directory mixes two revisions

**Found.** By a model that tested the client.

**Symptom.** During publishes, `getxattr("app/latest")` followed the old link and returned the new attribute, in 24 to 58 calls in 30 s.

**Cause.** Only `LOOKUP` and `GETATTR` asked whether their walk began before a switch.

**Fix.** `GETXATTR` and `LISTXATTR` of a directory pass the check of `GETATTR`, and a thread that waits for one counts as being in a walk. `flistxattr` is a
call on a descriptor, and is never restarted. No other request needs the check: files and symlinks are immutable, listings and `ioctl` use a
descriptor, and the answer to `STATFS` does not depend on the entry that the walk has reached.

**Tests.** `WalkGuardTest.StalledListxattrDoesNotMixTheOldLinkWithNewAttributes`, and three more operations in tests/test_path_walks.py.
