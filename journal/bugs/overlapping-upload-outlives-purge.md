# An overlapping upload outlived a purge

**Symptom.** Two rolling-upgrade histories, which had just gained `repack`, found a purged file on the origin after it had reported the purge.

**Cause.** A `repack` copies stored bytes into new packs. One that began before a purge went on uploading after the purge's last search. Its commit was refused, but
its packs stayed until a `gc`. The histories' disks were not kept, so this is the cause that a unit test shows, and is inferred for those two runs.

**Fix.** From before the last search, the origin checks the uploads of overlapping sessions against the purge's fingerprints, and refuses a match.
Refusing all their uploads would have failed every unrelated publish. `--quick` has no fingerprints, and promises nothing about unused copies.

**Test.** `PurgeTest.OnlyAnOverlappingPublishCannotUploadTheContentInAnotherPack`.
