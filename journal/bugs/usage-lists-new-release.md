# `zenith usage --unused` lists a release that is newer than the period

**Found.** By a model that reviewed the known issues, as K28.

**Symptom.** A release that was published a minute ago is a candidate for removal with `--unused 180d`, also on the page of the sites.

**Cause.** Only the last use was compared with the period.

**Fix.** Both look the release's path up in the retained revisions on either side of the period's beginning, and omit it if it is newer. If `gc` has expired revisions
there, a release that first appears after the gap is omitted if its mtime is within the period. Otherwise it is listed with the date by which it was published.

**Open.** That last release may be new. An expired revision leaves no record of its time or paths, so no program can tell for an existing repository. Omitting every such
release would empty the list with the example's `gc --keep 14d`. A record of each directory's first revision needs a new format.

**Cost.** Up to two lookups in older trees for each release, which share their unchanged catalogs with the current one. The origin repeats them when the tree or the two revisions change.

**Tests.** `test_usage_lists_no_release_as_unused_that_is_newer_than_the_period`, and `test_usage_omits_a_new_release_with_an_old_mtime_after_gc` in tests/known_bugs. The tests of reported
uses and the history checker read `new_releases` too, since their releases are seconds old.
