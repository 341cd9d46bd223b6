# Failed builds without files displaced every good release

**Found.** By a model that tested the operators' tools.

**Symptom.** After N empty builds at new paths, `expire --keep-last N` removed all others.

**Cause.** Empty directories counted as kept entries.

**Fix.** Only entries with files count for `--keep-last`, and `empty-directory` refuses an `expire` that would keep none of them. Publishing an empty directory at a new path loses nothing, and stays allowed.

**Tests.** `test_builds_without_files_displace_no_release`.
