# `expire` removed the newer release after a change to the only part of an older one

**Found.** By a model that tested a fix. No release has it.

**Symptom.** After a hotfix, a change of modes or a rename of `app/v1/x86`, `--keep-last 1` removed `app/v2`.

**Cause.** `RebuildDetector` counted each file below a replaced path as new.

**Fix.** Once all paths are written, it compares contents and mtimes, also across paths. No new file is no renewal, and a mixture is refused. A hotfix from a fresh copy of all files still counts as a build, as at the entry's own path.

**Tests.** `test_rewriting_the_only_part_of_an_entry_does_not_make_it_new`.
