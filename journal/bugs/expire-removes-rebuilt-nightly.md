# `expire` removed a nightly whose parts were all just rebuilt

**Found.** By a model that tested the operators' tools.

**Symptom.** With one publish for each platform, or with `--overlay`, the newest weekday directory kept the age of its creation.

**Cause.** Every change inside an entry counted as a hotfix.

**Fix.** `RebuildDetector` collects the written paths, newest revision first, until they cover every file. An entry is then as old as its oldest file. Changes that a rollback has undone do not count. A rule by majority was rejected: adding platforms to an old release would have caused refusals.

**Tests.** `test_entry_whose_parts_are_all_rebuilt_is_new`.
