# `expire --sort-by mtime` removed a new release whose source stated no mtime

**Found.** By a model that tested the operators' tools.

**Symptom.** A release from `tar -c bin lib` was removed by `--older-than 30d` seconds after its publish.

**Cause.** A directory without an archive member gets the mtime 0, and the top of an image has that or the mtime of its base layer. `expire` took both for an age.

**Fix.** Such an entry has the newest mtime below it, which also covers releases that are already stored. If that is before 3 January 1980, as in reproducible builds, the command refuses. It reads the catalogs of these entries.

**Tests.** `test_release_without_an_mtime_of_its_own_has_that_of_its_newest_file`, `test_release_without_any_mtime_has_no_age`.
